package com.hexmoor.client;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the published order with no gap or repeat, several pages ahead, and with no allocation per record. One thread
 * uses it, and never the client's I/O thread.
 */
public final class LogReader {
    private final PageSizer sizer;
    private final HexmoorClient client;
    private final long lastPosition;
    private final Deque<PageRequest> pages = new ArrayDeque<>();
    private final Operation scratch = new Operation();

    private RecordPage.Cursor cursor = new RecordPage.Builder().buildPage().openCursor();
    private List<String> principals = List.of();
    /** The first position of the page after the current one. */
    private long nextPagePosition;

    private long knownEndPosition;

    private record PageRequest(long firstPosition, int limit, CompletableFuture<Reply.Records> reply) {}

    LogReader(HexmoorClient client, long firstPosition, long lastPosition, long timeoutNanos) {
        sizer = new PageSizer(timeoutNanos);
        this.client = client;
        this.lastPosition = lastPosition;
        nextPagePosition = Math.max(1, firstPosition);
    }

    /**
     * Moves to the next record, blocking for its page. It returns false after the last position, or at the current end
     * of the log. After false or an exception, a later call continues at the same position.
     *
     * @throws HexmoorException if a page cannot be read before the client's timeout, or the thread is interrupted
     */
    public boolean readNext() {
        if (cursor.readNext()) {
            return true;
        }
        RecordPage page = readPage();
        if (page != null) {
            cursor = page.openCursor();
        }
        return cursor.readNext();
    }

    /**
     * An alternative to {@link #readNext} that returns a whole immutable page, which any thread may decode, or null where
     * that would return false.
     */
    public @Nullable RecordPage readPage() {
        return nextPagePosition <= lastPosition ? loadPage() : null;
    }

    /** Like {@link #readPage}, with the records as values. The thread that consumes the stream decodes them. */
    public @Nullable Stream<LogEntry> readEntries() {
        RecordPage page = readPage();
        if (page == null) {
            return null;
        }
        RecordPage.Cursor records = page.openCursor();
        List<String> pagePrincipals = principals;
        var ledgers = client.getLedgers();
        var operation = new Operation();
        return Stream.iterate(records, RecordPage.Cursor::readNext, same -> same)
                .map(record -> ReplyMapper.createLogEntry(record, pagePrincipals, ledgers, operation));
    }

    /** Returns the current record, which is valid until the next {@link #readNext}. */
    public RecordPage.Cursor getRecord() {
        return cursor;
    }

    public String getPrincipalName() {
        return principals.get(cursor.getPrincipal());
    }

    /** Returns the current record as a value. */
    public LogEntry createEntry() {
        return ReplyMapper.createLogEntry(cursor, principals, client.getLedgers(), scratch);
    }

    private @Nullable RecordPage loadPage() {
        if (pages.isEmpty() || pages.getFirst().firstPosition() != nextPagePosition) {
            // The previous page was short or failed, so the rest of its range is read first.
            long endPosition = pages.isEmpty() ? lastPosition : pages.getFirst().firstPosition() - 1;
            pages.addFirst(requestPage(nextPagePosition, endPosition));
        }
        while (pages.size() < PageSizer.MAX_PAGES_IN_FLIGHT) {
            long firstPosition =
                    pages.getLast().firstPosition() + pages.getLast().limit();
            if (firstPosition > Math.min(lastPosition, knownEndPosition)) {
                break;
            }
            pages.addLast(requestPage(firstPosition, lastPosition));
        }
        Reply.Records records = takeFirstPage();
        knownEndPosition = Math.max(knownEndPosition, records.position());
        nextPagePosition += records.page().getRecordCount();
        principals = records.principals();
        return records.page().getRecordCount() > 0 ? records.page() : null;
    }

    private Reply.Records takeFirstPage() {
        try {
            pages.getFirst().reply().get();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new HexmoorException(
                    ResultCode.TIMEOUT, "interrupted while waiting for position=" + nextPagePosition);
        } catch (ExecutionException e) {
            // Thrown below, once the failed page is removed.
        }
        return HexmoorClient.await(pages.removeFirst().reply());
    }

    private PageRequest requestPage(long firstPosition, long endPosition) {
        int limit = (int) Math.min(sizer.getLimit(), endPosition - firstPosition + 1);
        long startNanos = System.nanoTime();
        return new PageRequest(
                firstPosition,
                limit,
                client.sendRequest(new Request.ReadLog(firstPosition, limit), Reply.Records.class)
                        .whenComplete((records, error) -> sizer.recordPage(
                                limit,
                                error == null ? records.page().getRecordCount() : 0,
                                System.nanoTime() - startNanos)));
    }
}
