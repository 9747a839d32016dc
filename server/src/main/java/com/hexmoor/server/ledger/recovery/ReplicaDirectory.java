package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.files.FileOwner;
import com.hexmoor.server.ledger.history.HistoryExtent;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Disk;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Names the directories of a replica. A rebuild starts a new generation and keeps the oldest and the longest earlier
 * history until the new one has caught up, so that a fault on every replica at once destroys nothing.
 */
public final class ReplicaDirectory {
    /** The generation that a migration writes. If it exists, the earlier ones have another format version, and are only deleted. */
    public static final int MIGRATED_GENERATION = 1_000_000;

    private static final String MARKER_PREFIX = "generation-";

    /** Marks a generation after its successor's marker is durable, so that a start detects the loss of that marker. */
    private static final String REPLACED_PREFIX = "replaced-";

    private static final Pattern HISTORY_NAME = Pattern.compile("history-([0-9]{1,9})");

    private final Disk disk;
    private final String root;
    private final boolean hasLostMarker;
    private int generation;

    /** The generations before this one are deleted, or will be. */
    private int firstKeptGeneration;

    private boolean hasEarlierGeneration;

    public ReplicaDirectory(Disk disk, String ledgerCode) {
        this.disk = disk;
        root = FileOwner.ofLedger(ledgerCode).root();
        OptionalInt lastMarked = listMarkers().max();
        boolean hasCurrentMarker = lastMarked.isPresent() && !disk.exists(getReplacedPath(lastMarked.getAsInt()));
        // Without that marker, files may be a partial snapshot as well as the only copy. They become an earlier
        // generation.
        generation = hasCurrentMarker
                ? lastMarked.getAsInt()
                : IntStream.concat(listMarkers(), listHistories()).max().orElse(0);
        hasLostMarker = !hasCurrentMarker && generation > 0;
        firstKeptGeneration = generation >= MIGRATED_GENERATION ? MIGRATED_GENERATION : 0;
        if (!hasCurrentMarker) {
            startGeneration();
        } else {
            // The directory is synced again, because a crash may have preceded the marker's sync.
            disk.syncDirectory(root);
            hasEarlierGeneration = !listGenerationsBefore(generation).isEmpty();
            clearNextGeneration();
        }
    }

    /** Returns whether disk has any file of a generation of the ledger. */
    public static boolean hasFiles(Disk disk, String ledgerCode) {
        String root = FileOwner.ofLedger(ledgerCode).root();
        return disk.listDirectories(root).stream()
                .anyMatch(name -> !disk.list(root + "/" + name).isEmpty());
    }

    /** Returns whether the start found files without the current generation's marker, and so began a rebuild. */
    public boolean hasLostMarker() {
        return hasLostMarker;
    }

    public Generation getCurrentGeneration() {
        return new Generation(root, generation);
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
        deleteIfPresent(getReplacedPath(generation + 1));
        return getNextGeneration();
    }

    public Generation getNextGeneration() {
        return new Generation(root, generation + 1);
    }

    /** Records durably that the outcomes in the history of marked, after its checkpoint, must be verified before they are used. */
    public void markOutcomesUnverified(Generation marked) {
        disk.open(getUnverifiedPath(marked.number())).close();
        disk.syncDirectory(root);
    }

    public boolean hasUnverifiedOutcomes() {
        return disk.exists(getUnverifiedPath(generation));
    }

    public void markOutcomesVerified() {
        deleteIfPresent(getUnverifiedPath(generation));
    }

    /** Returns the earlier generation with the longest history, if that ends after position. */
    public Optional<Generation> findFallback(long position) {
        return findLongest(listKeptGenerations())
                .filter(number -> readExtent(number).endPosition() > position)
                .map(number -> new Generation(root, number));
    }

    /**
     * Switches to adopted, unless openReplica throws CorruptDataException on it. That is a copied snapshot in the next
     * generation, or the result of {@link #findFallback}.
     */
    public <T> T adoptGeneration(Generation adopted, Supplier<T> openReplica) {
        int previous = generation;
        generation = adopted.number();
        try {
            T replica = openReplica.get();
            deleteIfPresent(getReplacedPath(generation));
            for (int later = previous; later > generation; later--) {
                // The marker goes first, so that no start opens a generation that is partly deleted.
                deleteMarker(later);
                deleteFiles(later);
            }
            commitGeneration();
            return replica;
        } catch (CorruptDataException exception) {
            generation = previous;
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
        firstKeptGeneration = generation;
        return () -> listGenerationsBefore(keptGeneration).forEach(this::deleteGeneration);
    }

    private void commitGeneration() {
        List<Integer> earlier = listKeptGenerations();
        Arrays.stream(ReplicaPart.values())
                .map(this::getDirectory)
                .filter(directory -> !disk.list(directory).isEmpty())
                .forEach(disk::syncDirectory);
        writeMarker();
        hasEarlierGeneration = !earlier.isEmpty();
        if (hasEarlierGeneration) {
            earlier.forEach(number -> disk.open(getReplacedPath(number)).close());
            disk.syncDirectory(root);
        }
        if (earlier.size() > 1) {
            int longest = findLongest(earlier).orElseThrow();
            earlier.stream().skip(1).filter(number -> number != longest).forEach(this::deleteGeneration);
        }
    }

    private Optional<Integer> findLongest(List<Integer> numbers) {
        return numbers.stream().max(Comparator.comparing(this::readExtent, HistoryExtent.ORDER));
    }

    private HistoryExtent readExtent(int number) {
        return HistoryExtent.readExtent(disk, getDirectory(ReplicaPart.HISTORY, number));
    }

    private void writeMarker() {
        disk.open(root + "/" + MARKER_PREFIX + generation).close();
        disk.syncDirectory(root);
    }

    private void deleteGeneration(int deleted) {
        deleteFiles(deleted);
        deleteMarker(deleted);
    }

    private void deleteMarker(int deleted) {
        disk.delete(root + "/" + MARKER_PREFIX + deleted);
        disk.syncDirectory(root);
        deleteIfPresent(getReplacedPath(deleted));
    }

    private String getReplacedPath(int replacedGeneration) {
        return root + "/" + REPLACED_PREFIX + replacedGeneration;
    }

    private void deleteIfPresent(String path) {
        if (disk.exists(path)) {
            disk.delete(path);
            disk.syncDirectory(root);
        }
    }

    private String getUnverifiedPath(int markedGeneration) {
        return root + "/unverified-" + markedGeneration;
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
        deleteIfPresent(getUnverifiedPath(deleted));
    }

    private List<Integer> listKeptGenerations() {
        return listGenerationsBefore(generation).stream()
                .filter(number -> number >= firstKeptGeneration)
                .toList();
    }

    /** Includes those that have lost their markers. */
    private List<Integer> listGenerationsBefore(int limit) {
        return IntStream.concat(listMarkers(), listHistories())
                .filter(number -> number < limit)
                .distinct()
                .sorted()
                .boxed()
                .toList();
    }

    private IntStream listMarkers() {
        return listSuffixes(MARKER_PREFIX);
    }

    private IntStream listSuffixes(String prefix) {
        return disk.list(root).stream()
                .filter(name -> name.startsWith(prefix))
                .mapToInt(name -> Integer.parseInt(name.substring(prefix.length())));
    }

    private IntStream listHistories() {
        return disk.listDirectories(root).stream()
                .map(HISTORY_NAME::matcher)
                .filter(name ->
                        name.matches() && !disk.list(root + "/" + name.group()).isEmpty())
                .mapToInt(name -> Integer.parseInt(name.group(1)));
    }

    private String getDirectory(ReplicaPart part, int partGeneration) {
        return new Generation(root, partGeneration).getDirectory(part);
    }
}
