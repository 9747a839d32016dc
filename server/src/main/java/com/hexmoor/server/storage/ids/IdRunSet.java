package com.hexmoor.server.storage.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.storage.DiskReserve;
import com.hexmoor.server.storage.StorageQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The id index's files: the live runs, the jobs that write and merge them, and the manifests that retain them. */
final class IdRunSet {
    private static final int MANIFEST_VERSION = 1;
    /** Paces a job so that it leaves most of a shared core to the node thread. */
    private static final long STEP_INTERVAL_NANOS = 8_000_000;

    private static final long PAUSE_INTERVAL_NANOS = 100_000_000;
    private static final int UNPACED_RUN_COUNT = 24;
    private static final int BACKLOG_RUN_COUNT = 48;

    private static final class Job {
        final IdRunBuilder builder;
        final boolean isMerge;
        final Consumer<IdRun> onDurable;
        boolean isStepQueued;
        long nextStepNanos;

        Job(IdRunBuilder builder, boolean isMerge, Consumer<IdRun> onDurable) {
            this.builder = builder;
            this.isMerge = isMerge;
            this.onDurable = onDurable;
        }
    }

    private final Disk disk;
    private final StorageQueue queue;
    private final String directory;
    private final long maxBlockCount;
    private final long diskReserveBytes;
    private final IdRunBuilder.Scratch scratch;
    /** Oldest first. */
    private final List<IdRun> runs = new ArrayList<>();

    private final List<Job> jobs = new ArrayList<>();
    private final Set<Long> mergingNumbers = new HashSet<>();
    /** Merged runs whose files may still be needed. */
    private final List<Long> obsoleteNumbers = new ArrayList<>();
    /** The runs of every manifest that a restart could find. */
    private final Set<Long> retainedNumbers = new HashSet<>();

    private List<Long> lastManifestNumbers = List.of();
    private long lastNumber;
    private long entryCount;
    private long writtenBytes;

    /** Only tasks of queue may use backgroundEntries. */
    IdRunSet(
            NodeRuntime runtime,
            StorageQueue queue,
            String directory,
            long maxBlockCount,
            IdEntries backgroundEntries) {
        this.scratch = new IdRunBuilder.Scratch(backgroundEntries, new ByteWriter());
        this.disk = runtime.getDisk();
        this.diskReserveBytes = DiskReserve.getBytes(runtime);
        this.queue = queue;
        this.directory = directory;
        this.maxBlockCount = maxBlockCount;
    }

    void openManifest(byte[] manifest) {
        var reader = new ByteReader(manifest);
        long version = reader.readVarint();
        if (version != MANIFEST_VERSION) {
            throw new IllegalStateException(
                    "id manifest has format version=%d, expected=%d".formatted(version, MANIFEST_VERSION));
        }
        lastNumber = reader.readVarint();
        while (reader.hasRemaining()) {
            addRun(IdRun.open(disk, directory, reader));
        }
        retainRuns();
    }

    void deleteUnknownFiles() {
        List<String> livePaths = runs.stream().map(IdRun::getPath).toList();
        for (String name : disk.list(directory)) {
            if (!livePaths.contains(directory + "/" + name)) {
                disk.delete(directory + "/" + name);
            }
        }
    }

    /** Describes the live runs, and keeps their files until a later manifest is confirmed. */
    byte[] createManifest() {
        retainRuns();
        var manifest = new ByteWriter().writeVarint(MANIFEST_VERSION).writeVarint(lastNumber);
        runs.forEach(run -> run.writeManifestEntry(manifest));
        return manifest.toByteArray();
    }

    void confirmManifest() {
        retainedNumbers.clear();
        retainedNumbers.addAll(lastManifestNumbers);
        deleteObsoleteFiles();
    }

    /** Returns the live runs, oldest first. The caller must not modify the list. */
    List<IdRun> getRuns() {
        return runs;
    }

    long getEntryCount() {
        return entryCount;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    boolean isBacklogged() {
        return runs.size() > BACKLOG_RUN_COUNT && !mergingNumbers.isEmpty();
    }

    /** Writes buffer, which must be neither empty nor modified, as the newest run, and then runs onDurable. */
    void startFlush(IdBuffer buffer, Runnable onDurable) {
        startJob(List.of(buffer), false, run -> {
            addRun(run);
            onDurable.run();
        });
    }

    /**
     * Merges the longest suffix of the runs whose total size is at least ratio times its largest run, so an entry is
     * rewritten once for each such factor of growth. A run counts as at least minEntryCount. The suffix is limited to
     * the spare disk space, because the inputs stay until a later checkpoint.
     */
    void startMergeIfDue(int ratio, long minEntryCount) {
        int firstIndex = -1;
        long total = 0;
        long largest = 0;
        long spareBytes = getSpareDiskBytes();
        for (int index = runs.size() - 1;
                index >= 0 && !mergingNumbers.contains(runs.get(index).getNumber());
                index--) {
            spareBytes -= runs.get(index).getBlockBytes();
            if (spareBytes < 0) {
                break;
            }
            long size = Math.max(minEntryCount, runs.get(index).getEntryCount());
            total += size;
            largest = Math.max(largest, size);
            // The tolerance lets ratio runs of nearly equal size qualify.
            firstIndex = 2 * total >= (2L * ratio - 1) * largest ? index : firstIndex;
        }
        if (firstIndex >= 0) {
            List<IdRun> inputs = List.copyOf(runs.subList(firstIndex, runs.size()));
            inputs.forEach(input -> mergingNumbers.add(input.getNumber()));
            startJob(inputs, true, run -> replaceRuns(inputs, run));
        }
    }

    /** Queues the steps that are due, and returns the time at which the next one is. */
    long queueSteps(long nowNanos, boolean isFlushUrgent) {
        long deadlineNanos = Long.MAX_VALUE;
        for (int index = 0; index < jobs.size(); index++) {
            Job job = jobs.get(index);
            if (job.isStepQueued) {
                continue;
            }
            if (nowNanos < job.nextStepNanos && !(job.isMerge ? runs.size() > UNPACED_RUN_COUNT : isFlushUrgent)) {
                deadlineNanos = Math.min(deadlineNanos, job.nextStepNanos);
            } else if (job.isMerge && getSpareDiskBytes() < 0) {
                // The history or another replica's merge has taken the space since this merge started.
                job.nextStepNanos = nowNanos + PAUSE_INTERVAL_NANOS;
                deadlineNanos = Math.min(deadlineNanos, job.nextStepNanos);
            } else {
                job.isStepQueued = true;
                job.nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
                queue.execute(() -> job.builder.writeStep(scratch), () -> onStepCompleted(job));
            }
        }
        return deadlineNanos;
    }

    void close() {
        runs.forEach(run -> queue.releaseAfterTasks(run::close));
        jobs.forEach(job -> queue.releaseAfterTasks(job.builder::close));
        runs.clear();
        jobs.clear();
    }

    private long getSpareDiskBytes() {
        return disk.getFreeBytes() - diskReserveBytes;
    }

    private void addRun(IdRun run) {
        runs.add(run);
        entryCount += run.getEntryCount();
    }

    private void retainRuns() {
        lastManifestNumbers = runs.stream().map(IdRun::getNumber).toList();
        retainedNumbers.addAll(lastManifestNumbers);
    }

    private void startJob(List<? extends IdSource> sources, boolean isMerge, Consumer<IdRun> onDurable) {
        var builder = new IdRunBuilder(disk, queue, directory, ++lastNumber, sources, maxBlockCount);
        jobs.add(new Job(builder, isMerge, onDurable));
    }

    private void onStepCompleted(Job job) {
        job.isStepQueued = false;
        IdRun run = job.builder.getRun();
        if (run != null) {
            jobs.remove(job);
            writtenBytes += run.getBlockBytes();
            job.onDurable.accept(run);
        }
    }

    private void replaceRuns(List<IdRun> inputs, IdRun merged) {
        int firstIndex = Collections.indexOfSubList(runs, inputs);
        runs.subList(firstIndex, firstIndex + inputs.size()).clear();
        runs.add(firstIndex, merged);
        for (IdRun input : inputs) {
            mergingNumbers.remove(input.getNumber());
            obsoleteNumbers.add(input.getNumber());
            queue.releaseAfterTasks(input::close);
        }
        deleteObsoleteFiles();
    }

    private void deleteObsoleteFiles() {
        for (long number : obsoleteNumbers) {
            if (!retainedNumbers.contains(number)) {
                queue.execute(() -> queue.changeDirectory(() -> disk.delete(IdRun.getPath(directory, number))));
            }
        }
        obsoleteNumbers.retainAll(retainedNumbers);
    }
}
