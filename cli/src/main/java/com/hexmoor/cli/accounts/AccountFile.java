package com.hexmoor.cli.accounts;

import com.hexmoor.cli.io.Progress;
import com.hexmoor.cli.io.TextFiles;
import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.LedgerCodes;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Reader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The validated rows of an accounts file, encoded in memory at about 15 bytes a row. */
public final class AccountFile {
    private static final int ROWS_PER_BLOCK = 4096;
    private static final int LANE_COUNT = 16;

    private record Row(long lineNumber, long content) {}

    private final List<byte[]> blocks = new ArrayList<>();
    private final ByteWriter openBlock = new ByteWriter();
    private long rowCount;

    private AccountFile() {}

    /** Validates all of file, then opens its accounts, and returns a description of the results. */
    public static String importFile(Path file, HexmoorClient client, PrintWriter diagnostics) throws IOException {
        // Makes getLedgers current, even on a gateway that has missed a layout change.
        HexmoorClient.await(client.readPosition());
        AccountFile accounts;
        try (Reader source = TextFiles.openReader(file)) {
            accounts = readFile(source, client.getLedgers(), diagnostics);
            accounts.checkScope(client.getScope(), client.getLedgers());
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage() + "; no account was opened", e);
        }
        AccountOpener opener =
                new AccountOpener(client, accounts.rowCount, line -> file + ": line " + line, diagnostics);
        forEachOpening(accounts.interleaveBlocks(), opener::addOpening);
        opener.awaitResults();
        return opener.describeCounts();
    }

    /** Reads all of source, and throws IllegalArgumentException for the first wrong row. */
    static AccountFile readFile(Reader source, LedgerCodes ledgers, PrintWriter diagnostics) throws IOException {
        AccountFile file = new AccountFile();
        Progress progress = new Progress(diagnostics, "rows validated", 0);
        LongStream.Builder keyHashes = LongStream.builder();
        AccountCsvReader.readOpenings(
                source,
                ledgers,
                (opening, lineNumber) -> {
                    keyHashes.add(hashKey(opening));
                    OperationCodec.encode(opening, file.openBlock.writeVarint(lineNumber));
                    if (++file.rowCount % ROWS_PER_BLOCK == 0) {
                        file.finishBlock();
                        progress.addCount(ROWS_PER_BLOCK);
                    }
                },
                diagnostics::println);
        file.finishBlock();
        file.checkRepeatedAccounts(findRepeatedValues(keyHashes.build().toArray()), ledgers);
        return file;
    }

    /** Passes each row, in one reused Operation, and its line number to action. */
    void forEachOpening(ObjLongConsumer<Operation> action) {
        forEachOpening(blocks, action);
    }

    /** Takes blocks from distant parts of the file in turn, so that a file sorted by ledger keeps several ledgers busy. */
    private List<byte[]> interleaveBlocks() {
        int laneLength = Math.ceilDiv(blocks.size(), LANE_COUNT);
        return IntStream.range(0, blocks.size())
                .boxed()
                .sorted(Comparator.comparingInt(index -> index % laneLength))
                .map(blocks::get)
                .toList();
    }

    private static void forEachOpening(List<byte[]> blocks, ObjLongConsumer<Operation> action) {
        Operation opening = new Operation();
        for (byte[] block : blocks) {
            ByteReader in = new ByteReader(block);
            while (in.hasRemaining()) {
                long lineNumber = in.readVarint();
                OperationCodec.decode(in, opening);
                action.accept(opening, lineNumber);
            }
        }
    }

    private void finishBlock() {
        blocks.add(openBlock.toByteArray());
        openBlock.clear();
    }

    /** An account may be listed twice only with the same values. Sorted hashes select the few rows to compare. */
    private void checkRepeatedAccounts(long[] repeatedHashes, LedgerCodes ledgers) {
        if (repeatedHashes.length == 0) {
            return;
        }
        Map<AccountKey, Row> firstRows = new HashMap<>();
        forEachOpening((opening, lineNumber) -> {
            if (Arrays.binarySearch(repeatedHashes, hashKey(opening)) < 0) {
                return;
            }
            AccountKey key = new AccountKey(ledgers.getCode(opening.ledger), opening.account);
            Row row = new Row(lineNumber, Fingerprints.hashContent(opening));
            Row first = firstRows.putIfAbsent(key, row);
            if (first != null && first.content() != row.content()) {
                throw new IllegalArgumentException(
                        "line " + lineNumber + ": account " + key + " has other values on line " + first.lineNumber());
            }
        });
    }

    private void checkScope(List<ScopeRange> scope, LedgerCodes ledgers) {
        forEachOpening((opening, lineNumber) -> {
            if (!ScopeRange.allowsAccount(scope, opening.ledger, opening.account)) {
                throw new IllegalArgumentException("line " + lineNumber + ": account "
                        + new AccountKey(ledgers.getCode(opening.ledger), opening.account)
                        + " is outside the token's scope");
            }
        });
    }

    private static long hashKey(Operation opening) {
        return Fingerprints.appendValue(Fingerprints.mixBits(opening.ledger), opening.account);
    }

    private static long[] findRepeatedValues(long[] values) {
        Arrays.parallelSort(values);
        return IntStream.range(1, values.length)
                .filter(index -> values[index] == values[index - 1])
                .mapToLong(index -> values[index])
                .toArray();
    }
}
