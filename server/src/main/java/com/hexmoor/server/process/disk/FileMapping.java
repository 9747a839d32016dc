package com.hexmoor.server.process.disk;

import com.hexmoor.protocol.codec.Bytes;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import org.jspecify.annotations.Nullable;

/** Maps an immutable file once it has had many small reads. Thread-safe, but no read may overlap {@link #close}. */
final class FileMapping {
    /** Unmapping interrupts every thread of the process, which only a file with this many reads is worth. */
    static final int MIN_READ_COUNT = 4096;

    /** The JDK may do a shorter copy with single loads, which continue after a fault. */
    private static final int MIN_BULK_BYTES = 1024;

    /** A file that holds this value only causes a system call. */
    private static final long SENTINEL = 0x9E37_79B9_7F4A_7C15L;

    private final FileChannel channel;
    private @Nullable Arena arena;
    private volatile @Nullable MemorySegment segment;

    /** Threads may lose each other's increments. */
    private int readCount;

    FileMapping(FileChannel channel) {
        this.channel = channel;
    }

    /** Returns false if the caller must use a system call. */
    boolean tryRead(long fileOffset, byte[] target, int length) {
        MemorySegment mapped = segment;
        if (mapped == null) {
            if (++readCount >= MIN_READ_COUNT) {
                mapFile();
            }
            return false;
        }
        if (fileOffset + length > mapped.byteSize()) {
            return false;
        }
        try {
            return copyBytes(mapped, fileOffset, target, length);
        } catch (InternalError unreadablePage) {
            // The mapping is abandoned for a plain read, because the system call reports the I/O error, or succeeds if
            // it was transient.
            segment = MemorySegment.NULL;
            return false;
        }
    }

    synchronized void close() {
        segment = MemorySegment.NULL;
        if (arena != null) {
            arena.close();
            arena = null;
        }
    }

    /**
     * A fault in compiled code aborts the copy, and the JVM throws its InternalError at some time until the thread next
     * returns from a native method. So this calls one whenever the copy may have been aborted, which leaves the
     * sentinel at one end of target.
     */
    @SuppressWarnings("ThreadPriorityCheck") // The yield serves as that native method.
    private static boolean copyBytes(MemorySegment mapped, long fileOffset, byte[] target, int length) {
        boolean isBulkCopy = length >= MIN_BULK_BYTES;
        if (isBulkCopy) {
            Bytes.putLong(target, 0, SENTINEL);
            Bytes.putLong(target, length - Long.BYTES, SENTINEL);
        }
        MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, fileOffset, target, 0, length);
        boolean isAborted = isBulkCopy
                && (Bytes.getLong(target, 0) == SENTINEL || Bytes.getLong(target, length - Long.BYTES) == SENTINEL);
        if (isAborted || !isBulkCopy) {
            Thread.yield();
        }
        return !isAborted;
    }

    @SuppressWarnings("MustBeClosedChecker") // close() closes the arena.
    private synchronized void mapFile() {
        if (segment != null) {
            return;
        }
        arena = Arena.ofShared();
        try {
            MemorySegment mapped = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
            if (PageCacheHints.IS_SUPPORTED) {
                PageCacheHints.disableReadAhead(mapped);
            }
            segment = mapped;
        } catch (IOException cannotMap) {
            segment = MemorySegment.NULL;
        }
    }
}
