package com.hexmoor.server.sequencer.health;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Names the working nodes of this sequencer's site, and the other sequencers, that answer late: for lack of CPU, through packet loss,
 * or on a slow link. A node's delay is its mean round trip above what its distance explains.
 */
public final class SlowNodeMonitor {
    private static final long PROBE_INTERVAL_NANOS = 250_000_000;
    private static final int SAMPLE_COUNT = 40;
    private static final long SLOW_DELAY_NANOS = 10_000_000;

    /** A node that is silent for longer is down, not slow. */
    private static final long MAX_SILENCE_NANOS = 3_000_000_000L;

    /** Fewer late answers are pauses, not a slow node. */
    private static final int MIN_LATE_SAMPLE_COUNT = 3;

    private final NodeRuntime runtime;
    private final PeerLinks links;

    /** By node index. */
    private final Map<Integer, NodeProbe> probes = new TreeMap<>();

    /** The time of the last reply, by node index. */
    private final Map<Integer, Long> replyNanos = new TreeMap<>();

    private long nextProbeNanos;

    public SlowNodeMonitor(NodeRuntime runtime) {
        this.runtime = runtime;
        links = new PeerLinks(runtime);
        runtime.registerMetric(
                "hexmoor_slow_nodes",
                "The nodes that this sequencer's status names as slow.",
                () -> listWarnings().size());
    }

    /** Handles a CLOCK message from any link. */
    public void onReply(Link link) {
        NodeProbe probe = probes.get(link.getPeer());
        if (probe != null && probe.link.equals(link)) {
            probe.onReply(runtime.getNanoTime());
            replyNanos.put(link.getPeer(), runtime.getNanoTime());
        }
    }

    /** Returns when the next probes are due. */
    public long sendProbesIfDue(long nowNanos) {
        if (nowNanos < nextProbeNanos) {
            return nextProbeNanos;
        }
        nextProbeNanos = nowNanos + NodeProbe.drawInterval(runtime, PROBE_INTERVAL_NANOS);
        probes.keySet().removeIf(runtime.getCluster().layout()::isRemoved);
        for (NodeConfig node : runtime.getCluster().findActiveNodes()) {
            if (node.index() != runtime.getSelf().index()
                    && node.role() != Role.SPARE
                    && (isInOwnSite(node.index()) || node.role() == Role.SEQUENCER)) {
                getProbe(node.index()).sendRequest(nowNanos);
            }
        }
        return nextProbeNanos;
    }

    /** Returns one sentence for each slow node, or none if most nodes seem slow, since the cause is then this one. */
    public List<String> listWarnings() {
        List<NodeProbe> measured = probes.values().stream()
                .filter(probe -> probe.samples.isFull()
                        && replyNanos.getOrDefault(probe.link.getPeer(), 0L)
                                > runtime.getNanoTime() - MAX_SILENCE_NANOS)
                .toList();
        long siteNanos = computeMedian(measured.stream()
                .filter(probe -> isInOwnSite(probe.link.getPeer()))
                .mapToLong(probe -> probe.samples.findMinimum()));
        if (computeMedian(measured.stream().mapToLong(probe -> computeDelay(probe, siteNanos)))
                > SLOW_DELAY_NANOS / 2) {
            return List.of();
        }
        return measured.stream()
                .filter(probe -> computeDelay(probe, siteNanos) > SLOW_DELAY_NANOS
                        && probe.samples.countAbove(findBaseline(probe, siteNanos) + SLOW_DELAY_NANOS)
                                >= MIN_LATE_SAMPLE_COUNT)
                .map(probe -> "%s is slow: its answers are %d ms late on average; check its CPU and its network"
                        .formatted(
                                runtime.getCluster()
                                        .getPeer(probe.link.getPeer())
                                        .id(),
                                computeDelay(probe, siteNanos) / 1_000_000))
                .toList();
    }

    /** The samples outlast a link, because a slow node may lose its links. */
    private NodeProbe getProbe(int nodeIndex) {
        Link link = links.getLink(nodeIndex);
        NodeProbe probe = probes.get(nodeIndex);
        if (probe == null || !probe.link.equals(link)) {
            probe = new NodeProbe(link, probe == null ? new RoundTripSamples(SAMPLE_COUNT) : probe.samples);
            probes.put(nodeIndex, probe);
        }
        return probe;
    }

    private long computeDelay(NodeProbe probe, long siteNanos) {
        return probe.samples.computeMean() - findBaseline(probe, siteNanos);
    }

    private long findBaseline(NodeProbe probe, long siteNanos) {
        return isInOwnSite(probe.link.getPeer()) ? siteNanos : probe.samples.findMinimum();
    }

    private boolean isInOwnSite(int nodeIndex) {
        return runtime.getCluster().getPeer(nodeIndex).site()
                == runtime.getSelf().site();
    }

    private static long computeMedian(LongStream values) {
        long[] sorted = values.sorted().toArray();
        return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    }
}
