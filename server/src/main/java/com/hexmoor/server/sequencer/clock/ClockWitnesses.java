package com.hexmoor.server.sequencer.clock;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects and queries the nodes whose clocks decide between the sequencers'. Every zone has the same number of them. */
final class ClockWitnesses {
    private static final int COUNT_PER_ZONE = 2;
    static final int MAX_COUNT = COUNT_PER_ZONE * ClusterConfig.ZONE_COUNT;
    private static final long ANSWER_TIMEOUT_MILLIS = 500;

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private @Nullable ClusterConfig selectedCluster;
    private List<WitnessClock> clocks = List.of();
    private long nextRequestNanos;
    private long generation;

    ClockWitnesses(NodeRuntime runtime) {
        this.runtime = runtime;
        links = new PeerLinks(runtime);
        updateSelection();
    }

    /** Returns the witnesses' node indexes. Nodes on one host share a clock, so unused hosts come first. */
    static List<Integer> selectNodes(ClusterConfig cluster) {
        var usedHosts = new HashSet<String>();
        cluster.findNodes(Role.SEQUENCER).forEach(node -> usedHosts.add(node.host()));
        List<NodeConfig> candidates = Stream.of(Role.RELAY, Role.LEDGER, Role.GATEWAY)
                .flatMap(role -> cluster.findNodes(role).stream())
                .toList();
        var selected = new ArrayList<Integer>();
        for (int slot = 0; slot < MAX_COUNT; slot++) {
            int zone = slot % ClusterConfig.ZONE_COUNT;
            candidates.stream()
                    .filter(node -> node.zone() == zone && !selected.contains(node.index()))
                    .min(Comparator.comparing(node -> usedHosts.contains(node.host())))
                    .ifPresent(node -> {
                        selected.add(node.index());
                        usedHosts.add(node.host());
                    });
        }
        return selected;
    }

    List<WitnessClock> getClocks() {
        return clocks;
    }

    void sendRequestsIfDue(long nowNanos) {
        boolean isIntervalOver = nowNanos >= nextRequestNanos;
        if (isIntervalOver) {
            nextRequestNanos = nowNanos + PeerClock.INTERVAL_NANOS;
            updateSelection();
        }
        for (WitnessClock clock : clocks) {
            if (isIntervalOver || !clock.hasRequested(generation)) {
                clock.sendRequest(nowNanos / 1_000_000, generation);
            }
        }
    }

    /** Makes the next requests due now, and returns their generation. */
    long expediteRequests() {
        return ++generation;
    }

    /** Returns whether over half of the witnesses, or all that are not silent, have answered a request of minGeneration. */
    boolean haveAnswered(long minGeneration) {
        long nowMillis = runtime.getNanoTime() / 1_000_000;
        int answerCount = 0;
        boolean isAnswerExpected = false;
        for (WitnessClock clock : getClocks()) {
            if (clock.hasAnswered(minGeneration)) {
                answerCount++;
            } else {
                isAnswerExpected |= clock.hasAnswered(0) && clock.getSilenceMillis(nowMillis) < ANSWER_TIMEOUT_MILLIS;
            }
        }
        return answerCount > getClocks().size() / 2 || !isAnswerExpected;
    }

    void onReply(Link link, long epochMillis) {
        long nowMillis = runtime.getNanoTime() / 1_000_000;
        clocks.forEach(clock -> clock.onReply(link, epochMillis, nowMillis));
    }

    void reduceLowerOffsets(long millis) {
        clocks.forEach(clock -> clock.reduceLowerOffset(millis));
    }

    private void updateSelection() {
        ClusterConfig cluster = runtime.getCluster();
        if (!cluster.equals(selectedCluster)) {
            selectedCluster = cluster;
            clocks = selectNodes(cluster).stream().map(this::getOrCreateClock).toList();
        }
    }

    private WitnessClock getOrCreateClock(int peer) {
        return clocks.stream()
                .filter(clock -> clock.peer == peer)
                .findFirst()
                .orElseGet(() -> new WitnessClock(links, peer));
    }
}
