package com.hexmoor.cli.verify;

import com.hexmoor.protocol.frame.RecordPage;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Decodes pages in order on a thread of its own, and passes each record to a consumer. */
final class RecordPipeline implements AutoCloseable {
    private static final int MAX_PENDING_PAGES = 4;

    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final ArrayDeque<CompletableFuture<Void>> pendingPages = new ArrayDeque<>();
    private final Consumer<LogRecord> onRecord;

    RecordPipeline(Consumer<LogRecord> onRecord) {
        this.onRecord = onRecord;
    }

    /** Blocks while the consumer is behind, and rethrows its failure. */
    void addPage(RecordPage page) {
        pendingPages.add(CompletableFuture.runAsync(() -> consumePage(page), thread));
        awaitPages(MAX_PENDING_PAGES);
    }

    void awaitAllPages() {
        awaitPages(0);
    }

    @Override
    public void close() {
        thread.close();
    }

    private void awaitPages(int maxPendingCount) {
        try {
            while (pendingPages.size() > maxPendingCount) {
                pendingPages.remove().join();
            }
        } catch (CompletionException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    private void consumePage(RecordPage page) {
        var record = new LogRecord();
        for (RecordPage.Cursor cursor = page.openCursor(); cursor.readNext(); ) {
            record.copyFrom(cursor);
            onRecord.accept(record);
        }
    }
}
