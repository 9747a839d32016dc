package com.hexmoor.server.process.disk;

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
        // An I/O error raises an asynchronous InternalError, and leaves bytes that fail the caller's checksum.
        MemorySegment.copy(mapped, ValueLayout.JAVA_BYTE, fileOffset, target, 0, length);
        return true;
    }

    synchronized void close() {
        segment = MemorySegment.NULL;
        if (arena != null) {
            arena.close();
            arena = null;
        }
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
