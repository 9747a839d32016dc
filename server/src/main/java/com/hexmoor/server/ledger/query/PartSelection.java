package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.AccountRanges;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.ResolverKeys;
import java.util.function.Predicate;

/**
 * The records of one ledger that a {@link LogPartReader} returns. Every operation through toPosition must be decided.
 *
 * @param maxScannedCount the part ends after this many records, whether or not they are selected
 * @param filter used by one thread at a time
 */
record PartSelection(
        long fromPosition,
        long toPosition,
        int maxPartBytes,
        long maxScannedCount,
        boolean includesDuplicates,
        Predicate<HistoryRecord> filter) {
    /** Bounds the time for which a sparse scope occupies a query thread. */
    private static final int MAX_SCANNED_EVENT_COUNT = 1 << 18;

    static PartSelection forLog(Query.Log log, int ledger, long decidedPosition) {
        var in = new ByteReader();
        var participants = new int[Operation.MAX_PARTICIPANTS];
        return new PartSelection(
                log.fromPosition(),
                Math.min(log.position(), decidedPosition),
                log.maxPartBytes(),
                Long.MAX_VALUE,
                true,
                record -> {
                    RecordPayload.decodeParticipants(record.wrapPayload(in), participants);
                    return participants[0] == ledger;
                });
    }

    static PartSelection forEvents(Query.Events events, int ledger, long decidedPosition) {
        var decoder = new RecordDecoder();
        AccountRanges accounts =
                events.ranges().isEmpty() ? AccountRanges.NONE : AccountRanges.fromScope(events.ranges(), ledger);
        var in = new ByteReader();
        var participants = new int[Operation.MAX_PARTICIPANTS];
        return new PartSelection(
                events.position(),
                Math.min(events.lastPosition(), decidedPosition),
                events.maxPartBytes(),
                MAX_SCANNED_EVENT_COUNT,
                false,
                record -> {
                    // A feed has all accounts, and an operation that changes none matches no reader.
                    if (events.isFeed()
                            && RecordPayload.decodeParticipants(record.wrapPayload(in), participants) == 1) {
                        return record.outcome != Outcome.REPEAT;
                    }
                    Operation operation = decoder.decodeOperation(record);
                    // A repeat is no duplicate if its original conflicted on another ledger, so only that case needs
                    // the original.
                    return (record.outcome != Outcome.REPEAT || operation.participantCount > 1)
                            && (accounts.isChangedBy(operation, ledger)
                                    || events.resolverKeys()
                                            .contains(ResolverKeys.findKey(
                                                    operation,
                                                    record.wrapPayload(in).readVarint(),
                                                    ledger)));
                });
    }
}
