package com.hexmoor.server.replica.recovery;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.storage.history.Version1History;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Names the directories of a replica. A rebuild starts a new generation and keeps the oldest earlier history until the
 * new one has caught up, so that a fault on every replica at once destroys nothing.
 */
public final class ReplicaDirectory {
    private static final String MARKER_PREFIX = "generation-";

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
            clearNextGeneration();
        }
        if (Version1History.isPresent(disk, getDirectory(ReplicaPart.HISTORY))) {
            generation++;
            writeMarker();
            hasEarlierGeneration = true;
        }
    }

    /** Returns the history that this generation migrates, if any. A rebuild does not use it again, as it may be the cause. */
    public @Nullable Version1History openMigratedHistory() {
        String previous = getDirectory(ReplicaPart.HISTORY, generation - 1);
        return Version1History.isPresent(disk, previous) ? new Version1History(disk, previous) : null;
    }

    public String getDirectory(ReplicaPart part) {
        return getDirectory(part, generation);
    }

    /** Switches to an empty generation. */
    public void startGeneration() {
        clearNextGeneration();
        generation++;
        commitGeneration();
    }

    /** Deletes what an abandoned copy of a snapshot has left, and returns the location for the next one. */
    public Generation clearNextGeneration() {
        deleteFiles(generation + 1);
        return getNextGeneration();
    }

    public Generation getNextGeneration() {
        return new Generation(root, generation + 1);
    }

    /** Switches to the copied snapshot in the next generation, unless openReplica throws CorruptDataException on it. */
    public <T> T adoptNextGeneration(Supplier<T> openReplica) {
        generation++;
        try {
            T replica = openReplica.get();
            commitGeneration();
            return replica;
        } catch (CorruptDataException exception) {
            generation--;
            throw exception;
        }
    }

    boolean hasEarlierGenerations() {
        return hasEarlierGeneration;
    }

    /** Returns a task for any thread that deletes the earlier generations, which the caller must run. */
    public Runnable takeDeletionTask() {
        hasEarlierGeneration = false;
        int keptGeneration = generation;
        return () -> listGenerations().stream()
                .filter(earlier -> earlier < keptGeneration)
                .forEach(this::deleteGeneration);
    }

    private void commitGeneration() {
        List<Integer> earlier = listGenerations();
        Arrays.stream(ReplicaPart.values())
                .map(this::getDirectory)
                .filter(directory -> !disk.list(directory).isEmpty())
                .forEach(disk::syncDirectory);
        writeMarker();
        hasEarlierGeneration = !earlier.isEmpty();
        earlier.stream().skip(1).forEach(this::deleteGeneration);
    }

    private void writeMarker() {
        disk.open(root + "/" + MARKER_PREFIX + generation).close();
        disk.syncDirectory(root);
    }

    private void deleteGeneration(int deleted) {
        deleteFiles(deleted);
        disk.delete(root + "/" + MARKER_PREFIX + deleted);
    }

    private void deleteFiles(int deleted) {
        for (ReplicaPart part : ReplicaPart.values()) {
            String directory = getDirectory(part, deleted);
            List<String> names = disk.list(directory);
            if (!names.isEmpty()) {
                names.forEach(name -> disk.delete(directory + "/" + name));
                disk.syncDirectory(directory);
            }
        }
    }

    private List<Integer> listGenerations() {
        return disk.list(root).stream()
                .filter(name -> name.startsWith(MARKER_PREFIX))
                .map(name -> Integer.parseInt(name.substring(MARKER_PREFIX.length())))
                .sorted()
                .toList();
    }

    private String getDirectory(ReplicaPart part, int partGeneration) {
        return new Generation(root, partGeneration).getDirectory(part);
    }
}
