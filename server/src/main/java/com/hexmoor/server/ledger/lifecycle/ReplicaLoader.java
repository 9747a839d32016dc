package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.ledger.recovery.ConservationCheck;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.recovery.ReplicaDirectory;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Opens a ledger's replica from one generation of its files. The checkpoint loads in the background, and one of the two
 * callbacks then runs on the node thread, unless the files have been deleted meanwhile.
 */
final class ReplicaLoader {
    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaDirectory directory;
    private final NodeServices services;
    private final ConservationCheck conservation = new ConservationCheck();
    private boolean isDeleted;

    ReplicaLoader(NodeRuntime runtime, int ledger, ReplicaDirectory directory, NodeServices services) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.directory = directory;
        this.services = services;
    }

    void openCurrentGeneration(Consumer<Replica> onOpened, Consumer<CorruptDataException> onCorrupt) {
        Generation current = directory.getCurrentGeneration();
        loadReplica(() -> LoadedCheckpoint.load(runtime, current, false), this::createReplica, onOpened, onCorrupt);
    }

    /** Makes earlier the current generation, if it passes the checks of a start. */
    void openEarlierGeneration(
            Generation earlier, Consumer<Replica> onOpened, Consumer<CorruptDataException> onCorrupt) {
        loadReplica(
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
        loadReplica(
                () -> {
                    prepareFiles.run();
                    return LoadedCheckpoint.load(runtime, generation, true);
                },
                loaded -> directory.adoptGeneration(generation, () -> createReplica(loaded)),
                onOpened,
                onCorrupt);
    }

    /** Deletes every generation, after any load in progress. */
    void deleteFiles() {
        isDeleted = true;
        directory.startGeneration();
        getQueue().execute(directory.takeDeletionTask(), () -> {});
    }

    private void loadReplica(
            Supplier<LoadedCheckpoint> load,
            Function<LoadedCheckpoint, Replica> open,
            Consumer<Replica> onOpened,
            Consumer<CorruptDataException> onCorrupt) {
        getQueue().compute(() -> deferCorruption(load), result -> {
            try {
                if (!isDeleted) {
                    onOpened.accept(open.apply(result.get()));
                }
            } catch (CorruptDataException cause) {
                onCorrupt.accept(cause);
            }
        });
    }

    /** Runs load, and returns a supplier that returns its result or throws its CorruptDataException. */
    private static Supplier<LoadedCheckpoint> deferCorruption(Supplier<LoadedCheckpoint> load) {
        try {
            LoadedCheckpoint loaded = load.get();
            return () -> loaded;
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
