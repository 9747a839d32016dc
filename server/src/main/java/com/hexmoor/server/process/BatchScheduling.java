package com.hexmoor.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * Linux's SCHED_BATCH policy. Such a thread gets its fair share of the CPU, but does not preempt the thread that wakes it; see
 * journal/worker-threads.md.
 */
final class BatchScheduling {
    private static final int SCHED_BATCH = 3;
    private static final int CALLING_THREAD = 0;
    private static final @Nullable MethodHandle SET_SCHEDULER =
            System.getProperty("os.name").equals("Linux")
                    ? NativeFunctions.linkFunction(
                            "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS))
                    : null;

    private BatchScheduling() {}

    /** Leaves the thread's policy as it is if the system lacks or refuses this one. */
    static void applyToCurrentThread() {
        if (SET_SCHEDULER == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int _ = (int) SET_SCHEDULER.invokeExact(CALLING_THREAD, SCHED_BATCH, arena.allocate(JAVA_INT));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sched_setscheduler", failure);
        }
    }
}
