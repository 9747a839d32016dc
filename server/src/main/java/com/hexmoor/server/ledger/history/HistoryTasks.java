package com.hexmoor.server.ledger.history;

import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a history's background tasks. No task starts and no callback runs after {@link #close()} or after a task has found
 * corruption: either can abort a task midway, which leaves the state that it shares with the next task inconsistent.
 */
final class HistoryTasks {
    private volatile boolean isClosed;
    private volatile @Nullable CorruptDataException corruption;

    /** Runs a task that uses no sealed segment, so that its data is always available. */
    <T> void compute(BackgroundQueue queue, Supplier<T> task, Consumer<T> onCompleted) {
        compute(queue, task, onCompleted, unavailable -> {
            throw new IllegalStateException("a history task has no handler for unavailable data", unavailable);
        });
    }

    <T> void compute(
            BackgroundQueue queue,
            Supplier<T> task,
            Consumer<T> onCompleted,
            Consumer<HistoryUnavailableException> onUnavailable) {
        Supplier<Runnable> guardedTask = () -> {
            if (!isUsable()) {
                return () -> {};
            }
            try {
                T result = task.get();
                return () -> onCompleted.accept(result);
            } catch (HistoryUnavailableException exception) {
                return () -> onUnavailable.accept(exception);
            } catch (ArchiveException failure) {
                return () -> onUnavailable.accept(new HistoryUnavailableException(failure));
            } catch (CorruptDataException exception) {
                corruption = exception;
            } catch (CancellationException closed) {
                // The history was closed, so the result is not needed.
            }
            return () -> {};
        };
        queue.compute(guardedTask, callback -> {
            if (isUsable()) {
                try {
                    callback.run();
                } catch (CorruptDataException exception) {
                    // The replica's next cycle throws it and rebuilds. Here it would stop the node.
                    corruption = exception;
                }
            }
        });
    }

    void throwIfCorrupt() {
        CorruptDataException found = corruption;
        if (found != null) {
            throw found;
        }
    }

    void close() {
        isClosed = true;
    }

    private boolean isUsable() {
        return !isClosed && corruption == null;
    }
}
