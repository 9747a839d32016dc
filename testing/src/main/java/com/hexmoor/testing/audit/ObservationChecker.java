package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.cli.verify.SerialLedger;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Checks the recorded reads against a serial replay: pass it every record after its execution, then call finish. */
final class ObservationChecker {
    /** A comparison that must run when the replay is at position. */
    private record PendingCheck(long position, Promise promise, Consumer<LogRecord> compare) {}

    private record Cutoff(long timeMillis, long position) {}

    private final SerialExecutor executor;
    private final AuditReport report;
    private final StatementChecker statements;
    private final AccountPageChecker accountPages;
    private final List<Cutoff> cutoffs = new ArrayList<>();
    private final PriorityQueue<PendingCheck> pending =
            new PriorityQueue<>(Comparator.comparingLong(PendingCheck::position));

    ObservationChecker(List<Observation> observations, SerialExecutor executor, AuditReport report) {
        this.executor = executor;
        this.report = report;
        statements = new StatementChecker(executor, report);
        accountPages = new AccountPageChecker(executor, report);
        observations.forEach(this::addObservation);
    }

    void acceptRecord(LogRecord record) {
        statements.acceptRecord(record);
        accountPages.acceptRecord(record);
        while (!pending.isEmpty() && pending.element().position() <= record.position) {
            pending.remove().compare().accept(record);
        }
    }

    void finish() {
        statements.finish();
        cutoffs.forEach(this::checkCutoff);
        for (PendingCheck check : pending) {
            report.addViolation(
                    check.promise(), "a read saw position " + check.position() + ", which is not published");
        }
    }

    private void addObservation(Observation read) {
        long position = read.getPosition();
        switch (read.reply()) {
            case Reply.Balances balances -> {
                var request = (Request.ReadBalances) read.request();
                checkFreshness(read, request.minPosition());
                if (read.isWitness()) {
                    checkWitnesses(balances);
                }
                pending.add(new PendingCheck(position, Promise.PREFIX_READS, _ -> compareBalances(request, balances)));
            }
            case Reply.Totals totals -> {
                checkPosition(read, ((Request.ReadTotals) read.request()).position(), Promise.CONSERVED_TOTALS);
                pending.add(new PendingCheck(position, Promise.CONSERVED_TOTALS, _ -> compareTotals(totals)));
            }
            case Reply.Statement statement -> {
                checkFreshness(read, Request.LATEST);
                statements.addStatement((Request.ReadStatement) read.request(), statement);
            }
            case Reply.Accounts page -> {
                var request = (Request.ListAccounts) read.request();
                checkPosition(read, request.position(), Promise.ACCOUNT_PAGES);
                pending.add(new PendingCheck(
                        position, Promise.ACCOUNT_PAGES, _ -> accountPages.comparePage(request, page)));
            }
            case Reply.Position cutoff ->
                cutoffs.add(new Cutoff(((Request.FindPosition) read.request()).timeMillis(), cutoff.position()));
            case Reply.Records records -> addRecords(read, records.page());
            default ->
                report.addViolation(Promise.STABLE_RECORDS, "an acknowledged id is not found: " + read.request());
        }
    }

    private void checkCutoff(Cutoff cutoff) {
        report.addChecks(Promise.CUTOFFS, 1);
        long lastPosition = executor.getLastPosition();
        if (cutoff.position() > lastPosition
                || (cutoff.position() > 0 && executor.getTimeMillis(cutoff.position()) > cutoff.timeMillis())
                || (cutoff.position() < lastPosition
                        && executor.getTimeMillis(cutoff.position() + 1) <= cutoff.timeMillis())) {
            report.addViolation(Promise.CUTOFFS, cutoff + " differs from the published order");
        }
    }

    private void checkPosition(Observation read, long requestedPosition, Promise promise) {
        if (requestedPosition == Request.LATEST) {
            checkFreshness(read, Request.LATEST);
        } else if (read.getPosition() != requestedPosition) {
            report.addViolation(promise, read.request() + " is answered at position " + read.getPosition());
        }
    }

    private void checkFreshness(Observation read, long minPosition) {
        Promise promise = minPosition == Request.LATEST ? Promise.LINEARIZABLE_READS : Promise.MONOTONIC_READS;
        long requiredPosition = minPosition == Request.LATEST ? read.seenPosition() : minPosition;
        report.addChecks(promise, 1);
        if (read.getPosition() < requiredPosition) {
            report.addViolation(
                    promise, "a read has position " + read.getPosition() + " after position " + requiredPosition);
        }
    }

    /** Needs neither the published order nor the serial executor. */
    private void checkWitnesses(Reply.Balances balances) {
        report.addChecks(Promise.ALL_LEGS_OR_NONE, 1);
        boolean arePairsBalanced = true;
        long secondAccountsChange = 0;
        for (int index = 0; index < balances.accounts().size(); index += 2) {
            long first = balances.accounts().get(index).balance() - AuditWorkload.WITNESS_OPENING_BALANCE;
            long second = balances.accounts().get(index + 1).balance() - AuditWorkload.WITNESS_OPENING_BALANCE;
            arePairsBalanced &= first + second == 0;
            secondAccountsChange += second;
        }
        if (!arePairsBalanced || secondAccountsChange != 0) {
            report.addViolation(Promise.ALL_LEGS_OR_NONE, "a witness group reads " + balances);
        }
    }

    private void compareBalances(Request.ReadBalances request, Reply.Balances balances) {
        report.addChecks(Promise.PREFIX_READS, request.accounts().size());
        for (int index = 0; index < request.accounts().size(); index++) {
            Request.AccountKey key = request.accounts().get(index);
            AccountRecord actual = balances.accounts().get(index);
            SerialLedger.Account expected = executor.getLedger(key.ledger()).findAccount(key.account());
            boolean isEqual = expected == null
                    ? actual.state() == AccountRecord.STATE_NOT_FOUND
                    : Observation.matchesAccount(expected, actual);
            if (!isEqual) {
                report.addViolation(
                        Promise.PREFIX_READS,
                        key + " at position " + balances.position() + " reads " + actual + ", expected " + expected);
            }
        }
    }

    private void compareTotals(Reply.Totals totals) {
        for (Reply.LedgerTotal actual : totals.ledgers()) {
            report.addChecks(Promise.CONSERVED_TOTALS, 1);
            SerialLedger ledger = executor.getLedger(actual.ledger());
            var expected = new Reply.LedgerTotal(
                    actual.ledger(), ledger.getAccountCount(), ledger.getIssued(), ledger.getIssued());
            if (!actual.equals(expected)) {
                report.addViolation(
                        Promise.CONSERVED_TOTALS,
                        "position " + totals.position() + " reads " + actual + ", expected " + expected);
            }
        }
    }

    private void addRecords(Observation read, RecordPage page) {
        boolean mustHaveRecord =
                !(read.request() instanceof Request.ReadLog log) || log.fromPosition() <= read.seenPosition();
        if (mustHaveRecord && page.getRecordCount() == 0) {
            report.addViolation(Promise.STABLE_RECORDS, "an empty page answers " + read.request());
        }
        Operation operation = new Operation();
        int index = 0;
        for (RecordPage.Cursor cursor = page.openCursor(); cursor.readNext(); index++) {
            cursor.decodeOperation(operation);
            long position = cursor.getPosition();
            boolean isRequested = switch (read.request()) {
                case Request.LookupTransfer lookup ->
                    lookup.idHigh() == operation.idHigh
                            && lookup.idLow() == operation.idLow
                            && !Outcome.isDuplicate(cursor.getOutcome());
                case Request.ReadLog log -> position == log.fromPosition() + index;
                default -> false;
            };
            long hash =
                    hashRecord(operation, cursor.getOutcome(), cursor.getTimeMillis(), cursor.getOriginalPosition());
            pending.add(new PendingCheck(position, Promise.STABLE_RECORDS, record -> {
                report.addChecks(Promise.STABLE_RECORDS, 1);
                if (!isRequested
                        || hash
                                != hashRecord(
                                        record.operation, record.outcome, record.timeMillis, record.originalPosition)) {
                    report.addViolation(
                            Promise.STABLE_RECORDS, read.request() + " got a wrong record at position " + position);
                }
            }));
        }
    }

    static long hashRecord(Operation operation, int outcome, long timeMillis, long originalPosition) {
        // HTTP names a created ledger only by its code.
        long content = operation.type == Operation.CREATE_LEDGER
                ? Arrays.hashCode(Arrays.copyOf(operation.text, operation.textLength))
                : Fingerprints.hashContent(operation);
        long hash = Fingerprints.appendValue(content, outcome);
        return Fingerprints.appendValue(Fingerprints.appendValue(hash, timeMillis), originalPosition);
    }
}
