package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Schedules the steps of the runs that are being written. */
final class IdRunJobs {
    /** Paces a job so that it leaves most of a shared core to the node thread. */
    static final long STEP_INTERVAL_NANOS = 8_000_000;

    private static final long PAUSE_INTERVAL_NANOS = 100_000_000;
    /** One sync of a whole large run would delay the other syncs on its disk. */
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    private final class Job {
        final String name;
        final IdLayout layout;
        final IdRunBuilder builder;
        final boolean isMerge;
        final Consumer<IdRun> onWritten;

        @Nullable
        IdFile file;

        boolean isStepQueued;
        long nextStepNanos;
        long syncedBytes;

        Job(IdLayout layout, List<? extends IdSource> sources, boolean isMerge, Consumer<IdRun> onWritten) {
            name = IdFileVerifier.getRunName(directory.createNamePrefix(), layout);
            this.layout = layout;
            this.builder = new IdRunBuilder(layout, sources);
            this.isMerge = isMerge;
            this.onWritten = onWritten;
        }

        void writeStep() {
            if (file == null) {
                file = directory.createFile(name);
            }
            builder.writeStep(file, scratch);
        }

        void onStepCompleted() {
            isStepQueued = false;
            IdFile written = Objects.requireNonNull(file);
            if (builder.isComplete()) {
                jobs.remove(this);
                writtenBytes += layout.getByteCount();
                directory.addLiveFile(written);
                onWritten.accept(new IdRun(written, layout));
            } else if (layout.getByteCount() - syncedBytes >= SYNC_INTERVAL_BYTES) {
                syncedBytes = layout.getByteCount();
                directory.startSync(written);
            }
        }

        void abandon() {
            if (file != null) {
                file.release();
            }
        }
    }

    /** Only tasks of the directory's queue may use it. */
    final IdRunBuilder.Scratch scratch;

    private final IdDirectory directory;
    private final List<Job> jobs = new ArrayList<>();
    private long writtenBytes;

    IdRunJobs(IdDirectory directory, IdLimits limits) {
        this.directory = directory;
        scratch = new IdRunBuilder.Scratch(new IdEntries(), new ByteWriter(), limits.rangePageCount());
    }

    /** Writes part of a buffer, even into the disk reserve. The run's file is live when onWritten gets it. */
    void startFlush(IdLayout layout, IdSource source, Consumer<IdRun> onWritten) {
        jobs.add(new Job(layout, List.of(source), false, onWritten));
    }

    /** Like {@link #startFlush}, but pauses while the disk has no spare space. */
    void startMerge(IdLayout layout, List<? extends IdSource> sources, Consumer<IdRun> onWritten) {
        jobs.add(new Job(layout, sources, true, onWritten));
    }

    boolean isIdle() {
        return jobs.isEmpty();
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Queues the steps that are due, and returns the time at which the next one is. */
    long queueSteps(long nowNanos, boolean isFlushUrgent, boolean isMergeUrgent) {
        long deadlineNanos = Long.MAX_VALUE;
        for (int index = 0; index < jobs.size(); index++) {
            Job job = jobs.get(index);
            if (job.isStepQueued) {
                continue;
            }
            if (nowNanos < job.nextStepNanos && !(job.isMerge ? isMergeUrgent : isFlushUrgent)) {
                deadlineNanos = Math.min(deadlineNanos, job.nextStepNanos);
            } else if (job.isMerge && directory.getSpareBytes() < 0) {
                // The history or another replica's merge has taken the space since this merge started.
                job.nextStepNanos = nowNanos + PAUSE_INTERVAL_NANOS;
                deadlineNanos = Math.min(deadlineNanos, job.nextStepNanos);
            } else {
                job.isStepQueued = true;
                job.nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
                directory.queue.execute(job::writeStep, job::onStepCompleted);
            }
        }
        return deadlineNanos;
    }

    void close() {
        jobs.forEach(job -> directory.queue.releaseAfterTasks(job::abandon));
        jobs.clear();
    }
}
