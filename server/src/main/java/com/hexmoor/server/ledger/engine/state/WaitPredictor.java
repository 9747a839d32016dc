package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.scheduling.AccountQueue;
import com.hexmoor.server.scheduling.StalledAccounts;
import com.hexmoor.server.scheduling.rules.BalanceCheck;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells admission whether an operation that is not yet sequenced could wait for a stalled one on this ledger. None of this
 * affects an outcome.
 *
 * <p>A debit that it clears is executed only later, so it is reserved until then, for at most two generations. Credits are not
 * reserved, and so a check that could start to wait because of one, such as a debit that now fails, counts as waiting.
 */
public final class WaitPredictor {
    private static final long GENERATION_NANOS = 500_000_000;

    /** The debits of a generation's further accounts are cleared without a reservation. */
    private static final int MAX_RESERVED_ACCOUNTS = 8192;
    /** A generation's further debits stay reserved until it expires. */
    private static final int MAX_RELEASABLE_DEBITS = 8192;

    private record DebitKey(long idHigh, long idLow, long account) {}

    /** The debits that were cleared in one generation. Only accounts that may be stalled have any. */
    private static final class Reservations {
        final Map<Long, Long> sumsByAccount = new HashMap<>();
        final Map<DebitKey, Long> releasableDebits = new HashMap<>();

        void reserveDebit(DebitKey key, long amount) {
            if (sumsByAccount.size() >= MAX_RESERVED_ACCOUNTS && !sumsByAccount.containsKey(key.account)) {
                return;
            }
            sumsByAccount.merge(key.account, amount, WaitPredictor::addSaturating);
            if (releasableDebits.size() < MAX_RELEASABLE_DEBITS) {
                releasableDebits.merge(key, amount, WaitPredictor::addSaturating);
            }
        }

        void releaseEqualDebit(DebitKey key, long amount) {
            if (releasableDebits.getOrDefault(key, 0L) == amount) {
                releaseDebit(key);
            }
        }

        void releaseDebit(DebitKey key) {
            Long amount = releasableDebits.remove(key);
            if (amount != null) {
                sumsByAccount.computeIfPresent(
                        key.account, (_, sum) -> sum < amount ? Long.valueOf(sum - amount) : null);
            }
        }
    }

    private final int ledger;
    private final Accounts accounts;

    private final StalledAccounts stalledAccounts;

    private final BalanceCheck rule = new BalanceCheck();
    /** The debits of the current operation, by account. */
    private final Map<Long, Long> debits = new HashMap<>();

    private Reservations reserved = new Reservations();
    private Reservations previouslyReserved = new Reservations();
    private long generation;

    public WaitPredictor(int ledger, Accounts accounts, StalledAccounts stalledAccounts) {
        this.ledger = ledger;
        this.accounts = accounts;
        this.stalledAccounts = stalledAccounts;
    }

    public void expireReservations(long nowNanos) {
        if (nowNanos / GENERATION_NANOS != generation) {
            previouslyReserved = nowNanos / GENERATION_NANOS == generation + 1 ? reserved : new Reservations();
            reserved = new Reservations();
            generation = nowNanos / GENERATION_NANOS;
        }
    }

    public boolean hasReleasableDebits() {
        return !reserved.releasableDebits.isEmpty() || !previouslyReserved.releasableDebits.isEmpty();
    }

    /** Ends the reservation on account of the transfer with idHigh and idLow, if it has one. */
    public void releaseDebit(long idHigh, long idLow, long account) {
        var key = new DebitKey(idHigh, idLow, account);
        reserved.releaseDebit(key);
        previouslyReserved.releaseDebit(key);
    }

    /** Returns false if each check of a valid operation passes under every outcome, or has no stalled operation before it. */
    public boolean predictWait(Operation operation, long nowNanos) {
        expireReservations(nowNanos);
        if (operation.resolvesHold()) {
            return false;
        }

        if (operation.updatesAccount()) {
            long slot = findUndecidedSlot(operation.ledger, operation.account);
            return slot >= 0
                    && mayWait(
                            operation.account, slot, rule.setForUpdate(accounts.table.getState(slot), operation.state));
        }
        return operation.checksBalances() && (hasWaitingCondition(operation) || !tryReserveLegs(operation));
    }

    private boolean hasWaitingCondition(Operation transfer) {
        for (int index = 0; index < transfer.conditionCount; index++) {
            long account = transfer.conditionAccounts[index];
            long slot = findUndecidedSlot(transfer.conditionLedgers[index], account);
            if (slot >= 0) {
                long minimum = addSaturating(transfer.conditionMinimums[index], -getReservedAmount(account));
                if (transfer.conditionMaximums[index] != Long.MAX_VALUE
                        || mayWait(account, slot, rule.setForCondition(minimum, Long.MAX_VALUE))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean tryReserveLegs(Operation transfer) {
        debits.clear();
        for (int leg = 0; leg < transfer.legCount; leg++) {
            long account = transfer.legAccounts[leg];
            long slot = findUndecidedSlot(transfer.legLedgers[leg], account);
            if (slot < 0) {
                continue;
            }
            long amount = computeNetAmount(transfer, account);
            if (amount < 0) {
                // A repeated probe replaces its reservation. Another amount is another transfer's, which may execute.
                var key = new DebitKey(transfer.idHigh, transfer.idLow, account);
                reserved.releaseEqualDebit(key, amount);
                previouslyReserved.releaseEqualDebit(key, amount);
                debits.put(account, amount);
                amount = addSaturating(amount, getReservedAmount(account));
            }
            rule.setForLeg(
                    accounts.table.getOverdraftLimit(slot),
                    accounts.table.getState(slot),
                    amount,
                    transfer.overridesState);
            if (mayWait(account, slot, rule)) {
                return false;
            }
        }
        debits.forEach((account, amount) ->
                reserved.reserveDebit(new DebitKey(transfer.idHigh, transfer.idLow, account), amount));
        return true;
    }

    private long computeNetAmount(Operation transfer, long account) {
        long amount = 0;
        for (int leg = 0; leg < transfer.legCount; leg++) {
            amount += transfer.legLedgers[leg] == ledger && transfer.legAccounts[leg] == account
                    ? transfer.legAmounts[leg]
                    : 0;
        }
        return amount;
    }

    /** Returns the slot of account if it is on this ledger and may have stalled operations, or else -1. */
    private long findUndecidedSlot(int accountLedger, long account) {
        long slot = accountLedger == ledger ? accounts.table.find(account) : -1;
        return slot >= 0
                        && (stalledAccounts.mayBeStalled(accounts.getTag(account, slot))
                                || accounts.hasEvictedEntries(account))
                ? slot
                : -1;
    }

    private boolean mayWait(long account, long slot, BalanceCheck check) {
        int tag = accounts.loadTag(account, slot);
        AccountQueue queue = accounts.sums.findQueue(tag);
        if (check.minimum > check.maximum) {
            // The account's state fails the check, unless an undecided update changes it.
            return queue != null && queue.hasUndecidedUpdate();
        }
        long read = queue == null
                ? accounts.sums.evaluate(tag, accounts.table.getBalance(slot), check.minimum, check.maximum, check.code)
                : queue.estimateRead(check.minimum, check.maximum, check.code);
        return read < 0;
    }

    private long getReservedAmount(long account) {
        return addSaturating(
                reserved.sumsByAccount.getOrDefault(account, 0L),
                previouslyReserved.sumsByAccount.getOrDefault(account, 0L));
    }

    /** The result can be negated. */
    private static long addSaturating(long first, long second) {
        return second < 0
                ? Math.max(first, -Long.MAX_VALUE - second) + second
                : Math.min(first, Long.MAX_VALUE - second) + second;
    }
}
