package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.ledger.ids.InheritedDigests;
import com.hexmoor.server.ledger.input.HeapBudget;
import com.hexmoor.server.ledger.recovery.ConservationCheck;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens a ledger's replica from one generation of its files. The checkpoint loads in the background, and one of the two
 * callbacks then runs on the node thread, unless the loader has been closed meanwhile.
 */
final class ReplicaLoader {
    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaDirectory directory;
    private final NodeServices services;
    private final ConservationCheck conservation = new ConservationCheck();
    private final HeapBudget.Share memory;
    private @Nullable DeferredLoad deferredLoad;
    private boolean isClosed;

    /** A load that waits for the heap for accountCount accounts. */
    private record DeferredLoad(long accountCount, Runnable retry) {}

    ReplicaLoader(NodeRuntime runtime, int ledger, ReplicaDirectory directory, NodeServices services) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.directory = directory;
        this.services = services;
        memory = services.memory().getShare(ledger);
    }

    /** Starts a deferred load if another ledger has left the node since. */
    void retryDeferredLoad() {
        DeferredLoad deferred = deferredLoad;
        if (deferred != null && memory.hasRoomForCheckpoint(deferred.accountCount)) {
            deferredLoad = null;
            deferred.retry.run();
        }
    }

    /** Returns the state of the load in progress, for an operator. */
    String describeLoad() {
        return deferredLoad == null
                ? "is loading its checkpoint"
                : "has a checkpoint with " + deferredLoad.accountCount
                        + " accounts, which exceed the heap; raise heap_mebibytes, or move a ledger";
    }

    void openCurrentGeneration(Consumer<Replica> onOpened, Consumer<CorruptDataException> onCorrupt) {
        Generation current = directory.getCurrentGeneration();
        loadReplica(
                current,
                () -> LoadedCheckpoint.load(runtime, current, false),
                this::createReplica,
                onOpened,
                onCorrupt);
    }

    /** Makes earlier the current generation, if it passes the checks of a start. */
    void openEarlierGeneration(
            Generation earlier, Consumer<Replica> onOpened, Consumer<CorruptDataException> onCorrupt) {
        loadReplica(
                earlier,
                () -> LoadedCheckpoint.load(runtime, earlier, false),
                loaded -> directory.adoptGeneration(earlier, () -> createReplica(loaded)),
                onOpened,
                onCorrupt);
    }

    /**
     * Makes the snapshot in generation the current one, if it passes the checks of a copy.
     *
     * @param prepareFiles runs first, in the background
     */
    void openSnapshot(
            Generation generation,
            Runnable prepareFiles,
            Consumer<Replica> onOpened,
            Consumer<CorruptDataException> onCorrupt) {
        boolean marksDigests =
                runtime.getCluster().layout().clusterVersion() >= ClusterVersion.INHERITED_DIGEST_MARKERS;
        loadReplica(
                generation,
                () -> {
                    prepareFiles.run();
                    if (marksDigests) {
                        InheritedDigests.markFiles(runtime.getDisk(), generation.getDirectory(ReplicaPart.IDS));
                    }
                    return LoadedCheckpoint.load(runtime, generation, true);
                },
                loaded -> directory.adoptGeneration(generation, () -> createReplica(loaded)),
                onOpened,
                onCorrupt);
    }

    /** Opens no further replica, and runs onIdle once no load uses the files. */
    void close(Runnable onIdle) {
        isClosed = true;
        getQueue().execute(() -> {}, onIdle);
    }

    /** Deletes every generation, after any load in progress. */
    void deleteFiles() {
        directory.startGeneration();
        getQueue().execute(directory.takeDeletionTask(), () -> {});
    }

    private void loadReplica(
            Generation generation,
            Supplier<LoadedCheckpoint> load,
            Function<LoadedCheckpoint, Replica> open,
            Consumer<Replica> onOpened,
            Consumer<CorruptDataException> onCorrupt) {
        Supplier<Runnable> task = () -> {
            long accountCount = LoadedCheckpoint.readAccountCount(runtime, generation);
            if (!memory.tryChargeCheckpoint(accountCount)) {
                return () -> deferredLoad =
                        new DeferredLoad(accountCount, () -> loadReplica(generation, load, open, onOpened, onCorrupt));
            }
            LoadedCheckpoint loaded = load.get();
            return () -> onOpened.accept(open.apply(loaded));
        };
        getQueue().compute(() -> deferCorruption(task), completion -> {
            try {
                if (!isClosed) {
                    completion.run();
                }
            } catch (CorruptDataException cause) {
                onCorrupt.accept(cause);
            }
        });
    }

    /** Runs task, and returns its completion, or one that throws its CorruptDataException. */
    private static Runnable deferCorruption(Supplier<Runnable> task) {
        try {
            return task.get();
        } catch (CorruptDataException cause) {
            return () -> {
                throw cause;
            };
        }
    }

    private Replica createReplica(LoadedCheckpoint loaded) {
        return new Replica(runtime, ledger, directory, services, loaded, conservation);
    }

    private BackgroundQueue getQueue() {
        return services.loadQueues().get(ledger % services.loadQueues().size());
    }
}
