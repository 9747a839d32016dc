package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.storage.AccountVisitor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.UnaryOperator;

/**
 * An immutable copy of a ledger's accounts, as varint-encoded sorted runs that each page merges. This takes about ten
 * bytes an account and no large array.
 */
final class AccountSnapshot {
    private static final int ROWS_PER_RUN = 1 << 16;
    private static final int ROWS_PER_SAMPLE = 64;

    /** Sorted rows, with the number and offset of every ROWS_PER_SAMPLE-th. */
    private record Run(byte[] bytes, long[] sampleNumbers, int[] sampleOffsets) {}

    private final long position;
    private final List<Run> runs = new ArrayList<>();

    /** Receives unordered accounts on the node thread. */
    static final class Collector implements AccountVisitor {
        private final ArrayDeque<byte[]> buffers = new ArrayDeque<>();
        private final ByteWriter buffer = new ByteWriter();
        private int rowCount;

        @Override
        public void visitAccount(long number, long balance, long overdraftLimit, int state) {
            writeRow(buffer, number, balance, overdraftLimit, state);
            if (++rowCount % ROWS_PER_RUN == 0) {
                buffers.add(buffer.toByteArray());
                buffer.clear();
            }
        }
    }

    /** Consumes the collected accounts, which reach position through the visitor that adjustment returns. */
    AccountSnapshot(long position, Collector collector, UnaryOperator<AccountVisitor> adjustment) {
        this.position = position;
        collector.buffers.add(collector.buffer.toByteArray());
        var sorter = new RunSorter(Math.min(collector.rowCount, ROWS_PER_RUN));
        AccountVisitor visitor = adjustment.apply(sorter);
        while (!collector.buffers.isEmpty()) {
            var row = new RowCursor(new ByteReader(collector.buffers.remove()));
            while (row.readNext()) {
                visitor.visitAccount(row.number, row.balance, row.overdraftLimit, row.state);
            }
            runs.add(sorter.drainRun());
        }
    }

    long getPosition() {
        return position;
    }

    /** Returns the first limit accounts in ranges, which ascend and do not overlap. */
    Reply.Accounts readPage(List<ScopeRange> ranges, int limit) {
        var accounts = new ArrayList<Reply.Account>();
        for (ScopeRange range : ranges) {
            PriorityQueue<RowCursor> cursors = openCursors(range.firstAccount());
            while (!cursors.isEmpty() && cursors.element().number <= range.lastAccount()) {
                RowCursor row = cursors.remove();
                if (accounts.size() == limit) {
                    return new Reply.Accounts(position, accounts, row.number);
                }
                accounts.add(new Reply.Account(row.number, row.balance, row.overdraftLimit, row.state));
                if (row.readNext()) {
                    cursors.add(row);
                }
            }
        }
        return new Reply.Accounts(position, accounts, -1);
    }

    private PriorityQueue<RowCursor> openCursors(long firstAccount) {
        var cursors = new PriorityQueue<RowCursor>((left, right) -> Long.compare(left.number, right.number));
        for (Run run : runs) {
            int found = Arrays.binarySearch(run.sampleNumbers, firstAccount);
            int sample = found >= 0 ? found : -found - 2;
            var in = new ByteReader(run.bytes);
            in.skip(sample < 0 ? 0 : run.sampleOffsets[sample]);
            var row = new RowCursor(in);
            while (row.readNext()) {
                if (row.number >= firstAccount) {
                    cursors.add(row);
                    break;
                }
            }
        }
        return cursors;
    }

    private static void writeRow(ByteWriter out, long number, long balance, long overdraftLimit, int state) {
        out.writeVarint(number)
                .writeSignedVarint(balance)
                .writeVarint(overdraftLimit)
                .writeByte(state);
    }

    private static final class RowCursor {
        final ByteReader in;
        long number;
        long balance;
        long overdraftLimit;
        int state;

        RowCursor(ByteReader in) {
            this.in = in;
        }

        boolean readNext() {
            if (!in.hasRemaining()) {
                return false;
            }
            number = in.readVarint();
            balance = in.readSignedVarint();
            overdraftLimit = in.readVarint();
            state = in.readByte();
            return true;
        }
    }

    private static final class RunSorter implements AccountVisitor {
        final long[] numbers;
        final long[] balances;
        final long[] overdraftLimits;
        final byte[] states;
        final ByteWriter out = new ByteWriter();
        int rowCount;

        RunSorter(int capacity) {
            numbers = new long[capacity];
            balances = new long[capacity];
            overdraftLimits = new long[capacity];
            states = new byte[capacity];
        }

        @Override
        public void visitAccount(long number, long balance, long overdraftLimit, int state) {
            numbers[rowCount] = number;
            balances[rowCount] = balance;
            overdraftLimits[rowCount] = overdraftLimit;
            states[rowCount++] = (byte) state;
        }

        Run drainRun() {
            int[] order = RadixSort.sortIndexes(numbers, rowCount);
            var sampleNumbers = new long[Math.ceilDiv(rowCount, ROWS_PER_SAMPLE)];
            var sampleOffsets = new int[sampleNumbers.length];
            out.clear();
            for (int index = 0; index < rowCount; index++) {
                int row = order[index];
                if (index % ROWS_PER_SAMPLE == 0) {
                    sampleNumbers[index / ROWS_PER_SAMPLE] = numbers[row];
                    sampleOffsets[index / ROWS_PER_SAMPLE] = out.getLength();
                }
                writeRow(out, numbers[row], balances[row], overdraftLimits[row], states[row]);
            }
            rowCount = 0;
            return new Run(out.toByteArray(), sampleNumbers, sampleOffsets);
        }
    }
}
