package com.hexmoor.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Faults in the heap ahead of its use, on a thread of its own. A virtual machine can take 4 ms for each
 * untouched megabyte: in a collection that is a long pause, and with AlwaysPreTouch a start of over a minute. See
 * journal/jvm-settings.md.
 */
public final class HeapPrefaulter {
    /** The launcher sets this system property on Linux, for a node that reserves its initial heap, which is one mapping. */
    public static final String PROPERTY = "hexmoor.prefaultHeap";

    /** The launcher sets this system property instead, in bytes, for a ZGC heap that starts small and never shrinks. */
    public static final String GROWTH_PROPERTY = "hexmoor.heapGrowthBytes";

    /** With its header, such an array fills 8 MiB, which ZGC allocates by itself and never copies. */
    private static final int GROWTH_STEP_BYTES = (8 << 20) - 64;

    /** Leaves the cores to the node's start, and still grows the heap faster than a node fills it. */
    private static final long GROWTH_PAUSE_NANOS = 60_000_000;

    private static final Pattern ANONYMOUS_OR_ZGC_MAPPING =
            Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) (?:rw-p 0+ 00:00 0\\s*|(rw-s .* /memfd:java_heap.*))");
    private static final int MADV_POPULATE_WRITE = 23;

    /** The young generation, which starts the mapping, and then room for what a collection promotes. */
    private static final long LEAD_BYTES = 512 << 20;

    /** The call holds the address space's lock, for which other threads' mmap calls wait. */
    private static final long STEP_BYTES = 2 << 20;

    private static final long POLL_NANOS = 200_000_000;

    private HeapPrefaulter() {}

    public static void startIfEnabled() throws IOException {
        long growthBytes = Long.getLong(GROWTH_PROPERTY, 0);
        if (growthBytes > 0) {
            Thread.ofPlatform().daemon().name("heap-prefault").start(() -> growHeap(growthBytes));
        }
        if (!Boolean.getBoolean(PROPERTY)) {
            return;
        }
        for (String line : Files.readAllLines(Path.of("/proc/self/maps"))) {
            Matcher mapping = ANONYMOUS_OR_ZGC_MAPPING.matcher(line);
            if (mapping.matches()) {
                long address = Long.parseUnsignedLong(mapping.group(1), 16);
                long length = Long.parseUnsignedLong(mapping.group(2), 16) - address;
                if (mapping.group(3) != null || length >= Runtime.getRuntime().totalMemory()) {
                    Thread.ofPlatform().daemon().name("heap-prefault").start(() -> prefaultPages(address, length));
                    return;
                }
            }
        }
    }

    /** ZGC commits its initial heap before the first class loads, which takes up to 3 s a gigabyte. This overlaps with the start. */
    private static void growHeap(long targetBytes) {
        // The references are soft, so that these arrays never cause an OutOfMemoryError.
        var arrays = new ArrayList<SoftReference<byte[]>>();
        while (Runtime.getRuntime().totalMemory() < targetBytes && arrays.size() < targetBytes / GROWTH_STEP_BYTES) {
            arrays.add(new SoftReference<>(new byte[GROWTH_STEP_BYTES]));
            LockSupport.parkNanos(GROWTH_PAUSE_NANOS);
        }
    }

    /** The advice changes no content. A kernel before 5.14 refuses it, and then faults pages in at their first use. */
    private static void prefaultPages(long address, long length) {
        MethodHandle madvise = NativeFunctions.linkFunction(
                "madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        Runtime jvm = Runtime.getRuntime();
        for (long offset = 0; offset < length; offset += STEP_BYTES) {
            while (offset > jvm.totalMemory() - jvm.freeMemory() + LEAD_BYTES) {
                LockSupport.parkNanos(POLL_NANOS);
            }
            try {
                if ((int) madvise.invokeExact(
                                address + offset, Math.min(STEP_BYTES, length - offset), MADV_POPULATE_WRITE)
                        != 0) {
                    return;
                }
            } catch (Throwable failure) {
                throw new IllegalStateException("cannot call madvise at offset=" + offset, failure);
            }
        }
    }
}
