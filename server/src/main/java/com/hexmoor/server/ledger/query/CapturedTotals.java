package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.ledger.accounts.AccountVisitor;
import com.hexmoor.server.ledger.history.HistoryScanner;
import java.math.BigInteger;
import java.util.List;

/** The count and exact sum of the balances in one capture, from which the totals at any earlier position follow. */
final class CapturedTotals implements AccountVisitor {
    private final int ledger;
    private final BigInteger issued;
    private final long issuedPosition;
    private final BalanceSum balances = new BalanceSum();

    CapturedTotals(int ledger, BigInteger issued, long issuedPosition) {
        this.ledger = ledger;
        this.issued = issued;
        this.issuedPosition = issuedPosition;
    }

    @Override
    public void visitAccount(AccountRecord account) {
        balances.add(account.balance());
    }

    /** Returns the totals at position. A transfer's legs on a ledger sum to zero, so only openings are undone. */
    Reply computeTotals(HistoryScanner scanner, long position, CaptureExtent extent) {
        var capturedOpenings = new BalanceSum();
        var issuedOpenings = new BalanceSum();
        extent.visitAppliedOperations(scanner, position, (record, operation) -> {
            if (operation.opensAccount()) {
                capturedOpenings.add(operation.openingBalance);
                if (record.position <= issuedPosition) {
                    issuedOpenings.add(operation.openingBalance);
                }
            }
        });
        BigInteger earlierIssued = issued.subtract(issuedOpenings.toBigInteger());
        BigInteger imbalance = balances.toBigInteger()
                .subtract(capturedOpenings.toBigInteger())
                .subtract(earlierIssued);
        // A balance that omits an earlier operation but has a later one can wrap, so the sum is then known modulo 2^64.
        BigInteger sum =
                earlierIssued.add(extent.hasUndecided() ? BigInteger.valueOf(imbalance.longValue()) : imbalance);
        var total = new Reply.LedgerTotal(ledger, balances.count - capturedOpenings.count, sum, earlierIssued);
        return new Reply.Totals(position, List.of(total));
    }
}
