package com.hexmoor.server.replica.recovery;

import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.storage.history.Version1History;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Names the directories of a replica. A rebuild starts a new generation and keeps the oldest earlier history until the
 * new one has caught up, so that a fault on every replica at once destroys nothing.
 */
public final class ReplicaDirectory {
    private static final String MARKER_PREFIX = "generation-";
    private static final String HISTORY = "history";
    private static final String IDS = "ids";
    private static final String CHECKPOINTS = "checkpoints";

    private final Disk disk;
    private final String root;
    private int generation;
    private boolean hasEarlierGeneration;

    public ReplicaDirectory(Disk disk, String ledgerCode) {
        this.disk = disk;
        root = "ledgers/" + ledgerCode;
        List<Integer> generations = listGenerations();
        if (generations.isEmpty()) {
            startGeneration();
        } else {
            generation = generations.getLast();
            hasEarlierGeneration = generations.size() > 1;
        }
        if (Version1History.isPresent(disk, getHistoryDirectory())) {
            addGeneration();
            hasEarlierGeneration = true;
        }
    }

    /** Returns the history that this generation migrates, if any. A rebuild does not use it again, as it may be the cause. */
    public @Nullable Version1History openMigratedHistory() {
        String previous = getDirectory(HISTORY, generation - 1);
        return Version1History.isPresent(disk, previous) ? new Version1History(disk, previous) : null;
    }

    public String getHistoryDirectory() {
        return getDirectory(HISTORY, generation);
    }

    public String getIdDirectory() {
        return getDirectory(IDS, generation);
    }

    public String getCheckpointDirectory() {
        return getDirectory(CHECKPOINTS, generation);
    }

    public void startGeneration() {
        List<Integer> earlier = listGenerations();
        addGeneration();
        hasEarlierGeneration = !earlier.isEmpty();
        earlier.stream().skip(1).forEach(this::deleteGeneration);
    }

    boolean hasEarlierGenerations() {
        return hasEarlierGeneration;
    }

    /** Returns a task for any thread that deletes the earlier generations, which the caller must run. */
    Runnable takeDeletionTask() {
        hasEarlierGeneration = false;
        int keptGeneration = generation;
        return () -> listGenerations().stream()
                .filter(earlier -> earlier < keptGeneration)
                .forEach(this::deleteGeneration);
    }

    private void addGeneration() {
        generation++;
        disk.open(root + "/" + MARKER_PREFIX + generation).close();
        disk.syncDirectory(root);
    }

    private void deleteGeneration(int deleted) {
        for (String part : List.of(HISTORY, IDS, CHECKPOINTS)) {
            String directory = getDirectory(part, deleted);
            disk.list(directory).forEach(name -> disk.delete(directory + "/" + name));
        }
        disk.delete(root + "/" + MARKER_PREFIX + deleted);
    }

    private List<Integer> listGenerations() {
        return disk.list(root).stream()
                .filter(name -> name.startsWith(MARKER_PREFIX))
                .map(name -> Integer.parseInt(name.substring(MARKER_PREFIX.length())))
                .sorted()
                .toList();
    }

    private String getDirectory(String part, int partGeneration) {
        return root + "/" + part + "-" + partGeneration;
    }
}
