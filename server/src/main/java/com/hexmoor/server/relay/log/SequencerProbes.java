package com.hexmoor.server.relay.log;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.chunks.RecordSelection;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks for a sequencer that delivers batches earlier than the relay's. A probe is a short subscription without records, of which
 * only the arrival times are used. A relay probes while its sequencer is in another zone, or while its batches arrive unevenly.
 */
final class SequencerProbes {
    private static final long MIN_INTERVAL_NANOS = 1_000_000_000;
    private static final long MAX_INTERVAL_NANOS = 8_000_000_000L;
    private static final long TIMEOUT_NANOS = 1_500_000_000;

    /** Exceeds the leader's natural lead of about one hop, so that the relays do not all move to it. */
    private static final long MIN_LEAD_NANOS = 5_000_000;

    /** A relay returns to its own zone unless that sequencer is this much slower. */
    private static final long MAX_HOME_LAG_NANOS = 3_000_000;

    private record Probe(NodeConfig sequencer, Link link, FeedComparison comparison) {}

    private final NodeRuntime runtime;
    private @Nullable Probe probe;
    private int probeCount;
    private long intervalNanos = MIN_INTERVAL_NANOS;
    private long nextProbeNanos;

    // The batches' delays since the last probe was due. They include the offset of the leader's clock, which cancels
    // out.
    private long delaySumMillis;
    private long minDelayMillis = Long.MAX_VALUE;
    private int delayCount;

    SequencerProbes(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** Ends any probe, because the relay's subscription has changed. */
    void reset(long nowNanos) {
        closeProbe();
        intervalNanos = MIN_INTERVAL_NANOS;
        nextProbeNanos = nowNanos + intervalNanos;
        clearDelays();
    }

    void recordBatch(long batchTimeMillis, long nowNanos) {
        long delayMillis = nowNanos / 1_000_000 - batchTimeMillis;
        delaySumMillis += delayMillis;
        minDelayMillis = Math.min(minDelayMillis, delayMillis);
        delayCount++;
    }

    /** Inspects a message before its chunks are restored, and returns whether it is a probe's, which has no other use. */
    boolean recordMessage(Link from, boolean isSubscription, ByteReader message) {
        boolean isProbe = probe != null && from.equals(probe.link);
        if (probe != null && (isProbe || isSubscription)) {
            ByteReader copy = new ByteReader().wrap(message.getArray(), message.getOffset(), message.getRemaining());
            if (MessageType.peek(copy) == MessageType.COMPACT) {
                copy.readByte();
                copy = copy.readSection();
            }
            if (MessageType.read(copy) == MessageType.BATCHES) {
                probe.comparison.addPosition(isProbe, copy.readVarint(), runtime.getNanoTime());
            }
        }
        return isProbe;
    }

    /** Starts and ends probes, and returns the sequencer that should replace current, if one has just been found. */
    @Nullable
    NodeConfig pollFasterSequencer(List<NodeConfig> ranked, NodeConfig current, long position, long nowNanos) {
        if (nowNanos < getDeadlineNanos()) {
            return null;
        }
        if (probe == null) {
            startProbe(ranked, current, position, nowNanos);
            return null;
        }
        Probe ended = probe;
        closeProbe();
        boolean isHeard = ended.comparison.isCandidateHeard();
        intervalNanos = isHeard ? Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS) : MIN_INTERVAL_NANOS;
        nextProbeNanos = nowNanos + intervalNanos;
        long minLeadNanos = isHome(ended.sequencer) && !isHome(current) ? -MAX_HOME_LAG_NANOS : MIN_LEAD_NANOS;
        return isHeard && ended.comparison.computeLeadNanos(nowNanos) > minLeadNanos ? ended.sequencer : null;
    }

    private long getDeadlineNanos() {
        return probe == null ? nextProbeNanos : probe.comparison.getEndNanos();
    }

    private void startProbe(List<NodeConfig> ranked, NodeConfig current, long position, long nowNanos) {
        boolean isUneven = delayCount > 0
                && (delaySumMillis - delayCount * minDelayMillis) / delayCount >= MIN_LEAD_NANOS / 1_000_000;
        clearDelays();
        List<NodeConfig> candidates = ranked.stream()
                .filter(sequencer -> sequencer.index() != current.index())
                .filter(sequencer -> isUneven || (isHome(sequencer) && !isHome(current)))
                .toList();
        if (candidates.isEmpty()) {
            probeCount = 0;
            reset(nowNanos);
            return;
        }
        NodeConfig candidate = candidates.get(probeCount++ % candidates.size());
        Link link = runtime.connect(candidate.index());
        var omittedLedgers = new BitSet();
        omittedLedgers.set(0, runtime.getCluster().ledgers().size());
        link.send(SchemaMessages.encodeMessage(new RecordSelection(omittedLedgers, false)
                .startRequest()
                .setAfterPosition(LogSubscription.NEWEST)
                .build()));
        probe = new Probe(candidate, link, new FeedComparison(position, nowNanos + TIMEOUT_NANOS));
    }

    private boolean isHome(NodeConfig sequencer) {
        return sequencer.zone() == runtime.getSelf().zone();
    }

    private void clearDelays() {
        delaySumMillis = 0;
        minDelayMillis = Long.MAX_VALUE;
        delayCount = 0;
    }

    private void closeProbe() {
        if (probe != null) {
            probe.link.close();
            probe = null;
        }
    }
}
