package com.hexmoor.server.files;

import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A background queue for a store that may be closed, and its directory reused, while tasks are outstanding. After
 * {@link #close} or a task's {@link CorruptDataException}, later tasks and completions are dropped.
 */
public final class StorageQueue {
    private final NodeRuntime runtime;
    private final String name;
    private final AtomicReference<@Nullable CorruptDataException> corruption = new AtomicReference<>();
    private @Nullable BackgroundQueue queue;
    private volatile boolean isClosed;

    public StorageQueue(NodeRuntime runtime, String name) {
        this.runtime = runtime;
        this.name = name;
    }

    /** Runs the tasks on sharedQueue, in turn with those of its other users. */
    public StorageQueue(NodeRuntime runtime, BackgroundQueue sharedQueue) {
        this(runtime, "");
        queue = sharedQueue;
    }

    public void execute(Runnable task) {
        execute(task, () -> {});
    }

    public void execute(Runnable task, Runnable onCompleted) {
        if (queue == null) {
            queue = runtime.createBackgroundQueue(name);
        }
        queue.execute(() -> runTask(task), () -> {
            if (isRunning()) {
                onCompleted.run();
            }
        });
    }

    /** Runs a task's file creation, rename or deletion, unless the directory may already have a new owner. */
    public synchronized void changeDirectory(Runnable change) {
        if (!isClosed) {
            change.run();
        }
    }

    /** Creates an empty file from a task; returns null after {@link #close}. */
    public synchronized @Nullable DiskFile createFile(String path) {
        if (isClosed) {
            return null;
        }
        runtime.getDisk().delete(path);
        return runtime.getDisk().open(path);
    }

    /** Runs release after the tasks queued so far, even if the store is closed by then. */
    public void releaseAfterTasks(Runnable release) {
        if (queue == null) {
            release.run();
        } else {
            queue.execute(release, () -> {});
        }
    }

    public void throwIfCorrupt() {
        CorruptDataException exception = corruption.get();
        if (exception != null) {
            throw exception;
        }
    }

    public synchronized void close() {
        isClosed = true;
    }

    private boolean isRunning() {
        return !isClosed && corruption.get() == null;
    }

    private void runTask(Runnable task) {
        try {
            if (isRunning()) {
                task.run();
            }
        } catch (CorruptDataException exception) {
            corruption.set(exception);
        }
    }
}
