package com.hexmoor.server.process.archive;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One upload, which is cancelled if it stalls: a socket's timeout covers only reads. Interrupting its virtual thread closes
 * the socket. That would also close a FileChannel which the replica shares, so other threads read the content.
 */
final class MonitoredUpload {
    /** An upload that is at least this fast on average is never cancelled. */
    private static final long EXPECTED_BYTES_PER_SECOND = 512 << 10;

    private final ArchiveContent content;
    private final Duration stallTimeout;
    private volatile long lastReadNanos = System.nanoTime();
    private volatile @Nullable RuntimeException readFailure;

    MonitoredUpload(ArchiveContent content, Duration stallTimeout) {
        this.content = content;
        this.stallTimeout = stallTimeout;
    }

    /** Returns the result of sendContent. If the content cannot be read, it throws that exception unchanged. */
    boolean runUpload(Predicate<ArchiveContent> sendContent) throws IOException {
        CompletableFuture<Boolean> result;
        boolean isCancelled;
        try (ExecutorService sender = Executors.newVirtualThreadPerTaskExecutor()) {
            result = CompletableFuture.supplyAsync(
                    () -> sendContent.test(new ArchiveContent(content.size(), this::openStream)), sender);
            sender.shutdown();
            isCancelled = !awaitCompletion(sender);
            sender.shutdownNow();
        }
        try {
            return result.join();
        } catch (CompletionException failure) {
            RuntimeException contentFailure = readFailure;
            if (contentFailure != null) {
                throw contentFailure;
            }
            if (failure.getCause() instanceof Error error) {
                throw error;
            }
            throw isCancelled
                    ? new IOException("the upload was interrupted, or sent nothing for " + stallTimeout, failure)
                    : new IOException(failure.getCause());
        }
    }

    /** Returns false if the upload stalls, or the caller is interrupted. */
    private boolean awaitCompletion(ExecutorService sender) {
        long timeoutNanos = stallTimeout
                .plusSeconds(content.size() / EXPECTED_BYTES_PER_SECOND)
                .toNanos();
        try {
            while (timeoutNanos > 0 && !sender.awaitTermination(timeoutNanos, TimeUnit.NANOSECONDS)) {
                timeoutNanos = lastReadNanos + stallTimeout.toNanos() - System.nanoTime();
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        return sender.isTerminated();
    }

    private InputStream openStream() {
        InputStream source = content.streams().get();
        return new BufferedInputStream(
                new FilterInputStream(source) {
                    @Override
                    public int read(byte[] target, int offset, int length) {
                        return CompletableFuture.supplyAsync(
                                        () -> readPiece(source, target, offset, length), Thread::startVirtualThread)
                                .join();
                    }
                },
                Math.clamp(content.size(), 1, Archive.MAX_PIECE_BYTES));
    }

    private int readPiece(InputStream source, byte[] target, int offset, int length) {
        try {
            int byteCount = source.read(target, offset, length);
            lastReadNanos = System.nanoTime();
            return byteCount;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        } catch (RuntimeException failure) {
            readFailure = failure;
            throw failure;
        }
    }
}
