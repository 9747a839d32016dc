package com.hexmoor.server.backup;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.cluster.tokens.TokenTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Checks that records which no manifest covers form a prefix of one log: each position has an operation of a known principal,
 * which each of its ledgers has with the same content, time and outcome. The creation of an unknown ledger leaves a gap.
 */
final class PrefixCheck {
    private static final int WINDOW_POSITION_COUNT = 1 << 21;

    private final TokenTable tokens;
    private final long afterPosition;

    // By position, from the one after afterPosition.
    private final int[] checksums;
    private final byte[] participantCounts;
    private final byte[] recordCounts;
    private final BitSet unknownPrincipals = new BitSet();
    private final BitSet differingRecords = new BitSet();

    private PrefixCheck(TokenTable tokens, long afterPosition, int positionCount) {
        this.tokens = tokens;
        this.afterPosition = afterPosition;
        checksums = new int[positionCount];
        participantCounts = new byte[positionCount];
        recordCounts = new byte[positionCount];
    }

    /**
     * Returns null if the prefix through startPosition continues through maxPosition. Throws LostHistoryException.
     *
     * @param knownLedgersPosition no ledger other than ledgers exists through this position, so a gap until there is damage
     */
    static @Nullable PrefixEnd findEnd(
            List<LedgerSource> ledgers,
            TokenTable tokens,
            long startPosition,
            long maxPosition,
            long knownLedgersPosition,
            ItemMapper mapper) {
        for (long position = startPosition; position < maxPosition; position += WINDOW_POSITION_COUNT) {
            long throughPosition = Math.min(maxPosition, position + WINDOW_POSITION_COUNT);
            var window = new PrefixCheck(tokens, position, (int) (throughPosition - position));
            mapper.mapItems(ledgers, ledger -> window.addLedger(ledger, throughPosition));
            PrefixEnd end = window.findFirstDefect(knownLedgersPosition);
            if (end != null) {
                return end;
            }
        }
        return null;
    }

    private PrefixCheck addLedger(LedgerSource ledger, long throughPosition) {
        var operation = new Operation();
        var reader = new ByteReader();
        var checksum = new CRC32C();
        ledger.visitRecords(afterPosition, throughPosition, record -> {
            if (!record.isMark()) {
                boolean isPrincipalKnown = tokens.findPrincipalName(record.decodeOperation(operation)) != null
                        && Arrays.stream(RecordPayload.decodeApprovers(record.wrapPayload(reader), operation))
                                .allMatch(principal -> tokens.findPrincipalName(principal) != null);
                checksum.reset();
                checksum.update(record.bytes, record.payloadOffset, record.payloadLength);
                addRecord(
                        Math.toIntExact(record.position - afterPosition - 1),
                        // One ledger can store a repeat where another stores a conflict.
                        Objects.hash(
                                checksum.getValue(),
                                record.timeMillis,
                                Outcome.isFirstUse(record.outcome) ? record.outcome : Outcome.REPEAT),
                        operation.participantCount,
                        isPrincipalKnown);
            }
        });
        return this;
    }

    private synchronized void addRecord(int index, int checksum, int participantCount, boolean isPrincipalKnown) {
        if (recordCounts[index]++ > 0 && checksums[index] != checksum) {
            differingRecords.set(index);
        }
        if (!isPrincipalKnown) {
            unknownPrincipals.set(index);
        }
        checksums[index] = checksum;
        participantCounts[index] = (byte) participantCount;
    }

    private synchronized @Nullable PrefixEnd findFirstDefect(long knownLedgersPosition) {
        for (int index = 0; index < checksums.length; index++) {
            long position = afterPosition + index;
            if (recordCounts[index] == 0 && position < knownLedgersPosition) {
                return new PrefixEnd(
                        position, "no ledger's archived history has a record of position " + (position + 1), true);
            }
            if (recordCounts[index] == 0) {
                return new PrefixEnd(
                        position, "the next operation is of a ledger whose history the archive lacks", false);
            }
            if (differingRecords.get(index) || recordCounts[index] != participantCounts[index]) {
                return new PrefixEnd(
                        position, "the ledgers' archived records of position " + (position + 1) + " differ", true);
            }
            if (unknownPrincipals.get(index)) {
                return new PrefixEnd(
                        position, "the next operation is of a principal that the archived tokens lack", false);
            }
        }
        return null;
    }
}
