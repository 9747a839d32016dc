package com.hexmoor.server.process;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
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
