package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.ledger.history.HistoryVolume;
import com.hexmoor.server.ledger.ids.IdCheckQueues;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.ledger.query.QueryQueues;
import com.hexmoor.server.ledger.recovery.TransferQueue;
import com.hexmoor.server.objects.manifest.RootClient;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.ObservedRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.util.List;
import java.util.stream.Stream;

/**
 * What all replicas of a node share.
 *
 * @param siblings for the small requests to siblings that are repeated in rounds
 * @param transferLinks for catch-up and snapshots, so that their large replies delay no outcome
 * @param fileQueue for work on the files of a generation that no open replica uses
 * @param backupQueue one for all ledgers, because they reach a common position together
 * @param loadQueues for loading checkpoints side by side
 */
public record NodeServices(
        HeapBudget memory,
        PeerLinks peers,
        ReplicaClient siblings,
        PeerLinks transferLinks,
        TransferQueue transfers,
        QueryQueues queryQueues,
        IdCheckQueues idCheckQueues,
        HistoryVolume historyVolume,
        RootClient roots,
        BackgroundQueue fileQueue,
        BackgroundQueue backupQueue,
        List<BackgroundQueue> loadQueues) {
    private static final long MAX_QUEUED_BYTES = 1 << 20;

    /** onCompletion runs after each completion on a shared queue, except the frequent ones of id checks. */
    public static NodeServices create(NodeRuntime parent, Runnable onCompletion) {
        var runtime = new ObservedRuntime(parent, onCompletion);
        var peers = new PeerLinks(runtime);
        return new NodeServices(
                new HeapBudget(runtime),
                peers,
                new ReplicaClient(runtime, peers, MAX_QUEUED_BYTES),
                new PeerLinks(runtime),
                new TransferQueue(runtime),
                new QueryQueues(runtime),
                new IdCheckQueues(parent),
                new HistoryVolume(runtime),
                new RootClient(runtime, peers),
                runtime.createBackgroundQueue("generations"),
                runtime.createBackgroundQueue("backup"),
                Stream.generate(() -> runtime.createBackgroundQueue("checkpoint-load"))
                        .limit(runtime.getWorkers().getWorkerCount())
                        .toList());
    }
}
