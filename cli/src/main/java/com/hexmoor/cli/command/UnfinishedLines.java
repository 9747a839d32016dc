package com.hexmoor.cli.command;

import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * The lines that ended as unknown or with a retryable refusal. No later line on one of their ledgers is sent or resent,
 * because it could be rejected permanently for lack of their effect. A repeat of such a line, with the same id and content,
 * takes its turn.
 */
final class UnfinishedLines {
    /** Further unfinished lines are not remembered by id, so their ledgers stay stopped until the command ends. */
    static final int MAX_LINE_COUNT = 100_000;

    /** digest stands for the id and the content, which can take kilobytes. */
    private record Key(UUID digest, List<String> ledgers) {
        Key(LedgerOperation operation) {
            this(
                    UUID.nameUUIDFromBytes(operation.toString().getBytes(StandardCharsets.UTF_8)),
                    OperationMapper.listLedgerCodes(operation).stream()
                            .map(LedgerCodes::normalize)
                            .sorted()
                            .distinct()
                            .toList());
        }
    }

    private static final class Line {
        final long lineNumber;
        final ResultCode code;

        /** The number of the line that repeats this one and awaits its result, or Long.MAX_VALUE. */
        long repeatLineNumber = Long.MAX_VALUE;

        Line(long lineNumber, ResultCode code) {
            this.lineNumber = lineNumber;
            this.code = code;
        }

        HexmoorException createRefusal(String ledger, String remedy) {
            return new HexmoorException(
                    code == ResultCode.TIMEOUT ? ResultCode.LEDGER_UNAVAILABLE : code,
                    "line " + lineNumber + " precedes it on ledger " + ledger + " and has no final result; " + remedy);
        }
    }

    private final BiFunction<LedgerOperation, Runnable, CompletableFuture<Result>> submitOperation;
    private final Map<Key, Line> linesByKey = new HashMap<>();
    private final Map<String, NavigableMap<Long, Line>> linesByLedger = new HashMap<>();

    /** By ledger, the first unfinished line above MAX_LINE_COUNT. */
    private final Map<String, Line> firstDroppedLines = new HashMap<>();

    /** submitOperation takes an operation and its attempt check. */
    UnfinishedLines(BiFunction<LedgerOperation, Runnable, CompletableFuture<Result>> submitOperation) {
        this.submitOperation = submitOperation;
    }

    /** One thread submits all lines, in order. */
    CompletableFuture<Result> submitLine(long lineNumber, LedgerOperation operation) {
        return submitOperation
                .apply(operation, () -> checkAttempt(lineNumber, operation))
                .thenApply(result -> {
                    recordResult(lineNumber, operation, result.code());
                    return result;
                });
    }

    private synchronized void checkAttempt(long lineNumber, LedgerOperation operation) {
        if (linesByKey.isEmpty() && firstDroppedLines.isEmpty()) {
            return;
        }
        var key = new Key(operation);
        Line original = linesByKey.get(key);
        long firstLineNumber = original == null ? lineNumber : Math.min(lineNumber, original.lineNumber);
        for (String ledger : key.ledgers()) {
            for (Line earlier : getLines(ledger).headMap(firstLineNumber).values()) {
                if (earlier.repeatLineNumber > lineNumber) {
                    throw earlier.createRefusal(ledger, "submit that line again first");
                }
            }
            Line dropped = firstDroppedLines.get(ledger);
            if (dropped != null && dropped.lineNumber < firstLineNumber) {
                throw dropped.createRefusal(ledger, "submit the file again");
            }
        }
        if (original != null) {
            original.repeatLineNumber = Math.min(original.repeatLineNumber, lineNumber);
        }
    }

    private synchronized void recordResult(long lineNumber, LedgerOperation operation, ResultCode code) {
        if (!code.isRetryable() && linesByKey.isEmpty()) {
            return;
        }
        var key = new Key(operation);
        if (code.isRetryable() && linesByKey.size() >= MAX_LINE_COUNT && !linesByKey.containsKey(key)) {
            var line = new Line(lineNumber, code);
            key.ledgers()
                    .forEach(ledger -> firstDroppedLines.merge(
                            ledger, line, (other, _) -> other.lineNumber < lineNumber ? other : line));
        } else if (code.isRetryable()) {
            Line line = linesByKey.computeIfAbsent(key, _ -> new Line(lineNumber, code));
            line.repeatLineNumber = Long.MAX_VALUE;
            key.ledgers().forEach(ledger -> getLines(ledger).put(line.lineNumber, line));
        } else if (linesByKey.containsKey(key)) {
            Line line = linesByKey.remove(key);
            key.ledgers().forEach(ledger -> getLines(ledger).remove(line.lineNumber));
        }
    }

    private NavigableMap<Long, Line> getLines(String ledger) {
        return linesByLedger.computeIfAbsent(ledger, _ -> new TreeMap<>());
    }
}
