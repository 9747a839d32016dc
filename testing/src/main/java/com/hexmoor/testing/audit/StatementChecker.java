package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.cli.verify.SerialLedger;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationKind;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Request.AccountKey;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks that each statement lists exactly its account's committed transfers: pass it every record, then call finish. */
final class StatementChecker {
    private record Statement(Request.ReadStatement request, Reply.Statement reply, Queue<Reply.Entry> unmatched) {}

    private final SerialExecutor executor;
    private final AuditReport report;
    private final PriorityQueue<Statement> unstarted = new PriorityQueue<>(
            Comparator.comparingLong(statement -> statement.request().fromTimeMillis()));
    private final Map<AccountKey, List<Statement>> startedByAccount = new HashMap<>();

    StatementChecker(SerialExecutor executor, AuditReport report) {
        this.executor = executor;
        this.report = report;
    }

    /** The reply has the entries of consecutive pages from the first, and the last one's position and cursor. */
    void addStatement(Request.ReadStatement request, Reply.Statement reply) {
        report.addChecks(Promise.STATEMENTS, 1);
        unstarted.add(new Statement(request, reply, new ArrayDeque<>(reply.entries())));
    }

    void acceptRecord(LogRecord record) {
        while (!unstarted.isEmpty() && unstarted.element().request().fromTimeMillis() <= record.timeMillis) {
            Statement statement = unstarted.remove();
            var key = new AccountKey(
                    statement.request().ledger(), statement.request().account());
            startedByAccount.computeIfAbsent(key, _ -> new ArrayList<>()).add(statement);
        }
        Operation transfer = record.operation;
        boolean isPost =
                transfer.type == OperationKind.POST_HOLD && record.timeMillis * 1000 < transfer.holdUntilMicros;
        if ((transfer.type != Operation.TRANSFER && !isPost) || record.outcome != Outcome.COMMITTED) {
            return;
        }
        List<AccountKey> matchedKeys = new ArrayList<>();
        for (int leg = 0; leg < transfer.legCount; leg++) {
            var key = new AccountKey(transfer.legLedgers[leg], transfer.legAccounts[leg]);
            List<Statement> statements = startedByAccount.get(key);
            if (statements != null && !statements.isEmpty() && !matchedKeys.contains(key)) {
                matchedKeys.add(key);
                Reply.Entry expected = createEntry(record, key);
                statements.removeIf(statement -> !matchEntry(statement, expected));
            }
        }
    }

    void finish() {
        Stream.concat(unstarted.stream(), startedByAccount.values().stream().flatMap(List::stream))
                .forEach(this::checkEnd);
    }

    /** Returns whether statement may have later entries. */
    private boolean matchEntry(Statement statement, Reply.Entry expected) {
        if (expected.timeMillis() >= statement.request().toTimeMillis()
                || expected.position() > statement.reply().position()
                || (statement.unmatched().isEmpty()
                        && !statement.reply().nextCursor().isEmpty())) {
            checkEnd(statement);
            return false;
        }
        Reply.Entry actual = statement.unmatched().poll();
        if (!expected.equals(actual)) {
            report.addViolation(Promise.STATEMENTS, statement.request() + " has " + actual + ", expected " + expected);
        }
        return expected.equals(actual);
    }

    private void checkEnd(Statement statement) {
        if (!statement.unmatched().isEmpty()) {
            report.addViolation(
                    Promise.STATEMENTS,
                    statement.request() + " has the extra "
                            + statement.unmatched().element());
        }
    }

    private Reply.Entry createEntry(LogRecord record, AccountKey key) {
        Operation transfer = record.operation;
        long amount = 0;
        var payers = new TreeSet<Long>();
        for (int leg = 0; leg < transfer.legCount; leg++) {
            if (transfer.legLedgers[leg] == key.ledger() && transfer.legAmounts[leg] < 0) {
                payers.add(transfer.legAccounts[leg]);
            }
            if (transfer.legLedgers[leg] == key.ledger() && transfer.legAccounts[leg] == key.account()) {
                boolean isPartial = transfer.type == OperationKind.POST_HOLD && transfer.partialAmount != 0;
                amount += isPartial
                        ? Long.signum(transfer.legAmounts[leg]) * transfer.partialAmount
                        : transfer.legAmounts[leg];
            }
        }
        SerialLedger.Account account = executor.getLedger(key.ledger()).findAccount(key.account());
        return new Reply.Entry(
                record.position,
                record.timeMillis,
                transfer.idHigh,
                transfer.idLow,
                transfer.textLength == Operation.NO_REFERENCE
                        ? Optional.empty()
                        : Optional.of(new String(transfer.text, 0, transfer.textLength, StandardCharsets.UTF_8)),
                amount,
                account == null ? 0 : account.balance(),
                payers.size() == 1 && !payers.contains(key.account()) ? payers.first() : Effects.NO_ACCOUNT);
    }
}
