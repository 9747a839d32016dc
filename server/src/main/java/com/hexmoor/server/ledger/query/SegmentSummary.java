package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.history.HistorySummaryFile;
import com.hexmoor.server.ledger.history.SegmentRange;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Lists, for each account, the blocks of one sealed segment that changed its balance. It is a function of the segment,
 * so it has the same bytes on every replica.
 *
 * <pre>
 * root:  for each block of the summary: varint first account, varint file offset
 * block: for each account: varint account delta, signed varint net amount, varint byte count, varint block deltas
 * </pre>
 */
public final class SegmentSummary {
    /** A number that no account has, whose entry lists the blocks that open accounts. */
    static final long OPENINGS = -1;

    private static final int BLOCK_BYTES = 16 << 10;

    /** Rows are sorted and encoded in runs, which are then merged, so that no array is large enough for the old generation. */
    private static final int ROWS_PER_RUN = 24_000;

    private static final int RECENT_ROW_COUNT = 1024;

    /**
     * What a segment holds for one account.
     *
     * @param netAmount the account's change of balance over the segment, wrapped to 64 bits
     * @param blockDeltas varints whose running sums are the indexes of the segment's blocks
     */
    record Postings(long netAmount, ByteReader blockDeltas) {}

    private interface RowVisitor {
        void visitRow(long account, int block, long amount);
    }

    /** Reads the rows of a run: varint account delta, signed varint amount, varint block after firstBlock. */
    private static final class RunReader {
        private final ByteReader in;
        private final int firstBlock;

        /** {@link TournamentTree#EXHAUSTED} after the last row. */
        long account;

        long amount;
        long block;

        RunReader(ByteReader in, int firstBlock) {
            this.in = in;
            this.firstBlock = firstBlock;
        }

        void readNext() {
            if (in.hasRemaining()) {
                account += in.readVarint();
                amount = in.readSignedVarint();
                block = firstBlock + in.readShortVarint();
            } else {
                account = TournamentTree.EXHAUSTED;
            }
        }
    }

    /** Reads the entries of a summary block. */
    private static final class EntryReader {
        final ByteReader in;
        final ByteReader blockDeltas = new ByteReader();
        long account;
        long netAmount;

        EntryReader(ByteReader in) {
            this.in = in;
        }

        boolean readNext() {
            if (!in.hasRemaining()) {
                return false;
            }
            account += in.readVarint();
            netAmount = in.readSignedVarint();
            int length = in.readCount();
            blockDeltas.wrap(in.getArray(), in.skip(length), length);
            return true;
        }
    }

    private static final class EntryWriter {
        final ByteWriter out = new ByteWriter();
        final ByteWriter blockDeltas = new ByteWriter();
        long previousAccount;
        long previousBlock;
        long netAmount;

        void addBlock(long block) {
            if (blockDeltas.isEmpty() || block != previousBlock) {
                blockDeltas.writeVarint(block - previousBlock);
                previousBlock = block;
            }
        }

        void finishEntry(long account) {
            out.writeVarint(account - (out.isEmpty() ? 0 : previousAccount)).writeSignedVarint(netAmount);
            out.writeVarint(blockDeltas.getLength()).writeBytes(blockDeltas);
            blockDeltas.clear();
            previousAccount = account;
            previousBlock = 0;
            netAmount = 0;
        }
    }

    private final EntryWriter openings = new EntryWriter();
    private final long[] accounts;
    private final int[] blocks;
    private final long[] amounts;
    private int rowCount;

    /** By an account's hash: a row that may be its last one. A busy account has many legs in a block, which share one row. */
    private final int[] recentRows = new int[RECENT_ROW_COUNT];

    private final ByteWriter runBuffer = new ByteWriter();
    private final List<RunReader> runs = new ArrayList<>();

    private SegmentSummary(long segmentBytes) {
        int runRowCount = Math.clamp(segmentBytes / Long.BYTES, 1, ROWS_PER_RUN);
        accounts = new long[runRowCount];
        blocks = new int[runRowCount];
        amounts = new long[runRowCount];
    }

    /** Returns null if the segment has no valid summary. */
    static @Nullable Postings readPostings(HistoryScanner scanner, int ledger, SegmentRange range, long account) {
        try (HistorySummaryFile file = scanner.openSummary(ledger, range)) {
            return file == null ? null : findPostings(file, account);
        }
    }

    /** Returns null if file is not a valid summary. */
    static @Nullable Postings findPostings(HistorySummaryFile file, long account) {
        ByteReader directory = file.readRootBlock();
        if (directory == null) {
            return null;
        }
        long blockOffset = -1;
        while (directory.hasRemaining() && directory.readVarint() <= account) {
            blockOffset = directory.readVarint();
        }
        ByteReader block = blockOffset < 0 ? new ByteReader() : file.readBlock(blockOffset);
        if (block == null) {
            return null;
        }
        for (var entry = new EntryReader(block); entry.readNext() && entry.account <= account; ) {
            if (entry.account == account) {
                return new Postings(entry.netAmount, entry.blockDeltas);
            }
        }
        return new Postings(0, new ByteReader());
    }

    /** Writes the summary of a sealed segment. */
    public static void build(HistoryScanner scanner, int ledger, SegmentRange range, HistorySummaryFile file) {
        var summary = new SegmentSummary(scanner.getSegmentBytes());
        visitRows(scanner, ledger, range, summary::addRow);
        summary.finishRun();
        summary.mergeRuns(file);
    }

    /** Reads the whole segment for what its summary would hold for account. */
    static Postings scanPostings(HistoryScanner scanner, int ledger, SegmentRange range, long account) {
        var writer = new EntryWriter();
        visitRows(scanner, ledger, range, (rowAccount, block, amount) -> {
            if (rowAccount == account) {
                writer.netAmount += amount;
                writer.addBlock(block);
            }
        });
        return new Postings(writer.netAmount, new ByteReader(writer.blockDeltas.toByteArray()));
    }

    private static void visitRows(HistoryScanner scanner, int ledger, SegmentRange range, RowVisitor visitor) {
        var decoder = new RecordDecoder();
        var legs = new PlainLegs(ledger);
        scanner.seekPosition(range.afterPosition() + 1);
        int block = 0;
        do {
            if (scanner.record.outcome == Outcome.COMMITTED && legs.tryDecode(scanner.record)) {
                for (int leg = 0; leg < legs.count; leg++) {
                    visitor.visitRow(legs.accounts[leg], block, legs.amounts[leg]);
                }
            } else if (decoder.decodeIfApplied(scanner.record)) {
                visitOperation(decoder.operation, ledger, block, visitor);
            }
            block += scanner.isAtBlockEnd() ? 1 : 0;
        } while (scanner.record.position < range.lastPosition() && scanner.next());
    }

    private static void visitOperation(Operation operation, int ledger, int block, RowVisitor visitor) {
        if (operation.opensAccount()) {
            visitor.visitRow(operation.account, block, operation.openingBalance);
            visitor.visitRow(OPENINGS, block, 0);
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger && operation.changesBalances()) {
                visitor.visitRow(operation.legAccounts[leg], block, operation.getBalanceChange(leg));
            }
        }
    }

    private void addRow(long account, int block, long amount) {
        if (account == OPENINGS) {
            openings.addBlock(block);
            return;
        }
        int hash = Hashing.hash(account) & (RECENT_ROW_COUNT - 1);
        int recentRow = recentRows[hash];
        if (accounts[recentRow] == account && blocks[recentRow] == block && recentRow < rowCount) {
            amounts[recentRow] += amount;
            return;
        }
        recentRows[hash] = rowCount;
        accounts[rowCount] = account;
        blocks[rowCount] = block;
        amounts[rowCount] = amount;
        if (++rowCount == accounts.length) {
            finishRun();
        }
    }

    private void finishRun() {
        if (rowCount == 0) {
            return;
        }
        int firstBlock = blocks[0];
        runBuffer.clear();
        long previousAccount = 0;
        for (int row : RadixSort.sortIndexes(accounts, rowCount)) {
            runBuffer.writeVarint(accounts[row] - previousAccount).writeSignedVarint(amounts[row]);
            runBuffer.writeVarint(blocks[row] - firstBlock);
            previousAccount = accounts[row];
        }
        var run = new RunReader(new ByteReader(runBuffer.toByteArray()), firstBlock);
        run.readNext();
        runs.add(run);
        rowCount = 0;
    }

    private void mergeRuns(HistorySummaryFile file) {
        openings.finishEntry(OPENINGS);
        var directory = new ByteWriter().writeVarint(OPENINGS).writeVarint(file.appendBlock(openings.out));
        var writer = new EntryWriter();
        var merge =
                new TournamentTree(runs.stream().mapToLong(run -> run.account).toArray());
        while (merge.getMinKey() != TournamentTree.EXHAUSTED) {
            long account = merge.getMinKey();
            while (merge.getMinKey() == account) {
                RunReader run = runs.get(merge.getMinIndex());
                do {
                    writer.netAmount += run.amount;
                    writer.addBlock(run.block);
                    run.readNext();
                } while (run.account == account);
                merge.replaceMinKey(run.account);
            }
            if (writer.out.isEmpty()) {
                directory.writeVarint(account);
            }
            writer.finishEntry(account);
            if (writer.out.getLength() >= BLOCK_BYTES || merge.getMinKey() == TournamentTree.EXHAUSTED) {
                directory.writeVarint(file.appendBlock(writer.out));
                writer.out.clear();
            }
        }
        file.appendRootBlock(directory);
    }
}
