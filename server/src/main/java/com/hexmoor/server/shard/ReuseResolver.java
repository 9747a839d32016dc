package com.hexmoor.server.shard;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.ids.IdRecords;
import com.hexmoor.server.wire.LegRecords.Reuse;
import com.hexmoor.server.wire.RecordHeader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decides operations whose id has an earlier use. An id is claimed on each ledger, so it may still be free on theirs. */
final class ReuseResolver {
    private record LedgerId(int ledger, long space, long high, long low) {}

    private record Claim(long position, long timeMillis, RecordHeader operation) {}

    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    /** Claims on ledgers that the id's first use did not name. The prototype keeps them only here, without a limit. */
    private final Map<LedgerId, Claim> laterClaims = new HashMap<>();

    ReuseResolver(History history) {
        this.history = history;
    }

    /** Returns null if the id is free on all ledgers of the record at index. Calls must be in position order. */
    @Nullable
    Reuse resolveRecord(ClaimedBatch claimed, int index, IdRecords.Original first) {
        if (first.hasSameContent()) {
            return new Reuse(Outcome.REPEAT, first.position(), first.timeMillis());
        }
        history.read(first.position(), record);
        var firstUse = new RecordHeader().parsePayload(record.bytes, record.payloadOffset, record.payloadLength);
        int offset = claimed.getOffset(index);
        int length = claimed.getLength(index);
        var operation =
                new RecordHeader().parsePayload(Arrays.copyOfRange(claimed.bytes, offset, offset + length), 0, length);
        var claim = new Claim(claimed.getPosition(index), claimed.batch.timeMillis(), operation);
        boolean hasConflict = false;
        Reuse repeat = null;
        for (int ledger : Arrays.copyOf(operation.participants, operation.participantCount)) {
            if (Arrays.stream(firstUse.participants, 0, firstUse.participantCount)
                    .anyMatch(other -> other == ledger)) {
                hasConflict = true;
                continue;
            }
            Claim earlier = laterClaims.putIfAbsent(
                    new LedgerId(ledger, operation.space, operation.high, operation.low), claim);
            if (earlier != null) {
                hasConflict |= !earlier.operation.hasSameContent(operation);
                repeat = new Reuse(Outcome.REPEAT, earlier.position, earlier.timeMillis);
            }
        }
        return hasConflict
                ? new Reuse(Outcome.getConflict(operation.opensAccount()), first.position(), first.timeMillis())
                : repeat;
    }
}
