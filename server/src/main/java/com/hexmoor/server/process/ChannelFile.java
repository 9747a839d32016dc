package com.hexmoor.server.process;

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

    private final Path path;
    private final FileChannel channel;
    private final Consumer<Throwable> onFatalError;
    private @Nullable ReadAhead readAhead;

    ChannelFile(Path path, FileChannel channel, Consumer<Throwable> onFatalError) {
        this.path = path;
        this.channel = channel;
        this.onFatalError = onFatalError;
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
        } catch (IOException e) {
            throw describeFailure("read", path, e);
        }
    }

    @Override
    public void prefetch(long fileOffset, int length) {
        ReadAhead opened = length > 0 ? openReadAhead() : null;
        if (opened != null) {
            opened.startRead(fileOffset, length);
        }
    }

    @Override
    public void write(long fileOffset, byte[] source, int offset, int length) {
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
            UncheckedIOException failure = describeFailure("fsync", path, e);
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
            closeReadAhead();
        }
    }

    private synchronized @Nullable ReadAhead openReadAhead() {
        if (readAhead == null && ReadAhead.IS_SUPPORTED && channel.isOpen()) {
            readAhead = new ReadAhead(path);
        }
        return readAhead;
    }

    private synchronized void closeReadAhead() {
        if (readAhead != null) {
            readAhead.close();
            readAhead = null;
        }
    }

    private static ByteBuffer wrapPart(byte[] bytes, int offset, int remaining) {
        return ByteBuffer.wrap(bytes, offset, Math.min(remaining, MAX_TRANSFER_BYTES));
    }
}
