package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.OutcomeRequests;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.schema.FetchOutcomes;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.agrona.collections.LongArrayList;

/** Answers FETCH_OUTCOMES with each operation's outcome, or else with this replica's reads. */
public final class OutcomeServer {
    /** The most that one outcome takes in a reply, with its batch time and its original. */
    private static final int MAX_OUTCOME_BYTES = 64;

    /** Applies to the gateways' local lookups and to archived ones separately, so that a hung archive blocks no local one. */
    private static final int MAX_LOOKUP_COUNT = 64;

    private static final int MAX_PIECE_POSITIONS = 1024;

    /** Counted separately, so that a slow archive delays no local lookup. A later round repeats what exceeds it. */
    private static final int MAX_ARCHIVED_REPEAT_COUNT = 1024;

    private final NodeRuntime runtime;
    private final int ledger;
    private final LedgerEngine engine;
    private final History history;
    private final long maxQueuedBytes;
    private final ByteWriter ownReads = new ByteWriter();
    private final HistoryRecord record = new HistoryRecord();
    private final RepairLookups repairLookups;
    private int gatewayLookupCount;
    private int archivedLookupCount;
    private int archivedRepeatCount;

    public OutcomeServer(NodeRuntime runtime, int ledger, LedgerEngine engine, History history) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.engine = engine;
        this.history = history;
        maxQueuedBytes = getMaxQueuedBytes(runtime);
        int maxReplyPositions = OutcomeRequests.getSplitBytes(runtime.getMaxMessageBytes()) / MAX_OUTCOME_BYTES;
        repairLookups = new RepairLookups(runtime, Math.min(MAX_PIECE_POSITIONS, maxReplyPositions), maxQueuedBytes);
    }

    /** Returns the backlog of a link above which requests and replies are dropped; a later round repeats them. */
    static long getMaxQueuedBytes(NodeRuntime runtime) {
        return Math.clamp(runtime.getMemoryBytes() / 256, 256 << 10, 4 << 20);
    }

    /** Continues the lookups for other copies, and returns a deadline. */
    public long doWork(LookupBudget budget, long nowNanos) {
        return repairLookups.doWork(budget, nowNanos);
    }

    public void onFetchOutcomes(Link link, ByteReader message) {
        if (link.getQueuedBytes() > maxQueuedBytes) {
            return;
        }
        FetchOutcomes request = SchemaMessages.parseBody(FetchOutcomes.parser(), message);
        var reply = new PendingReply(link, request.getReplyLedger(), request.getSendNanos());
        var storedPositions = new LongArrayList();
        var decidedPositions = new LongArrayList();
        var archivedPositions = new LongArrayList();
        long localPosition = history.getLocalPosition();
        for (long position : OutcomeRequests.listPositions(request)) {
            if (link.getQueuedBytes() > maxQueuedBytes) {
                break;
            }
            Decision decision = engine.findUndecided(position);
            if (decision != null) {
                reply.addOwnReads(decision);
            } else if (engine.isUndecided(position)) {
                storedPositions.addLong(position);
            } else if (position <= engine.getCursor().position()
                    && !(position <= localPosition
                            ? reply.tryAddRetainedOutcome(position)
                            : reply.tryAddRecentOutcome(position))) {
                (position <= localPosition ? archivedPositions : decidedPositions).addLong(position);
            }
        }
        engine.visitStoredDecisions(storedPositions.toLongArray(), reply::addOwnReads);
        if (!archivedPositions.isEmpty() && archivedLookupCount < MAX_LOOKUP_COUNT) {
            archivedLookupCount++;
            new PendingReply(link, reply.replyLedger, reply.sendNanos)
                    .sendOutcomes(archivedPositions.toLongArray(), 0, () -> archivedLookupCount--);
        }
        reply.sendResults();
        if (decidedPositions.isEmpty()) {
            return;
        }
        if (!reply.isForGateway) {
            repairLookups.addLookup(
                    new RepairLookups.Requester(link, reply.replyLedger),
                    reply.sendNanos,
                    decidedPositions.toLongArray(),
                    reply::sendPiece);
        } else if (gatewayLookupCount < MAX_LOOKUP_COUNT) {
            gatewayLookupCount++;
            reply.sendOutcomes(decidedPositions.toLongArray(), 0, () -> gatewayLookupCount--);
        }
    }

    private final class PendingReply {
        final ResultStream results = new ResultStream();
        final int splitBytes;
        private final Link link;
        private final long replyLedger;
        private final long sendNanos;
        private final boolean isForGateway;

        /** The last batch time in results, or -1. */
        private long batchTimeMillis = -1;

        PendingReply(Link link, long replyLedger, long sendNanos) {
            this.link = link;
            this.replyLedger = replyLedger;
            this.sendNanos = sendNanos;
            splitBytes = OutcomeRequests.getSplitBytes(link.getMaxMessageBytes());
            isForGateway = runtime.getCluster().getPeer(link.getPeer()).role() == Role.GATEWAY;
        }

        void addOwnReads(Decision decision) {
            decision.writeOwnReads(ownReads.clear());
            results.addReads(decision.position, ledger, ownReads.getArray(), 0, ownReads.getLength());
            if (results.getByteCount() >= splitBytes) {
                sendResults();
            }
        }

        /** Returns false if the outcome needs a lookup in the background, as that of a repeat's original does. */
        boolean tryAddRecentOutcome(long position) {
            boolean isDone = history.isInMemory(position)
                    && history.visitRecentRecords(position - 1, position, record, this::tryAddRecord);
            if (results.getByteCount() >= splitBytes) {
                sendResults();
            }
            return isDone;
        }

        private boolean tryAddRecord(HistoryRecord found) {
            if (found.outcome != Outcome.UNDECIDED && found.outcome != Outcome.REPEAT) {
                if (found.timeMillis != batchTimeMillis) {
                    batchTimeMillis = found.timeMillis;
                    results.addBatchTime(batchTimeMillis);
                }
                results.addOutcome(found.position, found.outcome, found.originalPosition, found.originalTimeMillis);
            }
            return found.outcome != Outcome.REPEAT;
        }

        void sendPiece(long[] positions, IntConsumer onDone) {
            history.findOutcomes(positions, results, lookup -> {
                sendResults();
                onDone.accept(lookup.blockCount());
            });
        }

        void sendOutcomes(long[] positions, int startIndex, Runnable onDone) {
            int endIndex = Math.min(positions.length, startIndex + splitBytes / MAX_OUTCOME_BYTES);
            history.findOutcomes(Arrays.copyOfRange(positions, startIndex, endIndex), results, lookup -> {
                sendResults();
                sendArchivedRepeats(lookup.archivedRepeats());
                if (endIndex < positions.length && link.isOpen() && link.getQueuedBytes() <= maxQueuedBytes) {
                    sendOutcomes(positions, endIndex, onDone);
                } else {
                    onDone.run();
                }
            });
        }

        /** A replica needs only to know that an operation is a repeat, but a gateway needs the original's outcome. */
        private void sendArchivedRepeats(long[] positions) {
            int count = Math.min(positions.length, MAX_ARCHIVED_REPEAT_COUNT - archivedRepeatCount);
            if (count == 0 || !isForGateway) {
                return;
            }
            archivedRepeatCount += count;
            var reply = new PendingReply(link, replyLedger, sendNanos);
            history.resolveArchivedRepeats(Arrays.copyOf(positions, count), reply.results, () -> {
                archivedRepeatCount -= count;
                reply.sendResults();
            });
        }

        /** A gateway also needs the batch time, which is not retained. */
        boolean tryAddRetainedOutcome(long position) {
            int outcome = history.getRetainedOutcomes().findOutcome((int) replyLedger, position);
            if (outcome == Outcome.UNDECIDED || isForGateway) {
                return false;
            }
            results.addOutcome(position, outcome, 0, 0);
            if (results.getByteCount() >= splitBytes) {
                sendResults();
            }
            return true;
        }

        void sendResults() {
            if (!results.isEmpty()) {
                var message = MessageType.OUTCOMES.startMessage().writeVarint(replyLedger);
                results.drainTo(message.writeVarint(sendNanos));
                link.send(message);
                batchTimeMillis = -1;
            }
        }
    }
}
