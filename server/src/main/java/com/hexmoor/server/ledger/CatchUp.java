package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.LogCursor;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.Slice;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the input that a replica is missing before a relay's window. Siblings come first, because their histories
 * include the outcomes; the sequencers have what no sibling has executed.
 */
final class CatchUp {
    private static final long REPLY_TIMEOUT_NANOS = 1_000_000_000;
    private static final long IDLE_INTERVAL_NANOS = 50_000_000;
    private static final int SLICES_PER_SIBLING_CHECK = 32;
    private static final int MAX_INBOX_BYTES = 8 << 20;

    private final int ledger;
    private final Inbox inbox;
    private final PeerLinks peers;
    private final List<NodeConfig> sources = new ArrayList<>();
    private final int fullReplyBytes;
    private int sourceIndex;
    private long sliceCount;
    private int failedRequestCount;
    private long nextRequestNanos;
    private @Nullable Link pendingLink;
    private @Nullable String problem;

    CatchUp(NodeRuntime runtime, int ledger, Inbox inbox, PeerLinks peers, List<NodeConfig> siblings) {
        this.ledger = ledger;
        this.inbox = inbox;
        this.peers = peers;
        fullReplyBytes = getReplyBytes(runtime) / 4;
        sources.addAll(siblings);
        sources.addAll(runtime.getCluster().findNodes(Role.SEQUENCER));
    }

    static int getReplyBytes(NodeRuntime runtime) {
        return runtime.getCluster().settings().getInt("history_fetch_bytes", 4 << 20);
    }

    /** Returns why the last attempts failed, if an operator should know. */
    @Nullable
    String getProblem() {
        return problem;
    }

    void setContradicted() {
        problem = "the log contradicts what it has executed through position "
                + inbox.getCursor().position() + ", so it refuses to follow the log";
    }

    /** Reports that the replica follows a relay again. */
    void finish() {
        problem = null;
        sourceIndex = 0;
        failedRequestCount = 0;
        pendingLink = null;
        nextRequestNanos = 0;
    }

    long doWork(long nowNanos) {
        if (pendingLink != null && (nowNanos >= nextRequestNanos || !pendingLink.isOpen())) {
            completeRequest(false, false, nowNanos);
        }
        if (pendingLink == null && nowNanos >= nextRequestNanos && inbox.getByteCount() < MAX_INBOX_BYTES) {
            NodeConfig source = sources.get(sourceIndex);
            var request = new ByteWriter();
            if (source.role() == Role.SEQUENCER) {
                inbox.getCursor()
                        .encode(request.writeByte(MessageType.FETCH_SLICE).writeVarint(ledger));
            } else {
                request.writeByte(MessageType.FETCH_HISTORY).writeVarint(ledger);
                request.writeVarint(inbox.getCursor().position());
            }
            pendingLink = peers.getLink(source.index());
            pendingLink.send(request);
            nextRequestNanos = nowNanos + (pendingLink.isOpen() ? REPLY_TIMEOUT_NANOS : 1);
        }
        return nextRequestNanos > nowNanos ? nextRequestNanos : nowNanos + IDLE_INTERVAL_NANOS;
    }

    void onHistory(Link link, ByteReader message, long nowNanos) {
        long afterPosition = message.readVarint();
        // A sibling that is barely ahead must not hold this replica to its own pace.
        boolean full = message.getRemaining() >= fullReplyBytes;
        boolean advanced = inbox.addHistory(afterPosition, message);
        if (link.equals(pendingLink)) {
            completeRequest(advanced, advanced && full, nowNanos);
        } else if (full) {
            // The reply was late, often because this node is busy. The log would cost it far more than this sibling.
            finish();
            while (sources.get(sourceIndex).index() != link.getPeer()) {
                sourceIndex++;
            }
        }
    }

    void onSlice(Link link, ByteReader message, long nowNanos) {
        int status = message.readByte();
        boolean advanced = false;
        if (status == Slice.STATUS_OK) {
            LogCursor start = LogCursor.decode(message);
            LogCursor end = LogCursor.decode(message);
            ByteReader items = message.readSection();
            advanced = end.position() > start.position() && inbox.addSlice(start, end, items, false);
        } else if (status == Slice.STATUS_CONTRADICTED) {
            setContradicted();
        } else if (status == Slice.STATUS_TRUNCATED && link.equals(pendingLink)) {
            problem = "the log no longer has its operations after position "
                    + inbox.getCursor().position() + ", so it waits for a sibling";
        }
        if (link.equals(pendingLink)) {
            // A sibling may have passed this replica by now.
            completeRequest(advanced, advanced && ++sliceCount % SLICES_PER_SIBLING_CHECK != 0, nowNanos);
        }
    }

    private void completeRequest(boolean advanced, boolean keepsSource, long nowNanos) {
        pendingLink = null;
        if (advanced) {
            failedRequestCount = 0;
            problem = null;
        }
        if (!keepsSource) {
            boolean leavesLog = advanced && sources.get(sourceIndex).role() == Role.SEQUENCER;
            sourceIndex = leavesLog ? 0 : (sourceIndex + 1) % sources.size();
        }
        boolean idle = !advanced && ++failedRequestCount >= sources.size();
        nextRequestNanos = idle ? nowNanos + IDLE_INTERVAL_NANOS : nowNanos;
    }
}
