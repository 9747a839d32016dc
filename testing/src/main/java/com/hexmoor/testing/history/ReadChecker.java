package com.hexmoor.testing.history;

import static com.hexmoor.testing.history.PromiseViolation.require;
import static com.hexmoor.testing.history.PromiseViolation.requireEqual;

import com.hexmoor.protocol.model.Account;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LedgerTotals;
import com.hexmoor.protocol.model.LogEntry;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that each read equals the serial state at one position, and that the position is recent enough. Together these
 * rule out a partial transfer and a read that goes backwards.
 */
final class ReadChecker {
    private static final String PREFIX_PROMISE = "a read reflects a prefix";
    private static final String RECENCY_PROMISE = "reads never go backwards";

    private final SerialHistory serial;

    ReadChecker(SerialHistory serial) {
        this.serial = serial;
    }

    void checkRead(ClientHistory.Read read) {
        Observation observation = read.observation();
        serial.requirePublished(observation.position(), read);
        if (!(observation instanceof Observation.LookupRead || observation instanceof Observation.LogRead)) {
            require(observation.position() >= read.minPosition(), RECENCY_PROMISE, read::toString);
        }
        switch (observation) {
            case Observation.LedgerCountRead count -> checkLedgerCount(count);
            case Observation.PositionRead _ -> {}
            case Observation.BalanceRead balances -> checkBalances(balances);
            case Observation.LookupRead lookup -> checkLookup(lookup, read.minPosition());
            case Observation.AccountPageRead page -> checkAccountPage(page);
            case Observation.TotalsRead totals -> checkTotals(totals.totals());
            case Observation.StatementRead statement -> checkStatement(statement);
            case Observation.LogRead page -> checkLogPage(page, read.minPosition());
        }
    }

    private void checkBalances(Observation.BalanceRead read) {
        var expected = new ArrayList<@Nullable Account>();
        read.keys().forEach(key -> expected.add(serial.findAccount(key, read.position())));
        requireEqual(
                expected, read.balances().accounts(), PREFIX_PROMISE, () -> "balances at position=" + read.position());
    }

    private void checkLookup(Observation.LookupRead read, long minPosition) {
        LogEntry claim = serial.findClaim(read.principal(), read.ledger(), read.id());
        if (read.entry() != null) {
            requireEqual(claim, read.entry(), PREFIX_PROMISE, () -> "lookup on " + read.ledger());
        } else {
            require(
                    claim == null || claim.position() > minPosition,
                    RECENCY_PROMISE,
                    () -> "a lookup on " + read.ledger() + " at minPosition=" + minPosition + " missed " + claim);
        }
    }

    private void checkAccountPage(Observation.AccountPageRead read) {
        checkPage(
                serial.listAccounts(read.ledger(), read.firstAccount(), read.position()),
                read.page().accounts(),
                read.page().nextAccount() < 0,
                "accounts of " + read.ledger() + " at position=" + read.position());
    }

    private void checkLedgerCount(Observation.LedgerCountRead read) {
        long createdCount = serial.getLog().stream()
                .limit(read.position())
                .filter(entry -> entry.operation() instanceof LedgerCreation)
                .count();
        require(
                read.ledgerCount() >= createdCount,
                "one total per ledger",
                () -> read + " after createdCount=" + createdCount);
    }

    private void checkTotals(LedgerTotals totals) {
        BigInteger issued = serial.computeIssued(totals.ledger(), totals.position());
        int accountCount =
                serial.listAccounts(totals.ledger(), 0, totals.position()).size();
        var expected = new LedgerTotals(totals.ledger(), totals.position(), accountCount, issued, issued);
        requireEqual(expected, totals, "totals are conserved", () -> "totals of " + totals.ledger());
    }

    private void checkStatement(Observation.StatementRead read) {
        checkPage(
                serial.listStatement(read.key(), read.position()),
                read.entries(),
                read.isComplete(),
                "statement of " + read.key() + " at position=" + read.position());
    }

    private void checkLogPage(Observation.LogRead read, long minPosition) {
        require(
                !read.entries().isEmpty() || read.fromPosition() > minPosition,
                RECENCY_PROMISE,
                () -> "the log is empty from position=" + read.fromPosition() + " at minPosition=" + minPosition);
        List<LogEntry> log = serial.getLog();
        checkPage(
                log.subList((int) Math.min(read.fromPosition() - 1, log.size()), log.size()),
                read.entries(),
                false,
                "published order from position=" + read.fromPosition());
    }

    private static <T> void checkPage(List<T> expected, List<T> actual, boolean isComplete, String subject) {
        for (int index = 0; index < Math.max(actual.size(), isComplete ? expected.size() : 0); index++) {
            int elementIndex = index;
            requireEqual(
                    index < expected.size() ? expected.get(index) : null,
                    index < actual.size() ? actual.get(index) : null,
                    PREFIX_PROMISE,
                    () -> subject + ", index=" + elementIndex);
        }
    }
}
