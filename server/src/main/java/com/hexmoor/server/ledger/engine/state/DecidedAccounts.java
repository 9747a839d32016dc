package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.HoldChange;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.Arrays;

/** The hash of a ledger's accounts after position, without the effects of the operations that were undecided then. Immutable. */
public final class DecidedAccounts {
    private final long position;
    private final long hash;

    /** Ascending, and without the evicted operations. */
    final long[] undecidedPositions;

    /** position is that of the last executed operation, or a later one before the next. */
    public DecidedAccounts(long position, Accounts accounts, DependencyGraph graph) {
        this.position = position;
        graph.resolveDecidedChecks();
        hash = accounts.getHash()
                + accounts.openHolds.getHash()
                - accounts.sums.hashUndecidedAmounts(StateHashes::hashAmount);
        undecidedPositions = graph.listResidentPositions();
    }

    public long getPosition() {
        return position;
    }

    long getHash() {
        return hash;
    }

    /** Returns whether the operations that the history of ledger shows as committed since this state lead to later. Both must have the same evicted operations. It blocks. */
    public boolean leadsTo(DecidedAccounts later, HistoryScanner scanner, int ledger) {
        var operation = new Operation();
        var in = new ByteReader();
        long expectedHash = hash;
        for (long undecidedPosition : undecidedPositions) {
            if (later.isDecided(undecidedPosition)) {
                expectedHash += hashEffects(scanner.readRecord(undecidedPosition), ledger, operation, in);
            }
        }
        for (boolean found = position < later.position && scanner.seekPosition(position + 1);
                found && scanner.record.position <= later.position;
                found = scanner.next()) {
            if (later.isDecided(scanner.record.position)) {
                expectedHash += hashEffects(scanner.record, ledger, operation, in);
            }
        }
        return expectedHash == later.hash;
    }

    private boolean isDecided(long operationPosition) {
        return Arrays.binarySearch(undecidedPositions, operationPosition) < 0;
    }

    /** Returns what record adds to the hash. operation and in are buffers. */
    private static long hashEffects(HistoryRecord record, int ledger, Operation operation, ByteReader in) {
        if (record.outcome != Outcome.COMMITTED) {
            return 0;
        }
        long principal = record.decodeOperation(in, operation);
        if (operation.opensAccount()) {
            return AccountTable.hashValues(new AccountRecord(
                    operation.account, operation.openingBalance, operation.overdraftLimit, operation.state));
        }
        if (operation.updatesAccount()) {
            AccountTerms terms = record.previousTerms.applyUpdate(operation.overdraftLimit, operation.state);
            return hashTerms(operation.account, terms) - hashTerms(operation.account, record.previousTerms);
        }
        long sum = 0;
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legLedgers[leg] == ledger) {
                sum += StateHashes.hashAmount(operation.legAccounts[leg], operation.getAvailableChange(leg));
                if (operation.getHoldEffect() != HoldEffect.NONE && operation.isFirstLegOfAccount(leg)) {
                    sum += StateHashes.hashHoldChange(
                            operation.legAccounts[leg],
                            HoldChange.createForLeg(operation, leg, record.position, principal));
                }
            }
        }
        return sum;
    }

    private static long hashTerms(long account, AccountTerms terms) {
        return AccountTable.hashValues(new AccountRecord(account, 0, terms.overdraftLimit(), terms.state()));
    }
}
