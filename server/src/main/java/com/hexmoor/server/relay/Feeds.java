package com.hexmoor.server.relay;

import static java.util.Objects.requireNonNull;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.ResultStream;
import com.hexmoor.server.wire.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;

/** The replicas that a relay feeds: it gives each its slices, and the reads and outcomes of their operations. */
final class Feeds {
    /** The operations to scan for joining replicas in one turn of the event loop. */
    private static final int BACKFILL_OPERATIONS = 16_384;

    private static final long BACKFILL_QUEUED_BYTES = 4 << 20;

    private final ReplicaPeer[][] byLedger;
    private final List<ReplicaPeer> joining = new ArrayList<>();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    Feeds(int ledgerCount) {
        byLedger = new ReplicaPeer[ledgerCount][0];
    }

    void subscribe(ReplicaPeer replica, long subscriptionNumber, LogCursor cursor) {
        unsubscribe(replica);
        replica.subscriptionNumber = subscriptionNumber;
        replica.slice = new Slice(cursor);
        replica.backfillCursor = cursor;
        joining.add(replica);
        ReplicaPeer[] feeds = Arrays.copyOf(byLedger[replica.ledger], byLedger[replica.ledger].length + 1);
        feeds[feeds.length - 1] = replica;
        byLedger[replica.ledger] = feeds;
    }

    void unsubscribe(ReplicaPeer replica) {
        replica.slice = null;
        replica.backfillCursor = null;
        replica.accepted = false;
        replica.results.clear();
        joining.remove(replica);
        byLedger[replica.ledger] = Arrays.stream(byLedger[replica.ledger])
                .filter(other -> other != replica)
                .toArray(ReplicaPeer[]::new);
    }

    /** Adds the newest batch to the slices of the replicas that are at the head. */
    void addBatch(SlicedBatch sliced, long timeMillis) {
        for (int index = 0; index < sliced.ledgers.size(); index++) {
            int ledger = sliced.ledgers.getInt(index);
            for (ReplicaPeer replica : byLedger[ledger]) {
                if (replica.backfillCursor == null) {
                    sliced.copyRun(ledger, timeMillis, requireNonNull(replica.slice));
                }
            }
        }
    }

    /** Gives each participant's replicas that have the operation at position a result, by action. */
    void forward(long position, int[] participantLedgers, int participantCount, Consumer<ResultStream> action) {
        for (int index = 0; index < participantCount; index++) {
            for (ReplicaPeer replica : byLedger[participantLedgers[index]]) {
                if (replica.backfillCursor == null || position <= replica.backfillCursor.position()) {
                    action.accept(replica.results);
                }
            }
        }
    }

    /** Brings joining replicas toward the head, and returns whether more can be done at once. */
    boolean backfill(BatchWindow window, LongToIntFunction findOutcome) {
        int budget = BACKFILL_OPERATIONS;
        for (ReplicaPeer replica : joining.isEmpty() ? joining : List.copyOf(joining)) {
            while (replica.backfillCursor != null
                    && replica.backfillCursor.position() <= window.getHead().position()
                    && replica.node.link.getQueuedBytes() < BACKFILL_QUEUED_BYTES) {
                if (budget <= 0) {
                    return true;
                }
                budget -= backfillBatch(replica, replica.backfillCursor, window, findOutcome);
            }
        }
        return false;
    }

    private int backfillBatch(
            ReplicaPeer replica, LogCursor cursor, BatchWindow window, LongToIntFunction findOutcome) {
        Batch batch = window.findBatchAfter(cursor);
        if (batch == null && !cursor.equals(window.getHead())) {
            unsubscribe(replica);
            replica.addSection(FeedProtocol.SUBSCRIPTION_ENDED)
                    .writeVarint(replica.subscriptionNumber)
                    .writeBoolean(cursor.position() >= window.getStartPosition());
            return 0;
        }
        if (!replica.accepted) {
            replica.accepted = true;
            replica.addSection(FeedProtocol.SUBSCRIBED).writeVarint(replica.subscriptionNumber);
        }
        if (batch == null) {
            replica.backfillCursor = null;
            joining.remove(replica);
            return 0;
        }
        Slice slice = requireNonNull(replica.slice);
        Slice.visitRecords(batch, participants, (position, bytes, offset, length, participantCount) -> {
            for (int index = 0; index < participantCount; index++) {
                if (participants[index] == replica.ledger) {
                    slice.addRecord(position, batch.timeMillis(), bytes, offset, length);
                    int outcome = participantCount > 1 ? findOutcome.applyAsInt(position) : Outcome.UNDECIDED;
                    if (outcome != Outcome.UNDECIDED && !Outcome.isDuplicate(outcome)) {
                        replica.results.addOutcome(position, outcome, 0, 0);
                    }
                }
            }
        });
        replica.backfillCursor = batch.end();
        return (int) (batch.end().position() - cursor.position());
    }
}
