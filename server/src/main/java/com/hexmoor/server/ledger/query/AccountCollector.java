package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * Receives unordered accounts, and keeps the lowest numbers of those in some ranges, as varints. Above its limit it lowers
 * the last number, and drops rows one buffer at a time, so that no call pauses the node thread.
 */
final class AccountCollector implements AccountVisitor {
    private static final int MIN_BUFFER_COUNT = 8;
    private static final int MAX_BUFFER_ROWS = 4096;
    private static final int SAMPLE_COUNT = 1024;

    final List<ScopeRange> ranges;

    private final long[] rangeStarts;
    private final long firstAccount;
    private final int maxRowCount;
    private final int maxBufferRows;
    private final ArrayDeque<byte[]> buffers = new ArrayDeque<>();
    private final ByteWriter buffer = new ByteWriter();
    private long lastAccount = Long.MAX_VALUE;
    private long selectedCount;
    private int rowCount;
    private int bufferRowCount;
    /** The number of leading buffers that may have rows after lastAccount. */
    private int unfilteredCount;

    /** Selects the accounts from firstAccount on in ranges, which ascend and do not overlap. */
    AccountCollector(List<ScopeRange> ranges, long firstAccount, int maxRowCount) {
        this.ranges = ranges;
        this.firstAccount = firstAccount;
        this.maxRowCount = Math.max(MIN_BUFFER_COUNT, maxRowCount);
        rangeStarts = ranges.stream().mapToLong(ScopeRange::firstAccount).toArray();
        maxBufferRows = Math.min(MAX_BUFFER_ROWS, this.maxRowCount / MIN_BUFFER_COUNT);
    }

    @Override
    public void visitAccount(AccountRecord account) {
        if (isSelected(account.number())) {
            selectedCount++;
            addRow(account);
            if (bufferRowCount == maxBufferRows) {
                finishBuffer();
                limitRows();
            }
        }
    }

    boolean isSelected(long number) {
        int found = Arrays.binarySearch(rangeStarts, number);
        int index = found >= 0 ? found : -found - 2;
        return number >= firstAccount
                && index >= 0
                && number <= ranges.get(index).lastAccount();
    }

    /** Must follow the last visit. Returns the number of rows, which are the selected accounts through the last number. */
    int finishRows() {
        finishBuffer();
        limitRows();
        while (unfilteredCount > 0) {
            filterBuffer();
        }
        return rowCount;
    }

    long getLastAccount() {
        return lastAccount;
    }

    /** Returns the number of selected accounts after the last number. */
    long getOmittedCount() {
        return selectedCount - rowCount;
    }

    void visitRows(AccountVisitor visitor) {
        buffers.forEach(bytes -> decodeRows(bytes, Integer.MAX_VALUE, visitor));
    }

    private void addRow(AccountRecord account) {
        if (account.number() <= lastAccount) {
            account.encode(buffer);
            bufferRowCount++;
        }
    }

    private void finishBuffer() {
        if (bufferRowCount > 0) {
            buffers.add(buffer.toByteArray());
            buffer.clear();
            rowCount += bufferRowCount;
            bufferRowCount = 0;
        }
    }

    private void limitRows() {
        while (rowCount > maxRowCount) {
            if (unfilteredCount == 0) {
                lastAccount = estimateUpperQuartile();
                unfilteredCount = buffers.size();
            }
            filterBuffer();
        }
    }

    private long estimateUpperQuartile() {
        var samples = new LongArrayList();
        int bufferSampleCount = Math.ceilDiv(SAMPLE_COUNT, buffers.size());
        buffers.forEach(bytes -> decodeRows(bytes, bufferSampleCount, account -> samples.addLong(account.number())));
        long[] numbers = samples.toLongArray();
        Arrays.sort(numbers);
        return numbers[(numbers.length - 1) * 3 / 4];
    }

    private void filterBuffer() {
        unfilteredCount--;
        rowCount -= decodeRows(buffers.remove(), Integer.MAX_VALUE, this::addRow);
        finishBuffer();
    }

    private static int decodeRows(byte[] bytes, int maxCount, AccountVisitor visitor) {
        int count = 0;
        for (var in = new ByteReader(bytes); count < maxCount && in.hasRemaining(); count++) {
            visitor.visitAccount(AccountRecord.decode(in));
        }
        return count;
    }
}
