package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.BitSet;

/** A ledger node's link to one relay, and what the relay last said. A new link gets a new instance. */
public final class RelayConnection {
    final Link link;
    final SectionWriter output;
    final long createdNanos;

    /** The ledgers whose replicas report to this relay. */
    final BitSet attachedLedgers = new BitSet();

    /** The attached ledgers of which this relay hears no other copy. */
    final BitSet lastCopyLedgers = new BitSet();

    long windowStart;

    /** The relay and its root have kept the reads of all undecided operations above this position. */
    long evictedPosition;

    /** When the relay was last heard, on this link or an earlier one, or else when the first link was opened. */
    long silentSinceNanos;

    private final long silenceTimeoutNanos;
    private final long maxQueuedBytes;
    private boolean hasReported;
    private long liveSinceNanos;
    private long liveUntilNanos;
    private long uncongestedNanos;

    RelayConnection(NodeRuntime runtime, int relayIndex) {
        link = runtime.connect(relayIndex);
        output = new SectionWriter(link, MessageType.PUBLICATION);
        createdNanos = runtime.getNanoTime();
        silentSinceNanos = createdNanos;
        uncongestedNanos = createdNanos;
        silenceTimeoutNanos = FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster());
        maxQueuedBytes = Math.clamp(runtime.getMemoryBytes() / 32, 1 << 20, 32 << 20);
    }

    /** Handles the body of a STATUS section. */
    void onStatus(ByteReader body, long nowNanos) {
        if (!isLive(nowNanos)) {
            liveSinceNanos = nowNanos;
        }
        liveUntilNanos = body.readBoolean() ? nowNanos + silenceTimeoutNanos : 0;
        windowStart = body.readVarint();
        evictedPosition = body.readVarint();
        silentSinceNanos = nowNanos;
        hasReported = true;
    }

    /** Returns whether the relay follows the log, and its zone has a root that does. */
    boolean isLive(long nowNanos) {
        return nowNanos < liveUntilNanos && link.isOpen();
    }

    /** Returns whether the relay reports, although it may not follow the log. */
    boolean isReporting(long nowNanos) {
        return hasReported && link.isOpen() && nowNanos - silentSinceNanos < silenceTimeoutNanos;
    }

    /** Returns for how long the relay has been live, or -1. */
    long getLiveNanos(long nowNanos) {
        return isLive(nowNanos) ? nowNanos - liveSinceNanos : -1;
    }

    /** Returns whether the relay has been live for as long as a silent one takes to be detected. */
    boolean isStable(long nowNanos) {
        return getLiveNanos(nowNanos) >= silenceTimeoutNanos;
    }

    boolean isAttached(int ledger) {
        return link.isOpen() && attachedLedgers.get(ledger);
    }

    boolean isCongested() {
        return link.getQueuedBytes() > maxQueuedBytes;
    }

    /** Starts a short section of the next message, and returns the writer for its body. */
    ByteWriter addSection(int kind, int ledger) {
        return output.addSection(kind, ledger);
    }

    /** A restarted publication may exceed the queue's limit, so the link closes only if the relay does not read it. */
    void flush(long nowNanos) {
        if (!isCongested()) {
            uncongestedNanos = nowNanos;
        } else if (nowNanos - uncongestedNanos > 4 * silenceTimeoutNanos) {
            link.close();
        }
        output.flush();
    }
}
