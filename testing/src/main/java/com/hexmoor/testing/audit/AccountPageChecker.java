package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.cli.verify.SerialLedger;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** Checks that an account page has consecutive accounts with the values of the serial replay. */
final class AccountPageChecker {
    private final SerialExecutor executor;
    private final AuditReport report;
    private final Map<Integer, SortedSet<Long>> numbersByLedger = new HashMap<>();

    AccountPageChecker(SerialExecutor executor, AuditReport report) {
        this.executor = executor;
        this.report = report;
    }

    void acceptRecord(LogRecord record) {
        if (record.operation.type == Operation.OPEN_ACCOUNT) {
            getNumbers(record.operation.ledger).add(record.operation.account);
        }
    }

    /** The replay must be at the page's position. */
    void comparePage(Request.ListAccounts request, Reply.Accounts page) {
        report.addChecks(Promise.ACCOUNT_PAGES, 1);
        String subject = request + " at position " + page.position();
        Iterator<Long> numbers =
                getNumbers(request.ledger()).tailSet(request.firstAccount()).iterator();
        for (AccountRecord actual : page.accounts()) {
            long number = numbers.hasNext() ? numbers.next() : -1;
            SerialLedger.Account expected = executor.getLedger(request.ledger()).findAccount(actual.number());
            if (actual.number() != number || !Observation.matchesAccount(expected, actual)) {
                report.addViolation(
                        Promise.ACCOUNT_PAGES,
                        subject + " has " + actual + ", expected account " + number + " and " + expected);
                return;
            }
        }
        long nextNumber = numbers.hasNext() ? numbers.next() : -1;
        if (nextNumber >= 0 && (page.nextAccount() < 0 || page.nextAccount() > nextNumber)) {
            report.addViolation(Promise.ACCOUNT_PAGES, subject + " omits account " + nextNumber);
        }
    }

    private SortedSet<Long> getNumbers(int ledger) {
        return numbersByLedger.computeIfAbsent(ledger, _ -> new TreeSet<>());
    }
}
