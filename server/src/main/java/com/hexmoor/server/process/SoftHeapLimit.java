package com.hexmoor.server.process;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;

/**
 * Raises the JVM's SoftMaxHeapSize with a node's caches. ZGC collects continuously once the live objects approach that size, which took a
 * third of the CPU of a gateway with thousands of readers of events; see journal/events.md. One thread calls an instance.
 */
public final class SoftHeapLimit {
    private static final String OPTION = "SoftMaxHeapSize";
    private static final long STEP_BYTES = 16 << 20;

    /** A byte of a cache that is constantly replaced needs this much heap, with the garbage of its readers. */
    private static final int HEAP_BYTES_PER_CACHE_BYTE = 6;

    /** Completes with the option's initial value. The updates run in order, and off the caller's thread, because the first loads many classes. */
    private CompletableFuture<Long> lastUpdate = CompletableFuture.completedFuture(0L);

    private long stepCount;

    public void setCacheBytes(long cacheBytes) {
        if (cacheBytes / STEP_BYTES != stepCount) {
            stepCount = cacheBytes / STEP_BYTES;
            lastUpdate = lastUpdate.thenApplyAsync(initialBytes -> updateOption(initialBytes, cacheBytes));
        }
    }

    /** A quarter of the heap stays free for the allocations during a collection. */
    static long computeLimitBytes(long initialBytes, long maxHeapBytes, long cacheBytes) {
        long extraBytes = HEAP_BYTES_PER_CACHE_BYTE * (cacheBytes / STEP_BYTES * STEP_BYTES);
        return Math.max(initialBytes, Math.min(initialBytes + extraBytes, maxHeapBytes / 4 * 3));
    }

    /** knownInitialBytes is 0 before the first update. Returns the option's initial value. */
    private static long updateOption(long knownInitialBytes, long cacheBytes) {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        long initialBytes = knownInitialBytes > 0
                ? knownInitialBytes
                : Long.parseLong(jvm.getVMOption(OPTION).getValue());
        jvm.setVMOption(
                OPTION,
                Long.toString(
                        computeLimitBytes(initialBytes, Runtime.getRuntime().maxMemory(), cacheBytes)));
        return initialBytes;
    }
}
