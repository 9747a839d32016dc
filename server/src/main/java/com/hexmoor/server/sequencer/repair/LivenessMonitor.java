package com.hexmoor.server.sequencer.repair;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchClock;
import com.hexmoor.server.schema.SilentNodes;
import com.hexmoor.server.sequencer.repair.NodeHealth.Liveness;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Measures each node's silence. Every sequencer does, so that a new leader continues the delays. Any message counts, and a quiet
 * node is probed, which also brings it the current layout.
 */
final class LivenessMonitor {
    static final long SAMPLE_INTERVAL_NANOS = 250_000_000;

    private static final long MAX_PROBE_INTERVAL_NANOS = 2_000_000_000L;
    private static final long MAX_SILENCE_THRESHOLD_NANOS = 5_000_000_000L;

    /** A process has this long to start, after this sequencer's start or a layout that restarts it, before its silence counts. */
    private static final long START_ALLOWANCE_NANOS = 20_000_000_000L;

    /** For this long after a layout that restarts it, a node's messages may come from the process that is about to restart. */
    private static final long RESTART_NANOS = 2_000_000_000L;

    /** After this long without an answer, a probe uses a new connection, because TCP retransmits ever more rarely. */
    private static final long PROBE_TIMEOUT_NANOS = 10_000_000_000L;

    private static final long REPORT_INTERVAL_NANOS = 1_000_000_000;
    private static final long MAX_REPORT_AGE_NANOS = 3 * REPORT_INTERVAL_NANOS;

    private static final class Peer {
        boolean hasSentMessage;
        boolean wasHeard;
        long ignoredUntilNanos;
        long probeDueNanos;
        long reconnectDueNanos;
        long lacksCapacityUntilNanos;

        // These durations exclude the sequencer's own pauses, and the time in which it had no majority.
        long silentNanos = -START_ALLOWANCE_NANOS;
        long liveNanos;

        // A sequencer's last report.
        Set<Integer> silentNodes = Set.of();
        long reportNanos;
    }

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private final List<Peer> peers = new ArrayList<>();
    private final long delayNanos;
    private final long probeIntervalNanos;
    private final long silenceThresholdNanos;
    private Layout sampledLayout;
    private long lastSampleNanos;
    private long nextReportNanos;

    LivenessMonitor(NodeRuntime runtime) {
        this.runtime = runtime;
        links = new PeerLinks(runtime);
        delayNanos = runtime.getCluster().settings().get(SettingKeys.REPAIR_DELAY_MILLIS) * 1_000_000;
        probeIntervalNanos = Math.min(MAX_PROBE_INTERVAL_NANOS, delayNanos / 8);
        silenceThresholdNanos = Math.min(MAX_SILENCE_THRESHOLD_NANOS, delayNanos / 2);
        sampledLayout = runtime.getCluster().layout();
        lastSampleNanos = runtime.getNanoTime();
    }

    void onMessage(int nodeIndex) {
        if (nodeIndex >= 0 && nodeIndex < peers.size()) {
            peers.get(nodeIndex).hasSentMessage = true;
        }
    }

    void onLackOfCapacity(int nodeIndex) {
        if (nodeIndex < peers.size()) {
            peers.get(nodeIndex).lacksCapacityUntilNanos = runtime.getNanoTime() + delayNanos;
        }
    }

    void onSilentNodes(int sequencer, SilentNodes report) {
        if (sequencer < peers.size()) {
            peers.get(sequencer).silentNodes = Set.copyOf(report.getNodesList());
            peers.get(sequencer).reportNanos = runtime.getNanoTime();
        }
    }

    /** Must be called about every SAMPLE_INTERVAL_NANOS. */
    void sampleNodes(boolean hasMajority, long nowNanos) {
        long elapsedNanos = hasMajority ? Math.min(nowNanos - lastSampleNanos, 2 * SAMPLE_INTERVAL_NANOS) : 0;
        lastSampleNanos = nowNanos;
        Layout layout = runtime.getCluster().layout();
        var report = SilentNodes.newBuilder();
        for (NodeConfig node : layout.nodes()) {
            Peer peer = updatePeer(node.index(), layout, nowNanos);
            if (!layout.isRemoved(node.index())) {
                peer.hasSentMessage |= node.index() == runtime.getSelf().index();
                sampleNode(node.index(), peer, elapsedNanos, nowNanos);
                if (peer.silentNanos >= silenceThresholdNanos) {
                    report.addNodes(node.index());
                }
            }
        }
        sampledLayout = layout;
        if (report.getNodesCount() > 0 && nowNanos >= nextReportNanos) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            layout.findVoters().stream()
                    .map(NodeConfig::index)
                    .filter(voter ->
                            voter != runtime.getSelf().index() && peers.get(voter).silentNanos < silenceThresholdNanos)
                    .forEach(voter -> links.getLink(voter).send(SchemaMessages.encodeMessage(report.build())));
        }
    }

    /** Returns the health of the nodes of the last sample, by index. */
    List<NodeHealth> listHealth(long nowNanos) {
        List<NodeConfig> voters = runtime.getCluster().layout().findVoters();
        List<Peer> reporters = voters.stream()
                .map(voter -> peers.get(voter.index()))
                .filter(voter -> nowNanos - voter.reportNanos < MAX_REPORT_AGE_NANOS)
                .toList();
        var health = new ArrayList<NodeHealth>();
        for (Peer peer : peers) {
            int index = health.size();
            boolean isConfirmed = peer.silentNanos >= silenceThresholdNanos
                    && 1
                                    + reporters.stream()
                                            .filter(voter -> voter.silentNodes.contains(index))
                                            .count()
                            > voters.size() / 2;
            health.add(new NodeHealth(
                    classifyPeer(peer, isConfirmed),
                    peer.liveNanos >= delayNanos,
                    nowNanos < peer.lacksCapacityUntilNanos));
        }
        return health;
    }

    private Liveness classifyPeer(Peer peer, boolean isSilenceConfirmed) {
        if (!isSilenceConfirmed) {
            return peer.wasHeard && peer.silentNanos < silenceThresholdNanos ? Liveness.LIVE : Liveness.UNCONFIRMED;
        }
        if (peer.silentNanos >= delayNanos - silenceThresholdNanos) {
            return peer.silentNanos >= delayNanos ? Liveness.FAILED : Liveness.FAILING;
        }
        // A node that has not been heard may be part of a cluster that is starting, so it gets the whole delay.
        return peer.wasHeard ? Liveness.SILENT : Liveness.UNCONFIRMED;
    }

    private Peer updatePeer(int index, Layout layout, long nowNanos) {
        if (index == peers.size()) {
            peers.add(new Peer());
            peers.get(index).probeDueNanos = nowNanos + probeIntervalNanos;
        } else if (layout.requiresRestart(index, sampledLayout)) {
            Peer previous = peers.set(index, new Peer());
            peers.get(index).ignoredUntilNanos = nowNanos + RESTART_NANOS;
            // A dead relay or gateway that has just been replaced is not starting.
            if (previous.silentNanos >= silenceThresholdNanos) {
                peers.get(index).silentNanos = previous.silentNanos;
            }
        }
        return peers.get(index);
    }

    private void sampleNode(int index, Peer peer, long elapsedNanos, long nowNanos) {
        if (peer.hasSentMessage && nowNanos >= peer.ignoredUntilNanos) {
            peer.wasHeard = true;
            peer.silentNanos = 0;
            peer.probeDueNanos = nowNanos + probeIntervalNanos;
            peer.reconnectDueNanos = 0;
        } else {
            peer.silentNanos += elapsedNanos;
        }
        peer.hasSentMessage = false;
        peer.liveNanos = peer.wasHeard && peer.silentNanos < silenceThresholdNanos ? peer.liveNanos + elapsedNanos : 0;
        if (nowNanos >= peer.probeDueNanos) {
            peer.probeDueNanos = nowNanos + probeIntervalNanos;
            if (nowNanos >= peer.reconnectDueNanos) {
                if (peer.reconnectDueNanos != 0) {
                    links.getLink(index).close();
                }
                peer.reconnectDueNanos = nowNanos + PROBE_TIMEOUT_NANOS;
            }
            links.getLink(index).send(SchemaMessages.encodeMessage(FetchClock.getDefaultInstance()));
        }
    }
}
