package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.engine.LedgerEngine;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.OutcomeRequests;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.scheduling.Decision;
import com.hexmoor.server.schema.FetchOutcomes;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** Answers FETCH_OUTCOMES with each operation's outcome, or else with this replica's reads. */
public final class OutcomeServer {
    /** The most that one outcome takes in a reply, with its batch time and its original. */
    private static final int MAX_OUTCOME_BYTES = 64;

    /** Applies to local and to archived lookups separately, so that a hung archive blocks no local one. */
    private static final int MAX_LOOKUP_COUNT = 64;

    /** Counted separately, so that a slow archive delays no local lookup. A later round repeats what exceeds it. */
    private static final int MAX_ARCHIVED_REPEAT_COUNT = 1024;

    private final NodeRuntime runtime;
    private final int ledger;
    private final LedgerEngine engine;
    private final History history;
    private final long maxQueuedBytes;
    private final ByteWriter ownReads = new ByteWriter();
    private int lookupCount;
    private int archivedLookupCount;
    private int archivedRepeatCount;

    public OutcomeServer(NodeRuntime runtime, int ledger, LedgerEngine engine, History history) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.engine = engine;
        this.history = history;
        maxQueuedBytes = getMaxQueuedBytes(runtime);
    }

    /** Returns the backlog of a link above which requests and replies are dropped; a later round repeats them. */
    static long getMaxQueuedBytes(NodeRuntime runtime) {
        return Math.clamp(runtime.getMemoryBytes() / 256, 256 << 10, 4 << 20);
    }

    public void onFetchOutcomes(Link link, ByteReader message) {
        if (lookupCount >= MAX_LOOKUP_COUNT || link.getQueuedBytes() > maxQueuedBytes) {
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
                    && !(position <= localPosition && reply.tryAddRetainedOutcome(position))) {
                (position <= localPosition ? archivedPositions : decidedPositions).addLong(position);
            }
        }
        engine.visitStoredDecisions(storedPositions.toLongArray(), reply::addOwnReads);
        if (!archivedPositions.isEmpty() && archivedLookupCount < MAX_LOOKUP_COUNT) {
            archivedLookupCount++;
            new PendingReply(link, reply.replyLedger, reply.sendNanos)
                    .sendOutcomes(archivedPositions.toLongArray(), 0, () -> archivedLookupCount--);
        }
        if (decidedPositions.isEmpty()) {
            reply.sendResults();
            return;
        }
        lookupCount++;
        reply.sendOutcomes(decidedPositions.toLongArray(), 0, () -> lookupCount--);
    }

    private final class PendingReply {
        final ResultStream results = new ResultStream();
        final int splitBytes;
        private final Link link;
        private final long replyLedger;
        private final long sendNanos;

        PendingReply(Link link, long replyLedger, long sendNanos) {
            this.link = link;
            this.replyLedger = replyLedger;
            this.sendNanos = sendNanos;
            splitBytes = OutcomeRequests.getSplitBytes(link.getMaxMessageBytes());
        }

        void addOwnReads(Decision decision) {
            decision.writeOwnReads(ownReads.clear());
            results.addReads(decision.position, ledger, ownReads.getArray(), 0, ownReads.getLength());
            if (results.getByteCount() >= splitBytes) {
                sendResults();
            }
        }

        void sendOutcomes(long[] positions, int startIndex, Runnable onDone) {
            int endIndex = Math.min(positions.length, startIndex + splitBytes / MAX_OUTCOME_BYTES);
            history.findOutcomes(Arrays.copyOfRange(positions, startIndex, endIndex), results, archivedRepeats -> {
                sendResults();
                sendArchivedRepeats(archivedRepeats);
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
            if (count == 0 || !isForGateway()) {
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
            if (outcome == Outcome.UNDECIDED || isForGateway()) {
                return false;
            }
            results.addOutcome(position, outcome, 0, 0);
            if (results.getByteCount() >= splitBytes) {
                sendResults();
            }
            return true;
        }

        private boolean isForGateway() {
            return runtime.getCluster().findNodes(Role.GATEWAY).stream()
                    .anyMatch(node -> node.index() == link.getPeer());
        }

        void sendResults() {
            if (!results.isEmpty()) {
                var message = MessageType.OUTCOMES.startMessage().writeVarint(replyLedger);
                results.drainTo(message.writeVarint(sendNanos));
                link.send(message);
            }
        }
    }
}
