package com.hexmoor.server.relay.peers;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.relay.evaluation.OperationTable;
import com.hexmoor.server.relay.evaluation.OutcomeForwarder;
import com.hexmoor.server.relay.evaluation.PendingOperations;
import com.hexmoor.server.relay.evaluation.SlicedBatch;
import com.hexmoor.server.relay.log.BatchWindow;
import com.hexmoor.server.schema.FeedSubscribed;
import com.hexmoor.server.schema.SubscriptionEnded;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** Gives a relay's replicas their slices, and the confirmed outcomes of their operations. */
public final class Feeds implements OutcomeForwarder {
    /** The operations to scan for joining replicas in one turn of the event loop. */
    private static final int BACKFILL_OPERATIONS = 16_384;

    private static final ReplicaPeer[] NO_REPLICAS = {};

    /** By ledger: the replicas that are subscribed or publishing. */
    private ReplicaPeer[][] byLedger = {};

    private final List<ReplicaPeer> joining = new ArrayList<>();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final long maxBackfillQueuedBytes;

    public Feeds(long maxBackfillQueuedBytes) {
        this.maxBackfillQueuedBytes = maxBackfillQueuedBytes;
    }

    public void subscribe(ReplicaPeer replica, long subscriptionNumber, LogCursor cursor) {
        unsubscribe(replica);
        replica.subscriptionNumber = subscriptionNumber;
        if (cursor.position() < replica.node.servedSincePosition) {
            endSubscription(replica, false);
            return;
        }
        replica.slice = new Slice(cursor);
        replica.backfillCursor = cursor;
        joining.add(replica);
        updateMembership(replica);
    }

    public void unsubscribe(ReplicaPeer replica) {
        replica.slice = null;
        replica.backfillCursor = null;
        replica.accepted = false;
        joining.remove(replica);
        updateMembership(replica);
    }

    /** Must follow each change of whether replica publishes. */
    public void updateMembership(ReplicaPeer replica) {
        int oldLength = byLedger.length;
        if (replica.ledger >= oldLength) {
            byLedger = Arrays.copyOf(byLedger, replica.ledger + 1);
            Arrays.fill(byLedger, oldLength, byLedger.length, NO_REPLICAS);
        }
        var members = new ArrayList<>(Arrays.asList(byLedger[replica.ledger]));
        members.remove(replica);
        if (replica.slice != null || replica.publishing) {
            members.add(replica);
        }
        byLedger[replica.ledger] = members.toArray(NO_REPLICAS);
    }

    /** Adds the newest batch to the slices of the replicas that are at the head. */
    public void addBatch(Batch batch, SlicedBatch sliced, long nowNanos) {
        for (int index = 0; index < sliced.ledgers.size(); index++) {
            int ledger = sliced.ledgers.getInt(index);
            for (ReplicaPeer replica : getReplicas(ledger)) {
                if (replica.slice != null && replica.backfillCursor == null) {
                    sliced.copyRun(ledger, batch.timeMillis(), replica.slice);
                    replica.slice.finishBatch(batch, ledger);
                    replica.sendSliceIfLarge(batch.end(), nowNanos);
                }
            }
        }
    }

    @Override
    public void forwardOutcome(PendingOperations operations, int operation, int outcome) {
        long position = operations.getPosition(operation);
        for (int index = 0; index < operations.getParticipantCount(operation); index++) {
            for (ReplicaPeer replica : getReplicas(operations.getLedger(operation, index))) {
                if (replica.needsResult(position)) {
                    replica.results.addOutcome(position, outcome, 0, 0);
                }
            }
        }
    }

    @Override
    public void forwardMergedRead(PendingOperations operations, int operation, long tightestRead) {
        long position = operations.getPosition(operation);
        for (int index = 0; index < operations.getParticipantCount(operation); index++) {
            for (ReplicaPeer replica : getReplicas(operations.getLedger(operation, index))) {
                if (replica.needsResult(position)) {
                    replica.results.addPassed(position, ResultStream.ALL_PARTICIPANTS, tightestRead);
                }
            }
        }
    }

    /** Brings joining replicas toward the head, and returns whether more can be done at once. */
    public boolean backfill(BatchWindow window, OperationTable table, long nowNanos) {
        int budget = BACKFILL_OPERATIONS;
        for (ReplicaPeer replica : joining.isEmpty() ? joining : List.copyOf(joining)) {
            while (replica.backfillCursor != null
                    && replica.backfillCursor.position() <= window.getHead().position()
                    && replica.node.link.getQueuedBytes() < maxBackfillQueuedBytes) {
                if (budget <= 0) {
                    return true;
                }
                budget -= backfillBatch(replica, replica.backfillCursor, window, table);
                replica.sendSliceIfLarge(window.getHead(), nowNanos);
            }
        }
        return false;
    }

    private ReplicaPeer[] getReplicas(int ledger) {
        return ledger < byLedger.length ? byLedger[ledger] : NO_REPLICAS;
    }

    private void endSubscription(ReplicaPeer replica, boolean isContradicted) {
        unsubscribe(replica);
        replica.addSection(
                FeedProtocol.SUBSCRIPTION_ENDED,
                SubscriptionEnded.newBuilder()
                        .setSubscriptionNumber(replica.subscriptionNumber)
                        .setIsContradicted(isContradicted)
                        .build());
    }

    private int backfillBatch(ReplicaPeer replica, LogCursor cursor, BatchWindow window, OperationTable table) {
        Batch batch = window.findBatchAfter(cursor);
        if (batch == null && !cursor.equals(window.getHead())) {
            endSubscription(replica, cursor.position() >= window.getStartPosition());
            return 0;
        }
        if (!replica.accepted) {
            replica.accepted = true;
            replica.addSection(
                    FeedProtocol.SUBSCRIBED,
                    FeedSubscribed.newBuilder()
                            .setSubscriptionNumber(replica.subscriptionNumber)
                            .setRelayPosition(window.getHead().position())
                            .build());
        }
        if (batch == null) {
            replica.backfillCursor = null;
            joining.remove(replica);
            return 0;
        }
        Slice slice = Objects.requireNonNull(replica.slice);
        Slice.visitRecords(batch, participants, (position, bytes, offset, length, participantCount) -> {
            for (int index = 0; index < participantCount; index++) {
                if (participants[index] == replica.ledger) {
                    slice.addRecord(position, batch.timeMillis(), bytes, offset, length);
                    int outcome = participantCount > 1 ? table.findConfirmedOutcome(position) : Outcome.UNDECIDED;
                    if (outcome != Outcome.UNDECIDED) {
                        replica.results.addOutcome(position, outcome, 0, 0);
                    }
                }
            }
        });
        slice.finishBatch(batch, replica.ledger);
        replica.backfillCursor = batch.end();
        return (int) (batch.end().position() - cursor.position());
    }
}
