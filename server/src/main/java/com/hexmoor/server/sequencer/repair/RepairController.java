package com.hexmoor.server.sequencer.repair;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.SilentNodes;
import com.hexmoor.server.sequencer.raft.Raft;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Watches the nodes on every sequencer, and on the leader proposes the planner's steps. */
public final class RepairController {
    /** Every link carries each layout version, so one version has several steps. */
    private static final int MAX_STEPS_PER_VERSION = 16;

    private static final long PLAN_INTERVAL_NANOS = 2 * LivenessMonitor.SAMPLE_INTERVAL_NANOS;

    private final NodeRuntime runtime;
    private final LivenessMonitor monitor;
    private boolean isLeader;
    private long nextSampleNanos;
    private long nextPlanNanos;
    private long sampledVersion = -1;
    private List<NodeConfig> blockedNodes = List.of();

    public RepairController(NodeRuntime runtime) {
        this.runtime = runtime;
        monitor = new LivenessMonitor(runtime);
        runtime.registerMetric(
                "hexmoor_repair_blocked_nodes",
                "On the leader, the failed or drained nodes for whose work there is no capacity.",
                () -> blockedNodes.size());
        runtime.registerMetric(
                "hexmoor_repair_paused", "1 on the leader while repair is paused.", () -> isPausedLeader() ? 1 : 0);
    }

    /** Must be called for each message. */
    public void onMessage(int peer) {
        monitor.onMessage(peer);
    }

    public void onDurablePositions(int peer, DurablePositions report) {
        if (report.getLacksCapacity()) {
            monitor.onLackOfCapacity(peer);
        }
    }

    public void onSilentNodes(int peer, SilentNodes report) {
        monitor.onSilentNodes(peer, report);
    }

    /** Must be called in every turn. No silence counts while raft has no contact with a leader's majority. */
    public void watchNodes(Raft raft, long nowNanos) {
        if (nowNanos >= nextSampleNanos) {
            isLeader = raft.isLeader();
            blockedNodes = isLeader ? blockedNodes : List.of();
            nextSampleNanos = nowNanos + LivenessMonitor.SAMPLE_INTERVAL_NANOS;
            sampledVersion = runtime.getCluster().layout().version();
            monitor.sampleNodes(raft.isCurrent(), nowNanos);
        }
    }

    /** On a leader that has committed in its term, passes proposeLayout the next version, if there is something to repair. */
    public void proposeRepairs(AccountQuotas quotas, long nowNanos, Predicate<Layout> proposeLayout) {
        Layout current = runtime.getCluster().layout();
        if (nowNanos < nextPlanNanos || sampledVersion != current.version()) {
            return;
        }
        nextPlanNanos = nowNanos + PLAN_INTERVAL_NANOS;
        var view = new ClusterView(
                current,
                monitor.listHealth(nowNanos),
                quotas,
                runtime.getArchive() != null,
                runtime.getCluster().settings().get(SettingKeys.REPAIR_CONCURRENT_MOVES),
                runtime.getCluster().settings().get(SettingKeys.ZONE_SCOPE).equals("region"));
        var descriptions = new ArrayList<String>();
        while (descriptions.size() < MAX_STEPS_PER_VERSION) {
            Optional<RepairPlanner.Step> step = new RepairPlanner(view).findNextStep();
            if (step.isEmpty()) {
                break;
            }
            descriptions.add(step.get().description());
            view = view.withLayout(step.get().next());
        }
        blockedNodes = new RepairPlanner(view).findBlockedNodes();
        if (!descriptions.isEmpty() && proposeLayout.test(view.layout().withVersion(current.version() + 1))) {
            descriptions.forEach(description -> runtime.log(
                    Level.WARNING, "repair_proposed", "version", current.version() + 1, "step", description));
        }
    }

    /** Returns the leader's warnings. */
    public List<String> listWarnings() {
        var warnings = new ArrayList<String>();
        if (isPausedLeader()) {
            warnings.add("Repair is paused; resume it with hexmoor cluster repair --resume.");
        }
        blockedNodes.forEach(node -> warnings.add(describeBlockedNode(node)));
        if (isLeader) {
            addSiteMajorityWarning(warnings);
        }
        return warnings;
    }

    private void addSiteMajorityWarning(List<String> warnings) {
        List<NodeConfig> voters = runtime.getCluster().layout().findVoters();
        voters.stream()
                .filter(voter -> voter.site() != voter.zone()
                        && voters.stream()
                                        .filter(other -> other.site() == voter.site())
                                        .count()
                                > voters.size() / 2)
                .findFirst()
                .ifPresent(displaced -> warnings.add("Site " + displaced.site()
                        + " has a majority of the sequencers, so the log stops without that site, or without the sequencers outside it, until a spare in zone "
                        + displaced.zone() + " replaces " + displaced.id() + "."));
    }

    private boolean isPausedLeader() {
        return isLeader && runtime.getCluster().layout().repair().isPaused();
    }

    public static String describeBlockedNode(NodeConfig node) {
        return "No node can take the work of " + node.id()
                + "; add one with hexmoor cluster add-node --role spare --zone " + node.zone() + ".";
    }
}
