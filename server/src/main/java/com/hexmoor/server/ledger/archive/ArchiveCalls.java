package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs calls to the archive in the background. Neither its failures nor its damaged objects stop the replica. */
final class ArchiveCalls {
    final StorageQueue queue;

    private volatile @Nullable String lastFailure;

    ArchiveCalls(StorageQueue queue) {
        this.queue = queue;
    }

    /** Returns the message of the latest call if it failed, and otherwise null. */
    @Nullable
    String getLastFailure() {
        return lastFailure;
    }

    /** Passes task's result to onCompleted on the node thread, or nothing if it failed. */
    <T> void compute(Supplier<T> task, Consumer<Optional<T>> onCompleted) {
        var result = new ArrayList<T>(1);
        queue.execute(
                () -> {
                    try {
                        result.add(task.get());
                        lastFailure = null;
                    } catch (ArchiveException | CorruptDataException exception) {
                        lastFailure = exception.getMessage();
                    }
                },
                () -> onCompleted.accept(result.stream().findFirst()));
    }
}
