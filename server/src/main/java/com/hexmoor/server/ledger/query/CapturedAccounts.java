package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.Query;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's accounts at one position, sorted by number: all those in some ranges, up to a last number. It is immutable after
 * {@link #undoOperations} or {@link #redoOperations}.
 */
final class CapturedAccounts {
    /** The state of a row whose account was opened after the position. */
    private static final byte OPENED_LATER = -1;

    /** The state of a row whose account had an undecided operation. Its balance holds the position of the last one. */
    private static final byte UNDECIDED = -2;

    private final long position;
    private final List<ScopeRange> ranges;
    private final long[] numbers;
    private final long[] balances;
    private final long[] overdraftLimits;
    private final byte[] states;

    /** The source of the held and incoming amounts, which few rows have. */
    private final Map<Long, AccountRecord> accountsWithHolds;
    /** The rows before this index come from an earlier pass, and are already at the position. */
    private final int firstCollectedRow;

    private final BitSet undecidedRows = new BitSet();
    private int rowCount;
    private long lastAccount;
    private boolean isFromCheckpoint;

    /** earlier, if any, has the accounts before those of collector. */
    CapturedAccounts(long position, AccountCollector collector, @Nullable CapturedAccounts earlier) {
        this.position = position;
        ranges = collector.ranges;
        firstCollectedRow = earlier == null ? 0 : earlier.rowCount;
        int capacity = firstCollectedRow + collector.finishRows();
        numbers = earlier == null ? new long[capacity] : Arrays.copyOf(earlier.numbers, capacity);
        balances = earlier == null ? new long[capacity] : Arrays.copyOf(earlier.balances, capacity);
        overdraftLimits = earlier == null ? new long[capacity] : Arrays.copyOf(earlier.overdraftLimits, capacity);
        states = earlier == null ? new byte[capacity] : Arrays.copyOf(earlier.states, capacity);
        accountsWithHolds = new HashMap<>(earlier == null ? Map.of() : earlier.accountsWithHolds);
        lastAccount = collector.getLastAccount();
        rowCount = firstCollectedRow;
        collector.visitRows(account -> numbers[rowCount++] = account.number());
        Arrays.sort(numbers, firstCollectedRow, rowCount);
        collector.visitRows(account -> {
            int row = findCollectedRow(account.number());
            balances[row] = account.available();
            setTerms(row, account.overdraftLimit(), account.state());
            if (account.hasHolds()) {
                accountsWithHolds.put(account.number(), account);
            }
        });
    }

    /** Takes collector's accounts from extent back to the position. */
    void undoOperations(HistoryScanner scanner, int ledger, CaptureExtent extent, AccountCollector collector) {
        var updatedRows = new BitSet();
        var omittedCount = new MutableLong(collector.getOmittedCount());
        extent.visitAppliedOperations(scanner, position, (record, operation) -> {
            addLegs(operation, ledger, -1);
            if (operation.opensAccount()) {
                int row = findCollectedRow(operation.account);
                if (row >= 0) {
                    updatedRows.set(row);
                    states[row] = OPENED_LATER;
                } else if (operation.account > lastAccount && collector.isSelected(operation.account)) {
                    omittedCount.decrement();
                }
            } else if (operation.updatesAccount()) {
                int row = findCollectedRow(operation.account);
                if (row >= 0 && !updatedRows.get(row)) {
                    updatedRows.set(row);
                    setTerms(row, record.previousTerms.overdraftLimit(), record.previousTerms.state());
                }
            }
        });
        extent.visitUndecidedOperations(scanner, position, (operation, undecidedPosition) -> {
            if (operation.updatesAccount()) {
                markUndecided(operation.account, undecidedPosition);
            }
            for (int leg = 0; leg < operation.legCount; leg++) {
                if (operation.legLedgers[leg] == ledger) {
                    markUndecided(operation.legAccounts[leg], undecidedPosition);
                }
            }
        });
        // If every omitted account was opened later, no further pass is needed.
        lastAccount = omittedCount.get() == 0 ? Long.MAX_VALUE : lastAccount;
        int keptCount = 0;
        for (int row = 0; row < rowCount; row++) {
            if (states[row] != OPENED_LATER) {
                undecidedRows.set(keptCount, states[row] == UNDECIDED);
                numbers[keptCount] = numbers[row];
                balances[keptCount] = balances[row];
                setTerms(keptCount++, overdraftLimits[row], states[row]);
            }
        }
        rowCount = keptCount;
    }

    /** Takes the collected accounts, which include those opened since, from checkpointPosition forward to the position. */
    void redoOperations(HistoryScanner scanner, int ledger, long checkpointPosition) {
        isFromCheckpoint = true;
        UndoLog.visitAppliedOperations(scanner, checkpointPosition, position, (_, operation) -> {
            addLegs(operation, ledger, 1);
            int row = operation.updatesAccount() ? findCollectedRow(operation.account) : -1;
            if (row >= 0) {
                AccountTerms terms = new AccountTerms(overdraftLimits[row], states[row])
                        .applyUpdate(operation.overdraftLimit, operation.state);
                setTerms(row, terms.overdraftLimit(), terms.state());
            }
        });
    }

    long getLastAccount() {
        return lastAccount;
    }

    /** Returns whether it has the rows of query's page, decided or not, and the number at which the next one starts. */
    boolean canAnswer(Query.Accounts query) {
        if (query.position() != position || !coversRanges(query.ranges())) {
            return false;
        }
        long count = 0;
        for (ScopeRange range : query.ranges()) {
            count += findRowAfter(range.lastAccount()) - findRowAfter(range.firstAccount() - 1);
            if (range.lastAccount() > lastAccount) {
                return count > query.limit();
            }
        }
        return true;
    }

    /** Returns the position of the last operation that the capture lacks for an account on query's page, or 0. */
    long findUndecidedPosition(Query.Accounts query) {
        long lastPosition = 0;
        int remainingCount = undecidedRows.isEmpty() ? 0 : query.limit();
        for (int index = 0; index < query.ranges().size() && remainingCount > 0; index++) {
            ScopeRange range = query.ranges().get(index);
            int startRow = findRowAfter(range.firstAccount() - 1);
            int count = Math.min(remainingCount, findRowAfter(range.lastAccount()) - startRow);
            for (int row = undecidedRows.nextSetBit(startRow);
                    row >= 0 && row < startRow + count;
                    row = undecidedRows.nextSetBit(row + 1)) {
                lastPosition = Math.max(lastPosition, balances[row]);
            }
            remainingCount -= count;
        }
        return lastPosition;
    }

    boolean isFromCheckpoint() {
        return isFromCheckpoint;
    }

    /** Returns the first limit accounts in pageRanges, which ascend and do not overlap. */
    Reply.Accounts readPage(List<ScopeRange> pageRanges, int limit) {
        var accounts = new ArrayList<AccountRecord>();
        for (ScopeRange range : pageRanges) {
            int endRow = findRowAfter(range.lastAccount());
            for (int row = findRowAfter(range.firstAccount() - 1); row < endRow; row++) {
                if (accounts.size() == limit) {
                    return new Reply.Accounts(position, accounts, numbers[row]);
                }
                accounts.add(readRow(row));
            }
        }
        return new Reply.Accounts(position, accounts, -1);
    }

    private boolean coversRanges(List<ScopeRange> others) {
        int index = 0;
        for (ScopeRange other : others) {
            while (index < ranges.size() && ranges.get(index).lastAccount() < other.lastAccount()) {
                index++;
            }
            if (index == ranges.size() || ranges.get(index).firstAccount() > other.firstAccount()) {
                return false;
            }
        }
        return true;
    }

    private void addLegs(Operation operation, int ledger, int sign) {
        for (int leg = 0; leg < operation.legCount; leg++) {
            int row = operation.legLedgers[leg] == ledger ? findCollectedRow(operation.legAccounts[leg]) : -1;
            if (row >= 0) {
                balances[row] += sign * operation.getAvailableChange(leg);
                if (operation.getHoldEffect() != HoldEffect.NONE) {
                    addHolds(
                            numbers[row], sign * operation.getHeldChange(leg), sign * operation.getIncomingChange(leg));
                }
            }
        }
    }

    private void addHolds(long account, long heldChange, long incomingChange) {
        AccountRecord sums = accountsWithHolds
                .getOrDefault(account, new AccountRecord(account, 0, 0, 0))
                .addAmounts(0, heldChange, incomingChange);
        if (sums.hasHolds()) {
            accountsWithHolds.put(account, sums);
        } else {
            accountsWithHolds.remove(account);
        }
    }

    private void markUndecided(long account, long undecidedPosition) {
        int row = findCollectedRow(account);
        if (row >= 0 && states[row] != OPENED_LATER) {
            states[row] = UNDECIDED;
            balances[row] = undecidedPosition;
        }
    }

    private AccountRecord readRow(int row) {
        AccountRecord collected = accountsWithHolds.get(numbers[row]);
        return collected == null
                ? new AccountRecord(numbers[row], balances[row], overdraftLimits[row], states[row])
                : collected.withAvailable(balances[row]).withTerms(overdraftLimits[row], states[row]);
    }

    private void setTerms(int row, long overdraftLimit, int state) {
        overdraftLimits[row] = overdraftLimit;
        states[row] = (byte) state;
    }

    /** Returns a negative number if this pass has no row for the account. */
    private int findCollectedRow(long number) {
        boolean isOutside =
                rowCount == firstCollectedRow || number < numbers[firstCollectedRow] || number > lastAccount;
        return isOutside ? -1 : Arrays.binarySearch(numbers, firstCollectedRow, rowCount, number);
    }

    private int findRowAfter(long number) {
        return Math.abs(Arrays.binarySearch(numbers, 0, rowCount, number) + 1);
    }
}
