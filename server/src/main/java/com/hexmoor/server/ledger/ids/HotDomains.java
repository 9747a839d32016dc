package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Exempts the domains with the fewest unordered ids from evictions, so that another principal's ids do not make their checks
 * cold. Domains are identified by their tags.
 */
final class HotDomains {
    /** The tags of the domains that cold runs may hold. */
    final BitSet coldTags = new BitSet();

    /** Separate, because an extraction reads all hot runs, which must not delay a flush. */
    final StorageQueue queue;

    private final IdDirectory directory;
    private final IntervalVerifier verifier;
    private final int rangePageCount;
    /** The output of the extraction in progress. */
    private final List<IdFile> unfinishedFiles = new ArrayList<>();

    HotDomains(NodeRuntime runtime, IdDirectory directory, IntervalVerifier verifier, IdLimits limits) {
        this.verifier = verifier;
        this.directory = directory;
        queue = new StorageQueue(runtime, "id-evict");
        rangePageCount = limits.rangePageCount();
    }

    /** Returns the ids of the domains of intervals that have one of tags. After a crash, it may count some twice. */
    static long countIds(IdIntervals intervals, BitSet tags) {
        return intervals.asList().stream()
                .filter(part -> tags.get(IdKey.getTag(part.domain())))
                .mapToLong(IdInterval::idCount)
                .sum();
    }

    /** Returns the tags of the smallest domains that were never evicted, as far as their ids fit maxIdCount. */
    BitSet selectRetainedTags(IdIntervals intervals, long maxIdCount) {
        if (intervals.containsEveryId()) {
            return new BitSet();
        }
        Map<Integer, Long> idCounts = new TreeMap<>();
        intervals.asList().forEach(part -> idCounts.merge(IdKey.getTag(part.domain()), part.idCount(), Long::sum));
        idCounts.keySet().removeIf(coldTags::get);
        var tags = new BitSet();
        long totalCount = 0;
        for (var entry : idCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .toList()) {
            totalCount += entry.getValue();
            tags.set(entry.getKey(), totalCount <= maxIdCount);
        }
        return tags;
    }

    /** Must precede the eviction of runs that intervals cover. */
    void markCold(IdIntervals intervals, BitSet retainedTags) {
        intervals.asList().stream()
                .mapToInt(part -> IdKey.getTag(part.domain()))
                .filter(tag -> !retainedTags.get(tag))
                .forEach(coldTags::set);
        directory.queue.execute(() -> verifier.addEviction(intervals, retainedTags));
    }

    /** Writes the entries of runs that have one of tags as a live run, and passes it, or none, to onWritten. */
    void startExtraction(List<IdRun> runs, BitSet tags, Consumer<List<IdRun>> onWritten) {
        String namePrefix = directory.createNamePrefix();
        int fileId = directory.createFileId();
        List<IdRun> written = new ArrayList<>();
        runs.forEach(run -> run.file().retain());
        queue.execute(() -> written.addAll(writeRun(runs, tags, namePrefix, fileId)), () -> {
            unfinishedFiles.clear();
            written.forEach(run -> directory.addLiveFile(run.file()));
            onWritten.accept(written);
        });
        queue.releaseAfterTasks(() -> runs.forEach(run -> run.file().release()));
    }

    void close() {
        queue.close();
        queue.releaseAfterTasks(() -> unfinishedFiles.forEach(IdFile::release));
    }

    private List<IdRun> writeRun(List<IdRun> runs, BitSet tags, String namePrefix, int fileId) {
        long entryCount =
                runs.stream().mapToLong(run -> countEntries(run, tags)).sum();
        if (entryCount == 0) {
            return List.of();
        }
        IdLayout layout = IdRunList.createMergedLayout(runs, entryCount, true, fileId);
        var builder = new IdRunBuilder(
                layout,
                runs.stream()
                        .map(run -> run.selectTags(tags::get, rangePageCount))
                        .toList());
        var scratch = new IdRunBuilder.Scratch(new IdEntries(), new ByteWriter(), rangePageCount);
        IdFile file = directory.createFile(IdFileVerifier.getRunName(namePrefix, layout));
        unfinishedFiles.add(file);
        while (!builder.isComplete()) {
            builder.writeStep(file, scratch);
        }
        return List.of(new IdRun(file, layout));
    }

    private long countEntries(IdRun run, BitSet tags) {
        IdLayout layout = run.layout();
        IdSource source = run.selectTags(tags::get, rangePageCount);
        var entries = new IdEntries();
        long entryCount = 0;
        for (long page = 0; page < layout.homePageCount; page += rangePageCount) {
            entries.count = 0;
            source.readRange(layout.getStartKey(page), layout.getStartKey(page + rangePageCount), entries);
            entryCount += entries.count;
        }
        return entryCount;
    }
}
