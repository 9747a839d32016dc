package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.graph.ReadSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** An operation whose outcome a relay awaits. Instances are allocated in position order, and most die young. */
final class PendingOperation extends ReadSet {
    private static final int[] NO_LEDGERS = {};

    final long position;

    /** The participants. Without the operation's record, those that have published reads, in any order. */
    int[] ledgers;

    /** A bit for the index of each participant that has not passed; 0 if the relay lacks the operation's record. */
    int pendingParticipants;

    /** The smallest read of the participants that have passed. */
    long tightestRead = Long.MAX_VALUE;

    boolean hasUnsentMerge;
    short outcome = Outcome.UNDECIDED;

    /** The chain links that name the operation, through {@link Chain.Link#nextOfOperation}. */
    Chain.@Nullable Link firstLink;

    /** The position of each repeat that waits for this outcome, and then this operation's batch time. */
    @Nullable
    LongArrayList repeats;

    /** On a root: the low and the high half of each participant's set of ranks. */
    private long @Nullable [] rankMasks;

    /** Creates an operation whose record the relay has not decoded. */
    PendingOperation(long position) {
        this.position = position;
        ledgers = NO_LEDGERS;
    }

    PendingOperation(long position, int[] participants, int participantCount) {
        this.position = position;
        ledgers = Arrays.copyOf(participants, participantCount);
        pendingParticipants = (int) ((1L << participantCount) - 1);
    }

    /** Notes which checks each participant makes, so that the short form of its reads can be expanded. */
    void setChecks(Operation operation) {
        setShape(OperationCodec.getShape(operation));
        var masks = new long[2 * ledgers.length];
        for (int index = 0; index < ledgers.length; index++) {
            addRank(masks, index, index);
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            addRank(masks, operation.findParticipant(operation.legLedgers[leg]), Rank.FIRST_LEG + leg);
        }
        for (int index = 0; index < operation.conditionCount; index++) {
            addRank(masks, operation.findParticipant(operation.conditionLedgers[index]), Rank.FIRST_CONDITION + index);
        }
        rankMasks = masks;
    }

    /** Adds that the given participants passed, and returns those for which this is new. */
    int addPassedParticipants(int participants, long read) {
        int added = participants & pendingParticipants;
        pendingParticipants &= ~added;
        tightestRead = Math.min(tightestRead, read);
        for (int remaining = added; remaining != 0 && rankMasks != null; remaining &= remaining - 1) {
            int index = Integer.numberOfTrailingZeros(remaining);
            addPassedRanks(rankMasks[2 * index], rankMasks[2 * index + 1]);
        }
        return added;
    }

    /** Writes the body of a reads record in which every check of a participant passes. */
    void writePassedReads(int participantIndex, ByteWriter out) {
        long[] masks = Objects.requireNonNull(rankMasks);
        BitSet.valueOf(Arrays.copyOfRange(masks, 2 * participantIndex, 2 * participantIndex + 2)).stream()
                .forEach(rank -> out.writeByte(rank).writeSignedVarint(LegRead.PASSED));
    }

    /** Reads from each cache line of the operation, its arrays and its newest link. */
    long loadLines() {
        return getShape()
                + tightestRead
                + (firstLink == null ? 0 : firstLink.delta)
                + ledgers.length
                + (rankMasks == null ? 0 : rankMasks[rankMasks.length - 1]);
    }

    /** Notes that ledger has published reads. */
    void addLedger(int ledger) {
        if (pendingParticipants != 0) {
            return;
        }
        for (int known : ledgers) {
            if (known == ledger) {
                return;
            }
        }
        ledgers = Arrays.copyOf(ledgers, ledgers.length + 1);
        ledgers[ledgers.length - 1] = ledger;
    }

    private static void addRank(long[] masks, int participantIndex, int rank) {
        masks[2 * participantIndex + rank / Long.SIZE] |= 1L << (rank % Long.SIZE);
    }
}
