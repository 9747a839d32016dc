package com.hexmoor.server.engine.state;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.engine.rules.BalanceCheck;
import com.hexmoor.server.graph.AccountQueue;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells admission whether an operation that is not yet sequenced could wait for an undecided one on this ledger. None of this
 * affects an outcome.
 *
 * <p>A debit that it clears is executed only later, so it is reserved for one to two generations. Credits are not reserved, and
 * so a check that could start to wait because of one, such as a debit that now fails, counts as waiting.
 */
public final class WaitPredictor {
    private static final long GENERATION_NANOS = 500_000_000;
    private static final int MAX_RESERVED_ACCOUNTS = 8192;

    private final int ledger;
    private final Accounts accounts;
    private final BalanceCheck rule = new BalanceCheck();
    /** The debits of the current operation, by account. */
    private final Map<Long, Long> debits = new HashMap<>();

    // The sums of the cleared debits, by account. Only accounts with undecided operations have one.
    private Map<Long, Long> reserved = new HashMap<>();
    private Map<Long, Long> previouslyReserved = Map.of();
    private long generation;

    public WaitPredictor(int ledger, Accounts accounts) {
        this.ledger = ledger;
        this.accounts = accounts;
    }

    /** Returns false if each check of a valid operation passes under every outcome, or has no undecided operation before it. */
    public boolean predictWait(Operation operation, long nowNanos) {
        if (nowNanos / GENERATION_NANOS != generation) {
            previouslyReserved = nowNanos / GENERATION_NANOS == generation + 1 ? reserved : Map.of();
            reserved = new HashMap<>();
            generation = nowNanos / GENERATION_NANOS;
        }
        return switch (operation.type) {
            case TRANSFER -> hasWaitingCondition(operation) || !tryReserveLegs(operation);
            case UPDATE_ACCOUNT -> {
                long slot = findUndecidedSlot(operation.ledger, operation.account);
                yield slot >= 0
                        && mayWait(
                                operation.account,
                                slot,
                                rule.setForUpdate(accounts.table.getState(slot), operation.state));
            }
            case OPEN_ACCOUNT, CREATE_LEDGER -> false;
        };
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
                debits.put(account, amount);
                amount = addSaturating(amount, getReservedAmount(account));
            }
            rule.setForLeg(accounts.table.getOverdraftLimit(slot), accounts.table.getState(slot), amount);
            boolean isFull = amount < 0 && reserved.size() >= MAX_RESERVED_ACCOUNTS && !reserved.containsKey(account);
            if (isFull || mayWait(account, slot, rule)) {
                return false;
            }
        }
        debits.forEach((account, amount) -> reserved.merge(account, amount, WaitPredictor::addSaturating));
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

    /** Returns the slot of account if it is on this ledger and has undecided operations, or else -1. */
    private long findUndecidedSlot(int accountLedger, long account) {
        long slot = accountLedger == ledger ? accounts.table.find(account) : -1;
        return slot >= 0 && accounts.getTag(account, slot) != 0 ? slot : -1;
    }

    private boolean mayWait(long account, long slot, BalanceCheck check) {
        int tag = accounts.getTag(account, slot);
        AccountQueue queue = accounts.sums.findQueue(tag);
        if (check.minimum > check.maximum) {
            // The account's state fails the check, unless an undecided update changes it.
            return queue != null && queue.hasUndecidedUpdate();
        }
        long minimum = queue == null ? check.minimum : addSaturating(check.minimum, -queue.estimateLowerBoundGain());
        return accounts.sums.evaluate(tag, accounts.table.getBalance(slot), minimum, check.maximum, check.code) < 0;
    }

    private long getReservedAmount(long account) {
        return addSaturating(reserved.getOrDefault(account, 0L), previouslyReserved.getOrDefault(account, 0L));
    }

    /** The result can be negated. */
    private static long addSaturating(long first, long second) {
        return second < 0
                ? Math.max(first, -Long.MAX_VALUE - second) + second
                : Math.min(first, Long.MAX_VALUE - second) + second;
    }
}
