package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.storage.history.HistoryScanner;
import com.hexmoor.server.storage.history.HistorySummaryFile;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Reads one page of a statement: full segments through their summaries, and the rest through filters. */
final class StatementReader {
    // A page ends early at these limits, so that its time is bounded however long the history is.
    private static final int MAX_BUILT_SUMMARIES = 8;
    private static final int MAX_READ_SUMMARIES = 16_384;

    private final HistoryScanner scanner;
    private final TailFilters tailFilters;
    private final int ledger;
    private final Query.Statement query;
    private final long readPosition;
    private final RecordDecoder decoder = new RecordDecoder();
    private final List<Reply.Entry> entries = new ArrayList<>();
    private long position;
    private boolean isOpened;
    private long balance;
    private boolean isPastTimeRange;
    private boolean hasMore;
    private int builtSummaryCount;

    /** Every operation through readPosition must be decided and written. */
    StatementReader(
            HistoryScanner scanner, TailFilters tailFilters, int ledger, Query.Statement query, long readPosition) {
        this.scanner = scanner;
        this.tailFilters = tailFilters;
        this.ledger = ledger;
        this.query = query;
        this.readPosition = readPosition;
        position = query.cursor().position();
        isOpened = query.cursor().isOpened();
        balance = query.cursor().balance();
    }

    Reply readPage() {
        long segmentBytes = scanner.getSegmentBytes();
        long startLocation = scanner.findLocationBeforePosition(position + 1);
        long timeRangeLocation = scanner.findLocationBeforeTime(query.fromTimeMillis());
        long summarizedCount = Math.min(
                scanner.getFullSegmentCount(), scanner.findLocationBeforePosition(readPosition) / segmentBytes);
        long firstSegment = startLocation / segmentBytes;
        for (long segment = firstSegment; segment < summarizedCount && !isFinished(); segment++) {
            readSegment(segment, startLocation, (segment + 1) * segmentBytes <= timeRangeLocation);
            hasMore |= !isFinished()
                    && position > query.cursor().position()
                    && (builtSummaryCount >= MAX_BUILT_SUMMARIES || segment - firstSegment >= MAX_READ_SUMMARIES);
        }
        if (firstSegment >= summarizedCount) {
            scanner.seekRecord(startLocation);
        } else if (!isFinished()) {
            scanner.seekSegment(summarizedCount);
        }
        tailFilters.removeFiltersBefore(summarizedCount * segmentBytes);
        boolean hasRecords = true;
        while (hasRecords) {
            hasRecords = readTailChunk();
        }
        if (!isOpened && !hasMore) {
            return new Reply.Failure(ErrorCode.NOT_FOUND, "account=" + query.account() + " does not exist");
        }
        var cursor = new StatementCursor(position, isOpened, balance);
        return new Reply.Statement(readPosition, entries, hasMore ? cursor.formatText(ledger, query.account()) : "");
    }

    /** Past the time range, reading continues only to learn whether the account exists. */
    private boolean isFinished() {
        return hasMore || (isPastTimeRange && isOpened);
    }

    private void readSegment(long segment, long startLocation, boolean precedesTimeRange) {
        SegmentSummary.Postings postings = loadPostings(segment);
        ByteReader offsetDeltas = postings.offsetDeltas();
        if (precedesTimeRange && position < postings.bounds().firstPosition()) {
            balance += postings.netAmount();
            isOpened |= offsetDeltas.hasRemaining();
        } else {
            for (long location = segment * scanner.getSegmentBytes(); offsetDeltas.hasRemaining() && !isFinished(); ) {
                location += offsetDeltas.readVarint();
                scanner.seekRecord(location);
                if (location >= startLocation && scanner.next() && decoder.decodeIfApplied(scanner.record)) {
                    applyRecord(scanner.record);
                }
            }
        }
        if (!hasMore) {
            position = Math.max(position, postings.bounds().lastPosition());
            isPastTimeRange |= postings.bounds().lastTimeMillis() >= query.toTimeMillis();
        }
    }

    private SegmentSummary.Postings loadPostings(long segment) {
        try (HistorySummaryFile file = scanner.openSummary(segment)) {
            SegmentSummary.Postings postings = SegmentSummary.findPostings(file, query.account());
            if (postings == null) {
                builtSummaryCount++;
                SegmentSummary.build(scanner, ledger, segment, file);
                postings = SegmentSummary.findPostings(file, query.account());
            }
            if (postings == null) {
                throw new CorruptDataException("the new summary of segment=" + segment + " fails its checksum");
            }
            return postings;
        }
    }

    /** Reads or skips the rest of the scanner's chunk, and returns whether to continue. */
    private boolean readTailChunk() {
        long startLocation = scanner.getNextLocation();
        TailFilters.Filter known = tailFilters.findFilter(startLocation);
        if (known != null && !known.mayContain(query.account())) {
            scanner.seekRecord(known.endLocation);
            return !isFinished();
        }
        int chunkBytes = TailFilters.getChunkBytes(scanner.getSegmentBytes());
        TailFilters.Filter built = known == null ? new TailFilters.Filter(startLocation, chunkBytes) : null;
        long endLocation = (startLocation / chunkBytes + 1) * chunkBytes;
        while (scanner.getNextLocation() < endLocation) {
            if (isFinished() || !scanner.next() || scanner.record.position > readPosition) {
                return false;
            }
            if (decoder.decodeIfApplied(scanner.record)) {
                applyRecord(scanner.record);
                if (built != null) {
                    built.addOperation(decoder.operation, ledger);
                }
            }
        }
        if (built != null) {
            tailFilters.addFilter(built, scanner.getNextLocation());
        }
        return true;
    }

    /** Applies the record that the decoder holds. */
    private void applyRecord(HistoryRecord record) {
        if (record.position <= position) {
            return;
        }
        Operation operation = decoder.operation;
        isPastTimeRange = record.timeMillis >= query.toTimeMillis();
        if (operation.type == Operation.OPEN_ACCOUNT && operation.account == query.account()) {
            isOpened = true;
            balance = operation.openingBalance;
        }
        boolean hasLeg = false;
        long amount = 0;
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legAccounts[leg] == query.account() && operation.legLedgers[leg] == ledger) {
                hasLeg = true;
                amount += operation.legAmounts[leg];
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
        entries.add(new Reply.Entry(
                record.position,
                record.timeMillis,
                transfer.idHigh,
                transfer.idLow,
                reference,
                amount,
                balance + amount));
    }
}
