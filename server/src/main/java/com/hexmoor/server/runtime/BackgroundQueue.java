package com.hexmoor.server.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs blocking or long tasks in order, off the node thread. An exception in a task stops the process. */
public interface BackgroundQueue {
    /** Runs task in the background, and then onCompleted on the node thread. Call it from the node thread. */
    void execute(Runnable task, Runnable onCompleted);

    /** Like {@link #execute}, passing the task's result to onCompleted. */
    default <T> void compute(Supplier<T> task, Consumer<T> onCompleted) {
        var result = new java.util.ArrayList<T>(1);
        execute(() -> result.add(task.get()), () -> onCompleted.accept(result.getFirst()));
    }
}
