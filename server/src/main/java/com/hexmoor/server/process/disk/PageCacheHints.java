package com.hexmoor.server.process.disk;

import static com.hexmoor.server.process.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Asks Linux to read, write back or evict parts of one file, without waiting. FileChannel has no such calls and
 * hides its descriptor, so this opens another. A failed call only leaves a later read or fsync slower, and that call
 * still reports an I/O error, so results are ignored.
 */
final class PageCacheHints {
    static final boolean IS_SUPPORTED = System.getProperty("os.name").equals("Linux");

    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;
    private static final int MADV_RANDOM = 1;
    private static final int SYNC_FILE_RANGE_WRITE = 2;

    /** Linked at first use, which nodes without files never reach. */
    private static final class LibC {
        static final MethodHandle OPEN = linkFunction(
                "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
        static final MethodHandle FADVISE = linkFunction(
                "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle SYNC_FILE_RANGE = linkFunction(
                "sync_file_range", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle MADVISE =
                linkFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
        static final MethodHandle CLOSE = linkFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    }

    /** Negative if the file could not be opened. */
    private final int descriptor;

    /** Threads may each create one. */
    private @Nullable CachedReads cachedReads;

    PageCacheHints(Path path) {
        try (Arena arena = Arena.ofConfined()) {
            descriptor = (int) LibC.OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call open for path=" + path, failure);
        }
    }

    /** Makes a fault in mapping read only its own page. */
    static void disableReadAhead(MemorySegment mapping) {
        try {
            int _ = (int) LibC.MADVISE.invokeExact(mapping, mapping.byteSize(), MADV_RANDOM);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call madvise", failure);
        }
    }

    boolean tryReadCached(long fileOffset, byte[] target, int length) {
        CachedReads reads = cachedReads;
        if (reads == null) {
            reads = new CachedReads(descriptor);
            cachedReads = reads;
        }
        return reads.tryRead(fileOffset, target, length);
    }

    void startRead(long fileOffset, long length) {
        adviseKernel(fileOffset, length, POSIX_FADV_WILLNEED);
    }

    void evictPages(long fileOffset, long length) {
        adviseKernel(fileOffset, length, POSIX_FADV_DONTNEED);
    }

    /** length must be positive, because 0 means the rest of the file. */
    private void adviseKernel(long fileOffset, long length, int advice) {
        try {
            int _ = (int) LibC.FADVISE.invokeExact(descriptor, fileOffset, length, advice);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call posix_fadvise for descriptor=" + descriptor, failure);
        }
    }

    /** Makes nothing durable. length must be positive, because 0 means the rest of the file. */
    void startWriteback(long fileOffset, long length) {
        try {
            int _ = (int) LibC.SYNC_FILE_RANGE.invokeExact(descriptor, fileOffset, length, SYNC_FILE_RANGE_WRITE);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call sync_file_range for descriptor=" + descriptor, failure);
        }
    }

    /** Must be called only once. */
    void close() {
        try {
            int _ = (int) LibC.CLOSE.invokeExact(descriptor);
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call close for descriptor=" + descriptor, failure);
        }
    }
}
