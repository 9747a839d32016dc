package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.ledger.input.OutcomeCheck;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.lang.System.Logger.Level;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the input that a replica is missing before a relay's window. The source is the sibling that is furthest
 * ahead, because its history includes the outcomes; only if none is ahead is it a sequencer's log.
 */
public final class CatchUp {
    private static final long REPLY_TIMEOUT_NANOS = 1_000_000_000;
    private static final long IDLE_INTERVAL_NANOS = 50_000_000;

    private static final long MISMATCH_EXCLUSION_NANOS = 5_000_000_000L;
    private static final double MIN_RELATIVE_WINDOW = 1 / 32.0;

    private record Request(Link link, boolean isToSibling, long deadlineNanos) {}

    private final NodeRuntime runtime;
    private final int ledger;
    private final Inbox inbox;
    private final OutcomeCheck outcomeCheck;

    private final PeerLinks peers;
    /** The size of a request, and of the inbox below which the next one is sent. */
    private final int windowBytes;
    /** An undecided operation takes about 20 times the size of its item. */
    private final int maxSliceBytes;

    private final List<NodeConfig> sequencers;

    /** Null while the replica follows a relay. */
    private @Nullable SiblingPositions positions;

    private @Nullable Request pending;
    private boolean isSuspended;
    private int sequencerIndex;
    private int failedSliceCount;
    private long nextSliceNanos;
    private long lastWorkNanos;

    /**
     * The clock of all timeouts. It skips this node's long turns, during which replies wait in their sockets: blaming
     * the siblings would send the replica to the log, whose operations lack outcomes and make the turns longer still.
     */
    private long activeNanos;

    /** The last position after which a sequencer no longer had the operations. */
    private long truncatedPosition = -1;

    private long mismatchPosition = -1;
    private @Nullable String problem;

    /** memoryBytes is the replica's share of the heap. */
    public CatchUp(
            NodeRuntime runtime,
            int ledger,
            Inbox inbox,
            OutcomeCheck outcomeCheck,
            PeerLinks peers,
            long memoryBytes) {

        this.runtime = runtime;
        this.ledger = ledger;
        this.inbox = inbox;
        this.outcomeCheck = outcomeCheck;

        this.peers = peers;
        maxSliceBytes = Math.clamp(memoryBytes / 512, 8 << 10, Integer.MAX_VALUE);
        // Windows in proportion to the load let a node's ledgers finish together; with equal ones the busiest is last
        // by far.
        double relativeLoad = Math.max(
                MIN_RELATIVE_WINDOW,
                LedgerPlacement.estimateRelativeLoad(ledger, runtime.getSelf().ledgers()));
        int maxWindowBytes = runtime.getCluster().settings().get(SettingKeys.HISTORY_FETCH_BYTES);
        windowBytes = (int)
                Math.min(maxWindowBytes, Math.max(4096, Math.min(memoryBytes / 32.0, maxWindowBytes * relativeLoad)));
        sequencers = runtime.getCluster().findNodes(Role.SEQUENCER);
        // Each zone starts with its own sequencer, because a sequencer serves one slice at a time, and every replica
        // may need the log at once.
        sequencerIndex = runtime.getSelf().zone() % sequencers.size();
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
    boolean isBehindLog() {
        return isActive() && truncatedPosition == getPosition();
    }

    /** Returns whether a sibling has reported position or a later one, or may still do so in its first reply. */
    public boolean maySiblingHave(long position) {
        return positions != null && (positions.isAwaitingFirstReplies(activeNanos) || positions.hasSiblingAt(position));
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
        problem = "the log contradicts what it has executed through position "
                + inbox.getCursor().position() + ", so it refuses to follow the log";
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
        pending = null;
        failedSliceCount = 0;
        nextSliceNanos = 0;
    }

    public long doWork(long nowNanos) {
        activeNanos = toActiveNanos(nowNanos);
        lastWorkNanos = nowNanos;
        return nowNanos + (advanceRequests(activeNanos) - activeNanos);
    }

    private long advanceRequests(long nowNanos) {
        if (positions == null) {
            positions = new SiblingPositions(runtime, ledger, peers, nowNanos + REPLY_TIMEOUT_NANOS);
        }
        long deadlineNanos = positions.pollSiblings(nowNanos);
        if (pending != null && (nowNanos >= pending.deadlineNanos || !pending.link.isOpen())) {
            abandonRequest(pending, positions, nowNanos);
        }
        if (!isSuspended && pending == null && inbox.getByteCount() < windowBytes) {
            pending = sendRequest(positions, nowNanos);
        }
        boolean hasFailed = pending != null && !pending.link.isOpen();
        return Math.min(deadlineNanos, nowNanos + (hasFailed ? 1 : IDLE_INTERVAL_NANOS));
    }

    public void onPosition(Link link, long position) {
        if (positions != null) {
            positions.setPosition(link.getPeer(), position);
        }
    }

    /** Like {@link #onSlice}, ignores a reply outside a catch-up: it may be meant for the replica that this one replaced. */
    public void onHistory(Link link, HistoryPiece piece, long nowNanos) {
        if (positions == null) {
            return;
        }
        Inbox.Admission admission = inbox.addHistory(piece.afterPosition(), piece.records(), outcomeCheck);
        boolean advanced = recordAdmission(link, admission);
        if (admission == Inbox.Admission.HASH_MISMATCH) {
            positions.rejectHistory(link.getPeer(), getPosition(), toActiveNanos(nowNanos) + MISMATCH_EXCLUSION_NANOS);
        }
        // The sibling is no longer excluded, because a reply after the timeout often means that this node is the busy
        // one.
        positions.setExcludedUntil(link.getPeer(), 0);
        if (!advanced) {
            positions.setPosition(link.getPeer(), 0);
        }
        if (isPending(link)) {
            pending = piece.isLast() ? null : new Request(link, true, toActiveNanos(nowNanos) + REPLY_TIMEOUT_NANOS);
        }
    }

    public void onSlice(Link link, ByteReader message, long nowNanos) {
        if (positions == null) {
            return;
        }
        int status = message.readByte();
        boolean advanced = false;
        if (status == Slice.STATUS_OK) {
            Slice.Received slice = Slice.decode(message);
            advanced = slice.end().position() > slice.start().position()
                    && recordAdmission(link, inbox.addSlice(slice, false));
        } else if (status == Slice.STATUS_CONTRADICTED) {
            setContradicted();
        } else if (status == Slice.STATUS_TRUNCATED && isPending(link)) {
            truncatedPosition = getPosition();
            problem = "the log no longer has its operations after position "
                    + inbox.getCursor().position() + ", so it waits for a sibling";
        }
        if (isPending(link)) {
            completeSliceRequest(advanced, toActiveNanos(nowNanos));
        }
    }

    /** Returns whether the input from link has advanced the cursor. */
    private boolean recordAdmission(Link link, Inbox.Admission admission) {
        if (admission == Inbox.Admission.HASH_MISMATCH) {
            reportMismatch(link.getPeer());
        } else if (admission == Inbox.Admission.ADDED) {
            problem = null;
        }
        return admission == Inbox.Admission.ADDED;
    }

    private long toActiveNanos(long nowNanos) {
        return activeNanos + Math.min(nowNanos - lastWorkNanos, 2 * IDLE_INTERVAL_NANOS);
    }

    private boolean isPending(Link link) {
        return pending != null && pending.link.equals(link);
    }

    /** Returns null if no source is due. */
    private @Nullable Request sendRequest(SiblingPositions known, long nowNanos) {
        LogCursor cursor = inbox.getCursor();
        Integer sibling = known.findFurthestAhead(cursor.position(), nowNanos);
        var message = new ByteWriter();
        if (sibling != null) {
            message = HistoryServer.encodeRequest(ledger, cursor.position(), windowBytes);
        } else if (nowNanos >= nextSliceNanos && !known.isAwaitingFirstReplies(nowNanos)) {
            cursor.encodeWithInputHash(
                            MessageType.FETCH_SLICE.startMessage(message).writeVarint(ledger))
                    .writeVarint(maxSliceBytes);
        } else {
            return null;
        }
        Link link = peers.getLink(
                sibling != null ? sibling : sequencers.get(sequencerIndex).index());
        link.send(message);
        return new Request(link, sibling != null, nowNanos + REPLY_TIMEOUT_NANOS);
    }

    private void abandonRequest(Request request, SiblingPositions known, long nowNanos) {
        if (request.isToSibling) {
            // A sibling whose disk hangs still reports its position. The exclusion outlasts a timeout of each other
            // sibling, so that the log gets a turn.
            known.setPosition(request.link.getPeer(), 0);
            known.setExcludedUntil(request.link.getPeer(), nowNanos + known.getSiblingCount() * REPLY_TIMEOUT_NANOS);
            pending = null;
        } else {
            completeSliceRequest(false, nowNanos);
        }
    }

    private void completeSliceRequest(boolean advanced, long nowNanos) {
        pending = null;
        failedSliceCount = advanced ? 0 : Math.min(failedSliceCount + 1, sequencers.size());
        sequencerIndex = advanced ? sequencerIndex : (sequencerIndex + 1) % sequencers.size();
        nextSliceNanos = failedSliceCount == sequencers.size() ? nowNanos + IDLE_INTERVAL_NANOS : nowNanos;
    }
}
