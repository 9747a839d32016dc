package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.HistorySummaryFile;
import com.hexmoor.server.ledger.history.SegmentRange;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.messages.StatementCursor;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads one page of a statement: sealed segments through their summaries, and the rest through filters. */
final class StatementReader {
    // A page ends early at this cost, so that its time is bounded however long the history is. A local read costs 1.
    private static final int MAX_PAGE_COST = 16_384;
    private static final int ARCHIVE_READ_COST = MAX_PAGE_COST / 32;
    private static final int BUILD_COST = MAX_PAGE_COST / 4;

    private final HistoryScanner scanner;
    private final TailFilters tailFilters;
    private final SummarySpace summarySpace;
    private final int ledger;
    private final Query.Statement query;
    private final long decidedPosition;
    private final long readPosition;
    private final long replyPosition;
    private final RecordDecoder decoder = new RecordDecoder();
    private final List<Reply.Entry> entries = new ArrayList<>();
    private long position;
    private boolean isOpened;
    private boolean hasReadOpening;
    private long balance;
    private boolean isPastTimeRange;
    private boolean hasMore;
    private int pageCost;
    /** The size of the records after decidedPosition that were read. */
    private long scannedBytes;

    private long awaitedPosition;

    /** Every operation through decidedPosition must be decided, and every one through the position of query executed. */
    StatementReader(
            HistoryScanner scanner,
            TailFilters tailFilters,
            SummarySpace summarySpace,
            int ledger,
            Query.Statement query,
            long decidedPosition) {
        this.scanner = scanner;
        this.tailFilters = tailFilters;
        this.summarySpace = summarySpace;
        this.ledger = ledger;
        this.query = query;
        this.decidedPosition = query.clampPosition(decidedPosition);
        replyPosition = Math.max(decidedPosition, query.position());
        readPosition = query.clampPosition(replyPosition);
    }

    /**
     * The reply is a failure if {@link #getAwaitedPosition} is not 0.
     *
     * @param start the query's cursor, or a later one that precedes its time range
     * @param isOverdue ends the page early, once it has passed the query's cursor
     */
    Reply readPage(StatementCursor start, BooleanSupplier isOverdue) {
        position = start.position();
        isOpened = start.isOpened();
        balance = start.balance();
        long sealedPosition = Math.min(scanner.getSealedPosition(), decidedPosition);
        SegmentRange range = position < sealedPosition ? scanner.findSealedSegment(position + 1) : null;
        // During a replay after a restart, decidedPosition can be inside a sealed segment.
        while (range != null && range.lastPosition() <= decidedPosition) {
            readSegment(range, isOverdue);
            hasMore |= !isFinished() && mustEndPage(isOverdue);
            range = isFinished() || position >= sealedPosition ? null : scanner.readSegmentRange(range.number() + 1);
        }
        tailFilters.removeFiltersThrough(sealedPosition);
        for (long scannedPosition = position; !isFinished() && scannedPosition < readPosition; ) {
            scannedPosition = readTailSection(scannedPosition);
            if (!isFinished()
                    && scannedPosition < readPosition
                    && scannedBytes / scanner.getSegmentBytes() * BUILD_COST >= MAX_PAGE_COST) {
                position = scannedPosition;
                hasMore = true;
            }
        }
        if (awaitedPosition != 0) {
            return new Reply.Failure(
                    ErrorCode.TIMEOUT, "the operation at position=" + awaitedPosition + " is undecided");
        }
        if (query.endPosition() != 0 && !hasMore) {
            position = readPosition;
            hasMore = true;
        }
        if (!isOpened && !hasMore) {
            return new Reply.Failure(ErrorCode.NOT_FOUND, "account=" + query.account() + " does not exist");
        }
        var cursor = new StatementCursor(position, isOpened, balance);
        return new Reply.Statement(replyPosition, entries, hasMore ? cursor.formatText(ledger, query.account()) : "");
    }

    /** Like {@link #readPage}, but returns the state at its end, or null if the page has ended early. */
    @Nullable
    StatementCursor sumChanges(StatementCursor start) {
        readPage(start, () -> false);
        return hasMore || awaitedPosition != 0 ? null : new StatementCursor(position, isOpened, balance);
    }

    /** Returns whether the page has decoded the account's opening, which a summed segment does not show. */
    boolean hasReadOpening() {
        return hasReadOpening;
    }

    /** Returns the position of the undecided operation on which the page depends, or 0. */
    long getAwaitedPosition() {
        return awaitedPosition;
    }

    /** Past the time range, reading continues only to learn whether the account exists, or its balance at the query's endPosition. */
    private boolean isFinished() {
        return hasMore || awaitedPosition != 0 || (isPastTimeRange && isOpened && query.endPosition() == 0);
    }

    private boolean mustEndPage(BooleanSupplier isOverdue) {
        return pageCost >= MAX_PAGE_COST || isOverdue.getAsBoolean();
    }

    private void readSegment(SegmentRange range, BooleanSupplier isOverdue) {
        SegmentSummary.Postings postings = loadPostings(range);
        ByteReader blockDeltas = postings.blockDeltas();
        if (range.lastTimeMillis() < query.fromTimeMillis() && position <= range.afterPosition()) {
            balance += postings.netAmount();
            isOpened |= blockDeltas.hasRemaining();
        } else {
            for (int block = 0; blockDeltas.hasRemaining() && !isFinished(); ) {
                block += blockDeltas.readVarintAsInt();
                readBlock(range, block, isOverdue);
            }
        }
        if (!hasMore) {
            position = range.lastPosition();
            isPastTimeRange |= range.lastTimeMillis() >= query.toTimeMillis();
        }
    }

    private void readBlock(SegmentRange range, int block, BooleanSupplier isOverdue) {
        if (scanner.getBlockEndPosition(range, block) <= position) {
            return;
        }
        if (mustEndPage(isOverdue) && position > query.cursor().position()) {
            hasMore = true;
            return;
        }
        // A summary takes about four requests, and a block one.
        pageCost += range.lastPosition() <= scanner.getLocalPosition() ? ARCHIVE_READ_COST / 4 : 0;
        scanner.seekPosition(Math.max(position, scanner.getBlockEndPosition(range, block - 1)) + 1);
        do {
            if (decoder.decodeIfApplied(scanner.record)) {
                applyRecord(scanner.record);
            }
        } while (!isFinished() && !scanner.isAtBlockEnd() && scanner.next());
    }

    private SegmentSummary.Postings loadPostings(SegmentRange range) {
        pageCost += range.lastPosition() <= scanner.getLocalPosition() ? ARCHIVE_READ_COST : 1;
        SegmentSummary.Postings stored = SegmentSummary.readPostings(scanner, ledger, range, query.account());
        if (stored != null) {
            return stored;
        }
        pageCost += BUILD_COST;
        SegmentSummary.Postings built = summarySpace.hasSpace(scanner.getSegmentBytes()) ? storeSummary(range) : null;
        return built != null ? built : SegmentSummary.scanPostings(scanner, ledger, range, query.account());
    }

    /** Returns null if the summary could not be written. */
    private SegmentSummary.@Nullable Postings storeSummary(SegmentRange range) {
        try (HistorySummaryFile file = scanner.createSummary(ledger, range)) {
            summarySpace.recordCreation();
            SegmentSummary.build(scanner, ledger, range, file);
            SegmentSummary.Postings postings = SegmentSummary.findPostings(file, query.account());
            if (postings != null && file.isOnlyArchived()) {
                file.upload();
            }
            return postings;
        } catch (UncheckedIOException diskFailure) {
            // The failure is ignored here, because a failure to read the segment recurs in the scan.
            return null;
        }
    }

    /** Reads or skips the records of one filter after afterPosition, and returns the position that it has reached. */
    private long readTailSection(long afterPosition) {
        TailFilters.Filter next = tailFilters.findNextFilter(afterPosition);
        if (next != null && next.afterPosition <= afterPosition) {
            if (next.mayContain(query.account())) {
                readTailRecords(afterPosition, Math.min(next.lastPosition, readPosition), null);
            }
            return next.lastPosition;
        }
        var built = new TailFilters.Filter(afterPosition, scanner.getSegmentBytes());
        long throughPosition = next == null ? readPosition : Math.min(next.afterPosition, readPosition);
        long reachedPosition = readTailRecords(afterPosition, throughPosition, built);
        if (built.isFull()) {
            tailFilters.addFilter(built, reachedPosition);
        }
        return reachedPosition;
    }

    /** Returns the position of the record that has filled built, or else throughPosition. */
    private long readTailRecords(long afterPosition, long throughPosition, TailFilters.@Nullable Filter built) {
        HistoryRecord record = scanner.record;
        boolean hasRecord = scanner.seekPosition(afterPosition + 1);
        for (; hasRecord && record.position <= throughPosition && !isFinished(); hasRecord = scanner.next()) {
            boolean isUndecided = record.position > decidedPosition && record.outcome == Outcome.UNDECIDED;
            boolean isApplied = !isUndecided && decoder.decodeIfApplied(record);
            if (isApplied) {
                applyRecord(record);
            } else if (isUndecided && mayChangePage(decoder.decodeOperation(record), record.timeMillis)) {
                awaitedPosition = record.position;
            }
            scannedBytes += record.position > decidedPosition ? record.payloadLength : 0;
            if (built != null) {
                built.addRecord(record.payloadLength, isApplied || isUndecided ? decoder.operation : null, ledger);
                if (built.isFull()) {
                    return record.position;
                }
            }
        }
        return throughPosition;
    }

    private boolean mayChangePage(Operation operation, long timeMillis) {
        if (operation.opensAccount()) {
            return !isOpened && operation.account == query.account();
        }
        return timeMillis < query.toTimeMillis()
                && operation.changesBalances()
                && IntStream.range(0, operation.legCount).anyMatch(leg -> isOnAccount(operation, leg));
    }

    private boolean isOnAccount(Operation operation, int leg) {
        return operation.legAccounts[leg] == query.account() && operation.legLedgers[leg] == ledger;
    }

    /** Applies the record that the decoder holds. */
    private void applyRecord(HistoryRecord record) {
        if (record.position <= position) {
            return;
        }
        Operation operation = decoder.operation;
        isPastTimeRange = record.timeMillis >= query.toTimeMillis();
        if (operation.opensAccount() && operation.account == query.account()) {
            isOpened = true;
            hasReadOpening = true;
            balance = operation.openingBalance;
        }
        boolean hasLeg = false;
        long amount = 0;
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (isOnAccount(operation, leg) && operation.changesBalances()) {
                hasLeg = true;
                amount += operation.getBalanceChange(leg);
            }
        }
        if (hasLeg && record.timeMillis >= query.fromTimeMillis() && !isPastTimeRange) {
            if (entries.size() == query.limit()) {
                hasMore = true;
                return;
            }
            addEntry(record, operation, amount);
        }
        balance += amount;
        position = record.position;
    }

    private void addEntry(HistoryRecord record, Operation transfer, long amount) {
        Optional<String> reference = transfer.textLength == Operation.NO_REFERENCE
                ? Optional.empty()
                : Optional.of(new String(transfer.text, 0, transfer.textLength, StandardCharsets.UTF_8));
        long payer = transfer.findSolePayer(ledger);
        entries.add(new Reply.Entry(
                record.position,
                record.timeMillis,
                transfer.idHigh,
                transfer.idLow,
                reference,
                amount,
                balance + amount,
                payer == query.account() ? Effects.NO_ACCOUNT : payer));
    }
}
