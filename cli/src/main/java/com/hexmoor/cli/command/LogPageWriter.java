package com.hexmoor.cli.command;

import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.model.LogEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Prints pages of the published order as JSON Lines, in order. Encoding takes longer than reading, so several pages are encoded at once. */
final class LogPageWriter {
    /** A page of 100,000 transfers takes about 30 MB as JSON. */
    private static final int MAX_PENDING_PAGES = 4;

    private record EncodedPage(ByteArrayOutputStream bytes, long entryCount) {}

    private final OutputStream out;
    private final ArrayDeque<CompletableFuture<EncodedPage>> pendingPages = new ArrayDeque<>();
    private long writtenCount;

    LogPageWriter(OutputStream out) {
        this.out = out;
    }

    long getWrittenCount() {
        return writtenCount;
    }

    void addPage(Stream<LogEntry> entries) throws IOException {
        pendingPages.add(CompletableFuture.supplyAsync(() -> encodePage(entries)));
        writePages(MAX_PENDING_PAGES);
    }

    /** Writes every page that has been added. */
    void flush() throws IOException {
        writePages(0);
    }

    private void writePages(int maxPendingCount) throws IOException {
        while (pendingPages.size() > maxPendingCount) {
            // A page leaves the queue only once it is written, so that no later one follows a failure.
            EncodedPage page = awaitPage(pendingPages.element());
            page.bytes.writeTo(out);
            writtenCount += page.entryCount;
            pendingPages.remove();
        }
    }

    private static EncodedPage awaitPage(CompletableFuture<EncodedPage> page) {
        try {
            return page.join();
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof RuntimeException cause ? cause : failure;
        }
    }

    private static EncodedPage encodePage(Stream<LogEntry> entries) {
        var bytes = new ByteArrayOutputStream();
        long entryCount = 0;
        try (var json = new JsonOutput(bytes)) {
            for (var iterator = entries.iterator(); iterator.hasNext(); entryCount++) {
                json.writeLogEntry(iterator.next());
                json.writeNewline();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new EncodedPage(bytes, entryCount);
    }
}
