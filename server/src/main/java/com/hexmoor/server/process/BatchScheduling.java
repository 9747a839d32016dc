package com.hexmoor.server.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/**
 * Linux's SCHED_BATCH policy at a lower weight. Such a thread does not preempt the thread that wakes it
 * (journal/worker-threads.md), and several of them leave the node thread its part of a core (journal/node-restarts.md).
 */
public final class BatchScheduling {
    private static final int SCHED_BATCH = 3;
    private static final int SCHED_IDLE = 5;
    private static final int CALLING_THREAD = 0;
    /** About a fifth of the normal weight. The node thread stops when background work is far behind, so none starves. */
    private static final int NICE_INCREMENT = 7;

    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    /** Linked at the first use. */
    private static final class Functions {
        static final MethodHandle SET_SCHEDULER = NativeFunctions.linkFunction(
                "sched_setscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS));

        /** On Linux it changes only the calling thread. */
        static final MethodHandle NICE =
                NativeFunctions.linkFunction("nice", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    }

    private BatchScheduling() {}

    /** Leaves the thread's policy as it is if the system lacks or refuses this one. */
    public static void applyToCurrentThread() {
        applyPolicy(SCHED_BATCH);
    }

    /** Lets the calling thread run only on an idle core, so it must hold no lock that another thread needs. */
    static void applyIdlePolicy() {
        applyPolicy(SCHED_IDLE);
    }

    private static void applyPolicy(int policy) {
        if (!IS_LINUX) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int _ = (int) Functions.SET_SCHEDULER.invokeExact(CALLING_THREAD, policy, arena.allocate(JAVA_INT));
            int _ = (int) Functions.NICE.invokeExact(NICE_INCREMENT);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sched_setscheduler or nice", failure);
        }
    }
}
