package com.hexmoor.server.simulation;

import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** Measures real heap use, for comparison with a budget's estimate. Its error is about a megabyte. */
public final class RetainedHeap {
    private static final AtomicReference<Object> HOLDER = new AtomicReference<>();

    private RetainedHeap() {}

    /** Returns the bytes that the result of createObject keeps reachable. */
    public static long measureBytes(Supplier<?> createObject) {
        HOLDER.set(createObject.get());
        long usedBytes = measureUsedBytes();
        HOLDER.set(null);
        return usedBytes - measureUsedBytes();
    }

    public static long measureUsedBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
