package com.hexmoor.server.process.disk;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A file of a {@link DataDirectory}. An interrupt would close the channel, so the runtime never interrupts a thread. */
final class ChannelFile implements DiskFile {
    /** FileChannel copies through a direct buffer of the transfer's size, which each thread then retains. */
    private static final int MAX_TRANSFER_BYTES = 512 << 10;

    /** A disk spends more time on a request than on 128 KiB of data; see journal/disk-writes.md. */
    static final int WRITEBACK_CHUNK_BYTES = 512 << 10;

    // After this many hits in the page cache, only one read in an interval is a system call, and the others use the
    // mapping.
    private static final int TRUSTED_HIT_COUNT = 256;
    private static final int CHECKED_READ_INTERVAL = 64;

    /** A system call adds little to a longer read, which could wait for several faults in the mapping. */
    private static final int MAX_MAPPED_READ_BYTES = 1024;

    private final Path path;
    private final FileChannel channel;
    private final Consumer<Throwable> onFatalError;
    private final FileMapping mapping;
    private @Nullable PageCacheHints hints;
    /** Threads may lose each other's updates. */
    private long consecutiveHitCount;

    ChannelFile(Path path, FileChannel channel, Consumer<Throwable> onFatalError) {
        this.path = path;
        this.channel = channel;
        this.onFatalError = onFatalError;
        mapping = new FileMapping(channel);
    }

    static UncheckedIOException describeFailure(String verb, Path path, IOException cause) {
        return new UncheckedIOException("cannot " + verb + " " + path + ": " + cause, cause);
    }

    @Override
    public long getSize() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw describeFailure("read the size of", path, e);
        }
    }

    @Override
    public int read(long fileOffset, byte[] target, int offset, int length) {
        try {
            int total = 0;
            while (total < length) {
                int byteCount = channel.read(wrapPart(target, offset + total, length - total), fileOffset + total);
                if (byteCount < 0) {
                    break;
                }
                total += byteCount;
            }
            return total;
        } catch (ClosedChannelException e) {
            throw describeFailure("read", path, e);
        } catch (IOException e) {
            // Java does not expose errno. A read of an open regular file fails only if the storage cannot supply it.
            throw new CorruptDataException("cannot read " + path + " at offset=" + fileOffset + ": " + e);
        }
    }

    @Override
    public boolean tryReadCached(long fileOffset, byte[] target, int length) {
        long hitCount = consecutiveHitCount++;
        if (hitCount >= TRUSTED_HIT_COUNT
                && length <= MAX_MAPPED_READ_BYTES
                && hitCount % CHECKED_READ_INTERVAL != 0
                && mapping.tryRead(fileOffset, target, length)) {
            return true;
        }
        PageCacheHints opened = openHints();
        boolean isCached = opened != null && opened.tryReadCached(fileOffset, target, length);
        if (!isCached) {
            consecutiveHitCount = 0;
        }
        return isCached;
    }

    @Override
    public void prefetch(long fileOffset, int length) {
        PageCacheHints opened = length > 0 ? openHints() : null;
        if (opened != null) {
            opened.startRead(fileOffset, length);
        }
    }

    @Override
    public void evict(long fileOffset, long length) {
        PageCacheHints opened = length > 0 ? openHints() : null;
        if (opened != null) {
            opened.evictPages(fileOffset, length);
        }
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
        writeWithoutWriteback(fileOffset, source, offset, length);
        writeBackCompletedChunks(fileOffset, fileOffset + length);
    }

    @Override
    public void writeWithoutWriteback(long fileOffset, byte[] source, int offset, int length) {
        try {
            int total = 0;
            while (total < length) {
                total += channel.write(wrapPart(source, offset + total, length - total), fileOffset + total);
            }
        } catch (IOException e) {
            throw describeFailure("write", path, e);
        }
    }

    @Override
    public void truncate(long size) {
        try {
            channel.truncate(size);
        } catch (IOException e) {
            throw describeFailure("truncate", path, e);
        }
    }

    @Override
    public void sync() {
        try {
            // fdatasync covers the size, and skips the journal commit that a new modification time would need.
            channel.force(false);
        } catch (ClosedChannelException e) {
            throw describeFailure("fsync", path, e);
        } catch (IOException e) {
            var failure = new SyncFailure(path, e);
            onFatalError.accept(failure);
            throw failure;
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw describeFailure("close", path, e);
        } finally {
            closeHints();
            mapping.close();
        }
    }

    /**
     * Spreads a file's disk writes over the time between its fsyncs. Otherwise all replicas on a disk write a second of
     * history at once, and the log's fsync waits behind them; see journal/shared-disk.md.
     */
    private void writeBackCompletedChunks(long startOffset, long endOffset) {
        long fromOffset = startOffset - startOffset % WRITEBACK_CHUNK_BYTES;
        long toOffset = endOffset - endOffset % WRITEBACK_CHUNK_BYTES;
        PageCacheHints opened = fromOffset < toOffset ? openHints() : null;
        if (opened != null) {
            opened.startWriteback(fromOffset, toOffset - fromOffset);
        }
    }

    private synchronized @Nullable PageCacheHints openHints() {
        if (hints == null && PageCacheHints.IS_SUPPORTED && channel.isOpen()) {
            hints = new PageCacheHints(path);
        }
        return hints;
    }

    private synchronized void closeHints() {
        if (hints != null) {
            hints.close();
            hints = null;
        }
    }

    private static ByteBuffer wrapPart(byte[] bytes, int offset, int remaining) {
        return ByteBuffer.wrap(bytes, offset, Math.min(remaining, MAX_TRANSFER_BYTES));
    }
}
