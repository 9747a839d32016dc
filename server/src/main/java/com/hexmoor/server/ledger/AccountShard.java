package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.AccountQueue;
import com.hexmoor.server.graph.BalanceObserver;
import com.hexmoor.server.graph.Entry;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.QueuePool;
import com.hexmoor.server.graph.Scheduling;
import com.hexmoor.server.storage.AccountTable;
import com.hexmoor.server.wire.ResultStream;
import java.math.BigInteger;

/**
 * The accounts that one worker owns, and the rules for checking and changing them.
 *
 * <p>While an account has a queue, the queue holds its balance. Its limit and state stay in the table, as of the last
 * executed operation and assuming that no undecided close commits.
 */
final class AccountShard implements QueuePool.Owner {
    private static final int PREFETCH_RUN = 512;

    final AccountTable table = new AccountTable();
    final QueuePool queues;
    final PlanVolumes volumes = new PlanVolumes();

    private final long[] prefetchNumbers = new long[PREFETCH_RUN];

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    // The opening balances since start, as sums of their upper and lower halves, which cannot wrap.
    private long issuedUpper;
    private long issuedLower;

    AccountShard(Scheduling scheduling) {
        queues = new QueuePool(scheduling, this);
    }

    static int getShard(long account, int shardCount) {
        return shardCount == 1 ? 0 : (((int) AccountTable.hashAccount(account) & 0xFFFF) * shardCount) >>> 16;
    }

    BigInteger getIssuedSinceStart() {
        return BigInteger.valueOf(issuedUpper).shiftLeft(32).add(BigInteger.valueOf(issuedLower));
    }

    /** Loads the checks' accounts. Independent loads overlap cache misses, which evaluation would take one at a time. */
    void prefetchAccounts(PlanShard planShard) {
        for (int start = 0; start < planShard.checkCount; start += PREFETCH_RUN) {
            int count = Math.min(planShard.checkCount - start, PREFETCH_RUN);
            for (int item = 0; item < count; item++) {
                prefetchNumbers[item] = planShard.checks[start + item].account;
            }
            prefetchAccounts(prefetchNumbers, count);
        }
    }

    /** Loads the accounts of evaluated checks again; another worker may have evaluated them. */
    void prefetchSlots(PlanShard planShard) {
        long sum = 0;
        for (int index = 0; index < planShard.checkCount; index++) {
            long slot = planShard.checks[index].slot;
            sum += slot < 0 ? 0 : table.getBalance(slot) + table.getQueue(slot);
        }
        prefetchSum += sum;
    }

    /** Sets check's read as of the last executed operation, and changes nothing. */
    void evaluate(PlannedCheck check) {
        if (!prepareCheck(check)) {
            return;
        }
        int queueId = table.getQueue(check.slot);
        if (queueId == 0) {
            long balance = table.getBalance(check.slot);
            check.read = LegRead.evaluate(balance, balance, check.minimum, check.maximum, check.code);
        } else {
            check.read = queues.getQueue(queueId).evaluate(check.minimum, check.maximum, check.code);
        }
    }

    /** Like {@link #evaluate}, as if the amounts in volumes were undecided; then adds check's amount to them. */
    void evaluateWithVolumes(PlannedCheck check) {
        if (!prepareCheck(check)) {
            return;
        }
        int offset = volumes.getOffset(check.account);
        check.read = queues.evaluateWidened(
                table.getQueue(check.slot),
                table.getBalance(check.slot),
                volumes.getDebits(offset),
                volumes.getCredits(offset),
                check.minimum,
                check.maximum,
                check.code);
        if (!LegRead.isFailure(check.read)) {
            volumes.addAmount(offset, check.amount);
        }
    }

    /** Applies the effect of an evaluated check whose operation is committed. */
    void apply(PlannedCheck check) {
        long slot = check.slot;
        if (check.kind == PlannedCheck.LEG) {
            int queueId = table.getQueue(slot);
            if (queueId == 0) {
                table.setBalance(slot, table.getBalance(slot) + check.amount);
            } else {
                queues.getQueue(queueId).addCommitted(check.amount);
            }
        } else if (check.kind == PlannedCheck.OPEN) {
            table.insert(check.account, check.amount, check.overdraftLimit, check.state);
            issuedUpper += check.amount >> 32;
            issuedLower += check.amount & 0xFFFF_FFFFL;
        } else if (check.kind == PlannedCheck.UPDATE) {
            table.setTerms(
                    slot, getNewLimit(check), check.state == Operation.UNCHANGED ? table.getState(slot) : check.state);
        }
    }

    /**
     * Queues an evaluated check whose operation is undecided, unless nothing can depend on it.
     *
     * @param rejected whether the operation is certain to be rejected, so that its amount need not widen any bounds
     */
    void enqueue(PlannedCheck check, long position, boolean rejected) {
        boolean unsettled = check.read == LegRead.UNSETTLED;
        long amount = rejected ? 0 : check.amount;
        if (!unsettled && (amount == 0 || LegRead.isFailure(check.read))) {
            return;
        }
        AccountQueue queue = getOrCreateQueue(check.account, check.slot);
        int code = unsettled ? check.code : Entry.SETTLED;
        if (check.kind == PlannedCheck.UPDATE && check.state == Operation.STATE_CLOSED) {
            check.entryHandle = queue.appendClose(position, code, check.minimum, check.maximum, getNewLimit(check));
            return;
        }
        check.entryHandle = queue.append(position, amount, check.rank, code, check.minimum, check.maximum);
        if (check.kind == PlannedCheck.UPDATE && check.code != Outcome.ACCOUNT_CLOSED) {
            // Only an undecided close can still reject this update, and that close would restore the limit.
            apply(check);
        }
    }

    /** Returns the limit and frozen flag of an evaluated check's account, as the history stores them for an update. */
    long getPackedTerms(PlannedCheck check) {
        return table.getOverdraftLimit(check.slot)
                | (table.getState(check.slot) == Operation.STATE_FROZEN ? Long.MIN_VALUE : 0);
    }

    /** Reports the account as of the last executed operation, now or once the operations on it are decided. */
    void observe(long account, BalanceObserver observer, long token) {
        long slot = table.find(account);
        if (slot < 0) {
            observer.onBalance(token, account, 0, 0, ResultStream.STATE_NOT_FOUND);
        } else if (table.getQueue(slot) == 0) {
            observer.onBalance(
                    token, account, table.getBalance(slot), table.getOverdraftLimit(slot), table.getState(slot));
        } else {
            queues.getQueue(table.getQueue(slot))
                    .observe(observer, token, table.getOverdraftLimit(slot), table.getState(slot));
        }
    }

    int countWaitingReads(long account) {
        long slot = table.find(account);
        int queueId = slot < 0 ? 0 : table.getQueue(slot);
        return queueId == 0 ? 0 : queues.getQueue(queueId).getObserverCount();
    }

    /** Gives a restored account a queue with balance 0, for the checkpoint to fill. */
    AccountQueue restoreQueue(long account) {
        AccountQueue queue = queues.takeQueue(account, 0);
        table.setQueue(table.find(account), queue.getId());
        return queue;
    }

    @Override
    public void prefetchAccounts(long[] accounts, int count) {
        prefetchSum += table.prefetchAll(accounts, count);
    }

    @Override
    public void onEmpty(AccountQueue queue) {
        long slot = table.find(queue.getAccount());
        table.setBalance(slot, queue.getBalance());
        table.setQueue(slot, 0);
        queues.releaseQueue(queue);
    }

    @Override
    public void onClosed(AccountQueue queue, long overdraftLimit) {
        table.setTerms(table.find(queue.getAccount()), overdraftLimit, Operation.STATE_CLOSED);
    }

    /** Sets check's slot and interval, and returns true; if no balance matters, sets its read and returns false. */
    private boolean prepareCheck(PlannedCheck check) {
        check.slot = table.find(check.account);
        if (check.slot < 0 || check.kind == PlannedCheck.OPEN) {
            // The id check has already rejected a second open.
            check.read =
                    check.kind == PlannedCheck.OPEN ? LegRead.PASSED : LegRead.encodeFailure(Outcome.ACCOUNT_NOT_FOUND);
            return false;
        }
        if (check.kind != PlannedCheck.CONDITION) {
            setInterval(check, check.slot);
        }
        return true;
    }

    private AccountQueue getOrCreateQueue(long account, long slot) {
        int queueId = table.getQueue(slot);
        if (queueId != 0) {
            return queues.getQueue(queueId);
        }
        AccountQueue queue = queues.takeQueue(account, table.getBalance(slot));
        table.setQueue(slot, queue.getId());
        return queue;
    }

    private long getNewLimit(PlannedCheck update) {
        return update.overdraftLimit == Operation.UNCHANGED
                ? table.getOverdraftLimit(update.slot)
                : update.overdraftLimit;
    }

    /** States a leg's or an update's check as an interval for the balance; (1, 0) is the empty interval. */
    private void setInterval(PlannedCheck check, long slot) {
        int state = table.getState(slot);
        if (state == Operation.STATE_CLOSED) {
            setInterval(check, 1, 0, Outcome.ACCOUNT_CLOSED);
        } else if (check.kind == PlannedCheck.UPDATE) {
            boolean closes = check.state == Operation.STATE_CLOSED;
            setInterval(check, closes ? 0 : Long.MIN_VALUE, closes ? 0 : Long.MAX_VALUE, Outcome.BALANCE_NOT_ZERO);
        } else if (check.amount >= 0) {
            setInterval(check, Long.MIN_VALUE, Long.MAX_VALUE - check.amount, Outcome.BALANCE_OVERFLOW);
        } else if (state == Operation.STATE_FROZEN) {
            setInterval(check, 1, 0, Outcome.ACCOUNT_FROZEN);
        } else {
            setInterval(
                    check, -table.getOverdraftLimit(slot) - check.amount, Long.MAX_VALUE, Outcome.INSUFFICIENT_FUNDS);
        }
    }

    private static void setInterval(PlannedCheck check, long minimum, long maximum, int code) {
        check.minimum = minimum;
        check.maximum = maximum;
        check.code = code;
    }
}
