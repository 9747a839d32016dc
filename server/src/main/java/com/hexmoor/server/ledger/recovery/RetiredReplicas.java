package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.lang.System.Logger.Level;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Deletes the replicas that have moved away. The move may be long past, and its target lost since, so <b>a replica's files stay until
 * the ledger's three voters are ready.</b>
 */
public final class RetiredReplicas {
    private final NodeRuntime runtime;
    private final ReplicaClient siblings;
    private final BackgroundQueue queue;
    /** By retired ledger: the voters that have reported themselves ready since the last poll. */
    private final Map<Integer, Set<Integer>> readyVoters = new TreeMap<>();

    public RetiredReplicas(NodeRuntime runtime, ReplicaClient siblings, BackgroundQueue queue) {
        this.runtime = runtime;
        this.siblings = siblings;
        this.queue = queue;
        List<String> codes = runtime.getCluster().ledgers();
        for (int ledger = 0; ledger < codes.size(); ledger++) {
            if (ReplicaDirectory.hasFiles(runtime.getDisk(), codes.get(ledger))) {
                readyVoters.put(ledger, new HashSet<>());
            }
        }
        excludeHostedLedgers();
    }

    /** Reports that the host of ledger has closed. */
    public void addLedger(int ledger) {
        readyVoters.put(ledger, new HashSet<>());
        excludeHostedLedgers();
    }

    /** Must follow each change of the layout. */
    public void excludeHostedLedgers() {
        runtime.getSelf().ledgers().forEach(readyVoters::remove);
    }

    public void pollVoters() {
        readyVoters.forEach((ledger, voters) -> {
            voters.clear();
            SiblingPositions.requestStatuses(siblings, ledger);
        });
    }

    public void onStatus(int node, int ledger, SiblingStatus status) {
        Set<Integer> voters = readyVoters.get(ledger);
        if (voters == null || !status.isReady() || !runtime.getCluster().isVoter(node, ledger)) {
            return;
        }
        voters.add(node);
        if (voters.size() == ClusterConfig.ZONE_COUNT) {
            readyVoters.remove(ledger);
            String code = runtime.getCluster().ledgers().get(ledger);
            runtime.log(Level.INFO, "retired_replica_deleted", "ledger", code);
            var directory = new ReplicaDirectory(runtime.getDisk(), code);
            directory.startGeneration();
            queue.execute(directory.takeDeletionTask(), () -> {});
        }
    }
}
