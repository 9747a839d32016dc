package com.hexmoor.server.ledger.recovery;

import com.google.protobuf.MessageLite;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerPlacement;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.ledger.input.OutcomeCheck;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.rpc.ReplicaCall;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.rpc.ReplicaClient.Route;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchHistory;
import com.hexmoor.server.schema.FetchSlice;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the input that a replica is missing before a relay's window. The source is the sibling that is furthest
 * ahead, because its history includes the outcomes; only if none is ahead is it a sequencer's log.
 */
public final class CatchUp {
    private static final long REPLY_TIMEOUT_NANOS = 1_000_000_000;
    private static final long IDLE_INTERVAL_NANOS = 50_000_000;

    private static final long LOG_RETRY_INTERVAL_NANOS = 150_000_000;
    private static final long MAX_QUEUED_BYTES = 256 << 10;
    private static final double MIN_RELATIVE_WINDOW = 1 / 32.0;

    private final NodeRuntime runtime;
    private final int ledger;
    private final Inbox inbox;
    private final OutcomeCheck outcomeCheck;

    private final UnhashedHistoryCheck unhashedCheck;
    private final BranchCheck branchCheck;
    private final ReplicaClient client;
    /** The size of a request, and of the inbox below which the next one is sent. */
    private final int windowBytes;
    /** An undecided operation takes about 20 times the size of its item. */
    private final int maxSliceBytes;

    /** The node index of the sequencer that has last supplied a slice, or -1. */
    private int lastSequencer = -1;

    /** Null while the replica follows a relay. */
    private @Nullable SiblingPositions positions;

    private @Nullable WindowCall call;
    private boolean isSuspended;

    private long nextSliceNanos;

    /** The last position after which a sequencer no longer had the operations. */
    private long truncatedPosition = -1;

    private long mismatchPosition = -1;
    private @Nullable String problem;

    /** memoryBytes is the replica's share of the heap. For lastUnhashedPosition, see EngineHashes.getLastUnhashedPosition. */
    public CatchUp(
            NodeRuntime runtime,
            int ledger,
            Inbox inbox,
            OutcomeCheck outcomeCheck,
            BranchCheck branchCheck,
            LongSupplier lastUnhashedPosition,
            PeerLinks peers,
            long memoryBytes) {

        this.runtime = runtime;
        this.ledger = ledger;
        this.inbox = inbox;
        this.outcomeCheck = outcomeCheck;
        this.branchCheck = branchCheck;

        unhashedCheck = new UnhashedHistoryCheck(runtime, ledger, inbox, lastUnhashedPosition);
        client = new ReplicaClient(runtime, peers, MAX_QUEUED_BYTES);
        maxSliceBytes = Math.clamp(memoryBytes / 512, 8 << 10, Integer.MAX_VALUE);
        // Windows in proportion to the load let a node's ledgers finish together; with equal ones the busiest is last
        // by far.
        double relativeLoad = Math.max(
                MIN_RELATIVE_WINDOW,
                LedgerPlacement.estimateRelativeLoad(ledger, runtime.getSelf().ledgers()));
        int maxWindowBytes = runtime.getCluster().settings().get(SettingKeys.HISTORY_FETCH_BYTES);
        windowBytes = (int)
                Math.min(maxWindowBytes, Math.max(4096, Math.min(memoryBytes / 32.0, maxWindowBytes * relativeLoad)));
    }

    public int getWindowBytes() {
        return windowBytes;
    }

    /** Returns false while the replica replays its own history or follows a relay. */
    public boolean isActive() {
        return positions != null;
    }

    /** Returns the end of the input that the replica has received. */
    public long getPosition() {
        return inbox.getCursor().position();
    }

    /** Returns whether the replica has received no input since a sequencer reported that the log starts later. */
    public boolean isBehindLog() {
        return isActive() && truncatedPosition == getPosition();
    }

    /** Returns whether a sibling may soon bring the replica to position. Before a restored position, only its snapshot can. */
    public boolean maySiblingHave(long position) {
        return positions != null
                && (positions.isAwaitingFirstReplies()
                        || (unhashedCheck.isBeforeRestore()
                                ? positions.isStarting() && needsSnapshot()
                                : positions.hasSiblingAt(position)));
    }

    /** Returns whether a sibling's snapshot has records that the replica may not take from that sibling's history. */
    public boolean needsSnapshot() {
        return unhashedCheck.needsSnapshot(isBehindLog());
    }

    /** Stops or resumes the requests for input; the polls of the siblings continue. */
    public void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
    }

    /** Returns why the last attempts failed, if an operator should know. */
    @Nullable
    public String getProblem() {
        return problem;
    }

    public void setContradicted() {
        branchCheck.setContradicted();
        problem = "the log contradicts what it has executed through position "
                + inbox.getCursor().position() + ", so it refuses to follow the log, and answers nothing";
    }

    /** Reports that the inbox has refused input from the node with index peer. */
    public void reportMismatch(int peer) {
        String peerId = runtime.getCluster().getPeer(peer).id();
        problem = "the input from %s after position %d contradicts its input hash".formatted(peerId, getPosition());
        if (mismatchPosition != getPosition()) {
            mismatchPosition = getPosition();
            runtime.log(
                    Level.ERROR,
                    "input_hash_mismatch",
                    "ledger",
                    runtime.getCluster().ledgers().get(ledger),
                    "peer",
                    peerId,
                    "position",
                    getPosition());
        }
    }

    /** Reports that the replica follows a relay again. */
    public void finish() {
        problem = null;
        positions = null;
        unhashedCheck.finishCatchUp();
        nextSliceNanos = 0;
        if (call != null) {
            call.endCall();
        }
    }

    public long doWork(long nowNanos) {
        if (positions == null) {
            positions = new SiblingPositions(runtime, ledger, client);
        }
        long deadlineNanos = Math.min(positions.pollSiblings(nowNanos), nowNanos + IDLE_INTERVAL_NANOS);
        if ((call == null || call.hasEnded()) && !listSources(positions).isEmpty()) {
            call = new WindowCall(positions);
            client.startCall(call);
        }
        return Math.min(deadlineNanos, client.doWork(nowNanos));
    }

    public void onSiblingStatus(int peer, SiblingStatus status) {
        if (positions != null) {
            positions.setPosition(peer, status.report().executedPosition());
            unhashedCheck.onSiblingStatus(peer, status);
        }
    }

    /**
     * Handles HISTORY or SLICE after its ledger. It takes the input of a late reply too, but none outside a catch-up: that may be
     * meant for the replica that this one replaced.
     */
    public void onReply(Link link, ByteReader message) {
        if (positions != null && !client.onReply(message)) {
            addInput(link.getPeer(), message, positions);
        }
    }

    /** Returns whether the reply of peer has ended. */
    private boolean addInput(int peer, ByteReader reply, SiblingPositions known) {
        if (isSequencer(peer)) {
            addSlice(peer, reply);
            return true;
        }
        HistoryPiece piece = HistoryPiece.decode(reply);
        addHistory(peer, piece, known);
        return piece.isLast();
    }

    private void addHistory(int peer, HistoryPiece piece, SiblingPositions known) {
        Inbox.Admission admission =
                switch (unhashedCheck.checkPiece(peer, piece, isBehindLog(), client.listSiblings(ledger))) {
                    case ACCEPTED -> inbox.addHistory(piece.afterPosition(), piece.records(), outcomeCheck);
                    case OTHER_LOG -> Inbox.Admission.HASH_MISMATCH;
                    case UNHASHED -> {
                        known.rejectHistory(peer, unhashedCheck.getRefusedPosition() - 1);
                        yield Inbox.Admission.NOT_CONTIGUOUS;
                    }
                };
        if (admission == Inbox.Admission.HASH_MISMATCH) {
            known.rejectHistory(peer, getPosition());
        }
        // The exclusion ends, because a reply after the timeout often means that this node is the busy one.
        client.excludePeer(ledger, peer, 0);
        if (!recordAdmission(peer, admission)) {
            known.setPosition(peer, 0);
        }
    }

    private void addSlice(int peer, ByteReader reply) {
        int status = reply.readByte();
        if (status == Slice.STATUS_OK) {
            Slice.Received slice = Slice.decode(reply);
            if (slice.end().position() > slice.start().position()
                    && recordAdmission(peer, inbox.addSlice(slice, false))) {
                lastSequencer = peer;
            }
        } else if (status == Slice.STATUS_CONTRADICTED) {
            setContradicted();
        } else if (status == Slice.STATUS_TRUNCATED && call != null && call.startPosition == getPosition()) {
            truncatedPosition = getPosition();
            problem = "the log no longer has its operations after position " + getPosition()
                    + ", so it waits for a sibling";
        }
    }

    /** Returns whether the input from peer has advanced the cursor. */
    private boolean recordAdmission(int peer, Inbox.Admission admission) {
        if (admission == Inbox.Admission.HASH_MISMATCH) {
            reportMismatch(peer);
        } else if (admission == Inbox.Admission.ADDED) {
            problem = null;
            branchCheck.onInputExtended();
        }
        return admission == Inbox.Admission.ADDED;
    }

    /** Returns the routes to the siblings that are ahead, and then to the sequencers, or none if no input is due. */
    private List<Route> listSources(SiblingPositions known) {
        if (isSuspended || inbox.getByteCount() >= windowBytes) {
            return List.of();
        }
        boolean isLogDue = runtime.getNanoTime() >= nextSliceNanos && !known.isAwaitingFirstReplies();
        return Stream.concat(
                        known.rankSiblingsAhead(getPosition()).stream()
                                .filter(sibling ->
                                        unhashedCheck.mayFetchHistory() && !client.isExcluded(ledger, sibling)),
                        isLogDue ? listSequencers().stream() : Stream.empty())
                .map(peer -> new Route(peer, false))
                .toList();
    }

    /**
     * Returns the node indexes of the sequencers, in the order in which they are asked. Each zone starts with its own, because a
     * sequencer serves one slice at a time, and every replica may need the log at once.
     */
    private List<Integer> listSequencers() {
        var sequencers = new ArrayList<>(
                SequencerPlacement.rankVoters(
                                runtime.getCluster().layout(), runtime.getSelf().zone())
                        .stream()
                        .map(NodeConfig::index)
                        .toList());
        Collections.rotate(sequencers, -Math.max(0, sequencers.indexOf(lastSequencer)));
        return sequencers;
    }

    private boolean isSequencer(int peer) {
        return runtime.getCluster().getPeer(peer).role() == Role.SEQUENCER;
    }

    /** Fetches one window of input from the first source that has any. */
    private final class WindowCall extends ReplicaCall {
        final long startPosition = getPosition();
        private final SiblingPositions known;
        private boolean hasAskedSequencer;

        WindowCall(SiblingPositions known) {
            super(CatchUp.this.client, CatchUp.this.ledger);
            this.known = known;
        }

        @Override
        protected List<Route> listRoutes() {
            return listSources(known);
        }

        @Override
        protected int countMissingAnswers() {
            return 1;
        }

        @Override
        protected long getSilenceTimeoutNanos() {
            return REPLY_TIMEOUT_NANOS;
        }

        @Override
        protected ByteWriter encodeRequest(Attempt attempt, long nowNanos) {
            LogCursor cursor = inbox.getCursor();
            boolean isToSequencer = isSequencer(attempt.getRoute().peer());
            hasAskedSequencer |= isToSequencer;
            MessageLite body = isToSequencer
                    ? FetchSlice.newBuilder()
                            .setPosition(cursor.position())
                            .setChecksum(cursor.checksum())
                            .setInputHash(cursor.inputHash())
                            .setMaxBytes(maxSliceBytes)
                            .setLastUnhashedPosition(unhashedCheck.getLastUnhashedPosition())
                            .build()
                    : FetchHistory.newBuilder()
                            .setAfterPosition(unhashedCheck.getRequestPosition())
                            .setMaxBytes(windowBytes)
                            .build();
            return SchemaMessages.encodeMessage(ledger, attempt.getRequestId(), body);
        }

        @Override
        protected void onReply(Attempt attempt, ByteReader reply, long nowNanos) {
            if (addInput(attempt.getRoute().peer(), reply, known)) {
                endAttempt(attempt);
                if (getPosition() > startPosition) {
                    endCall();
                }
            }
        }

        /** A sibling whose disk hangs still reports its position. Its exclusion outlasts a timeout of each other sibling. */
        @Override
        protected void onPoll(long nowNanos) {
            for (Attempt attempt : getPendingAttempts()) {
                int peer = attempt.getRoute().peer();
                if (attempt.isSilent(nowNanos)) {
                    client.excludePeer(ledger, peer, known.getSiblingCount() * REPLY_TIMEOUT_NANOS);
                }
            }
        }

        @Override
        protected void onRoutesExhausted(long nowNanos) {
            nextSliceNanos = hasAskedSequencer ? nowNanos + LOG_RETRY_INTERVAL_NANOS : nextSliceNanos;
            endCall();
        }
    }
}
