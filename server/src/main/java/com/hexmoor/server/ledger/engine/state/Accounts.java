package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.SipHash;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.scheduling.AccountQueue;
import com.hexmoor.server.scheduling.BalanceObserver;
import com.hexmoor.server.scheduling.Entry;
import com.hexmoor.server.scheduling.EvictedOperations;
import com.hexmoor.server.scheduling.EvictedSums;
import com.hexmoor.server.scheduling.HoldChange;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.PendingSums;
import com.hexmoor.server.scheduling.QueuePool;
import com.hexmoor.server.scheduling.ReservedBounds;
import com.hexmoor.server.scheduling.Scheduling;
import com.hexmoor.server.scheduling.TermsStore;
import com.hexmoor.server.scheduling.rules.AccountTerms;
import com.hexmoor.server.scheduling.rules.BalanceCheck;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's accounts. It evaluates checks on them, and applies the effects.
 *
 * <p>An account's tag in the table names its {@link PendingSums}, which says what its balance in the table means. Its limit
 * and state stay in the table, as {@link TermsStore} describes.
 */
public final class Accounts extends Padded implements QueuePool.Owner, PendingSums.Store, EvictedOperations.Store {
    public final AccountTable table;
    public final QueuePool queues;
    public final OpenHolds openHolds = new OpenHolds();
    final PendingSums sums;
    public final Scheduling scheduling;

    private final BalanceCheck rule = new BalanceCheck();

    private BigInteger restoredIssued = BigInteger.ZERO;

    // The opening balances since start, as sums of their upper and lower halves, which cannot wrap.
    private long issuedUpper;
    private long issuedLower;

    public Accounts(NodeRuntime runtime) {
        scheduling = Scheduling.readSetting(runtime.getCluster().settings());
        table = new AccountTable(SipHash.create(runtime.getCluster()));
        queues = new QueuePool(scheduling, this);
        queues.setTermsStore(this);
        sums = new PendingSums(queues, this);
    }

    /** Returns the sum of all opening balances. */
    public BigInteger getIssued() {
        return BigInteger.valueOf(issuedUpper)
                .shiftLeft(32)
                .add(BigInteger.valueOf(issuedLower))
                .add(restoredIssued);
    }

    /**
     * Returns the sum of the balances and the undecided amounts, less the opening balances, modulo 2^64. It is 0 whenever the
     * graph is drained, because a transfer's legs on a ledger add up to 0.
     */
    public long getImbalance() {
        return table.getBalanceSum()
                + queues.getUnstoredSum()
                - ((issuedUpper << 32) + issuedLower + restoredIssued.longValue());
    }

    public long getCount() {
        return table.getAccountCount();
    }

    /** Returns the number of accounts that have undecided operations or waiting reads. */
    public int getUndecidedCount() {
        return sums.getTagCount();
    }

    /** Returns the hash of the table, which is the hash of the accounts when no operation is undecided. */
    public long getHash() {
        return table.getHash();
    }

    /** Sizes the empty table for accountCount accounts. */
    public void reserveCapacity(int accountCount) {
        table.reserveCapacity(accountCount);
    }

    public void restoreAccount(AccountRecord account) {
        table.put(account);
    }

    public void restoreIssued(BigInteger issued) {
        restoredIssued = issued;
    }

    /** Declares that the restored accounts equal the last checkpoint. */
    public void markCheckpointed() {
        table.markCheckpointed();
    }

    /** Sets and returns check's read as of the last executed operation. Changes no account. */
    public long evaluate(PlanChecks checks, int check) {
        long slot = checks.slots[check];
        int kind = checks.getKind(check);
        long read;
        if (kind == PlanChecks.LEG && slot >= 0 && table.getState(slot) == Operation.STATE_OPEN) {
            rule.setForLegOnOpenAccount(table.getOverdraftLimit(slot), checks.amounts[check]);
            read = evaluateRule(checks, check);
        } else {
            read = evaluateUncommon(checks, check);
        }
        checks.reads[check] = read;
        return read;
    }

    /** Applies the effect of an evaluated check whose operation is committed. */
    public void apply(PlanChecks checks, int check) {
        if (checks.hasHoldChange(check)) {
            applyHoldChange(checks.accounts[check], checks.getHoldChange(check));
        } else if (checks.getKind(check) != PlanChecks.LEG) {
            applyAdministration(checks, check);
            return;
        }
        long slot = checks.slots[check];
        int tag = getTag(checks.accounts[check], slot);
        AccountQueue queue = sums.findQueue(tag);
        if (queue == null) {
            // Dropping a stale tag spares the account's next check a cache miss.
            table.addToBalanceAndSetTag(slot, checks.amounts[check], tag);
        } else {
            queue.addCommitted(checks.amounts[check]);
        }
    }

    /** Adds the amount of a passed check whose operation is undecided, and sets its handle. */
    public void addPassedCheck(PlanChecks checks, int check, long position) {
        long slot = checks.slots[check];
        long amount = checks.amounts[check];
        if (checks.hasHoldChange(check)) {
            AccountQueue queue = getOrCreateQueue(checks.accounts[check], slot);
            checks.handles[check] = queue.append(position, amount, checks.getRank(check), Entry.SETTLED, 0, 0);
            queue.addHoldChange(checks.getHoldChange(check));
            return;
        }
        if (amount == 0) {
            checks.handles[check] = PlanChecks.NO_HANDLE;
            return;
        }
        int tag = getOrCreateTag(checks.accounts[check], slot);
        checks.handles[check] = sums.addPassedLeg(tag, table.getBalance(slot), position, checks.getRank(check), amount);
        table.addToBalanceAndSetTag(slot, amount, tag);
        AccountQueue queue = sums.findQueue(tag);
        if (queue != null) {
            queue.addUnstoredAmount(-amount);
        }
    }

    /**
     * Queues an evaluated check whose operation is undecided, unless nothing can depend on it, and sets its handle.
     *
     * @param rejected whether the operation is certain to be rejected, so that its amount need not widen any bounds
     */
    public void enqueue(PlanChecks checks, int check, long position, boolean rejected) {
        if (checks.reads[check] == LegRead.UNSETTLED) {
            appendUnsettled(checks, check, position, rejected);
        } else if (rejected || LegRead.isFailure(checks.reads[check])) {
            checks.handles[check] = PlanChecks.NO_HANDLE;
        } else if (checks.getKind(check) == PlanChecks.UPDATE) {
            appendUpdate(checks, check, position, Entry.SETTLED);
        } else {
            addPassedCheck(checks, check, position);
        }
    }

    /** Returns the terms of an existing account, before its undecided updates. */
    public AccountTerms getTerms(long account) {
        long slot = table.find(account);
        return new AccountTerms(table.getOverdraftLimit(slot), table.getState(slot));
    }

    /** Reports the account as of the last executed operation, now or once the operations on it are decided. Returns the handle of a read that waits, or else 0. */
    public int observe(long account, BalanceObserver observer, long itemId) {
        long slot = table.find(account);
        if (slot < 0) {
            observer.onBalance(itemId, AccountRecord.createNotFound(account));
        } else if (hasEvictedEntries(account)) {
            observer.onBalance(itemId, new AccountRecord(account, 0, 0, ResultStream.STATE_RETRY));
        } else if (getTag(account, slot) == 0) {
            observer.onBalance(itemId, table.readAccount(slot));
        } else {
            return getOrCreateQueue(account, slot).observe(observer, itemId, table.readAccount(slot));
        }
        return 0;
    }

    public int countWaitingReads(long account) {
        long slot = table.find(account);
        AccountQueue queue = slot < 0 ? null : sums.findQueue(getTag(account, slot));
        return queue == null ? 0 : queue.getObserverCount();
    }

    /** Gives a restored account a queue with balance 0, for the checkpoint to fill. */
    public AccountQueue restoreQueue(long account) {
        long slot = table.find(account);
        AccountQueue queue = getOrCreateQueue(account, slot, 0);
        queue.addUnstoredAmount(-table.getBalance(slot));
        return queue;
    }

    @Override
    public long getBalance(long account) {
        return table.getBalance(table.find(account));
    }

    @Override
    public void findSlots(long[] accounts, long[] slots, int count) {
        table.findAll(accounts, slots, 0, count);
    }

    @Override
    public void addToBalance(long slot, long amount) {
        table.addToBalance(slot, amount);
    }

    @Override
    public void updateEvicted(long account, EvictedSums evicted, long committedAmount, long committedReservedChange) {
        long slot = table.find(account);
        AccountQueue queue = sums.findQueue(getTag(account, slot));
        if (queue == null) {
            table.addToBalance(slot, committedAmount);
        } else {
            queue.replaceEvicted(evicted, committedAmount, committedReservedChange);
        }
    }

    @Override
    public void onEmpty(AccountQueue queue) {
        table.setBalance(table.find(queue.getAccount()), sums.releaseQueue(queue));
    }

    @Override
    public long getOverdraftLimit(long account) {
        return getTerms(account).overdraftLimit();
    }

    @Override
    public int getState(long account) {
        return getTerms(account).state();
    }

    @Override
    public void applyUpdate(long account, long overdraftLimit, int state) {
        AccountTerms terms = getTerms(account).applyUpdate(overdraftLimit, state);
        table.setTerms(table.find(account), terms.overdraftLimit(), terms.state());
    }

    @Override
    public void applyHoldChange(long account, HoldChange change) {
        table.addToHolds(table.find(account), change.getHeldChange(), change.getIncomingChange());
        openHolds.applyChange(account, change);
    }

    @Override
    public void bindLeg(long account, long amount, boolean overridesState, Entry entry) {
        rule.setForLeg(getOverdraftLimit(account), getState(account), amount, overridesState);
        entry.setCheck(rule.code, rule.minimum, rule.maximum);
    }

    @Override
    public void bindUpdate(long account, int newState, Entry entry) {
        rule.setForUpdate(getState(account), newState);
        entry.setCheck(rule.code, rule.minimum, rule.maximum);
    }

    private long evaluateUncommon(PlanChecks checks, int check) {
        long slot = checks.slots[check];
        int kind = checks.getKind(check);
        if (kind == PlanChecks.OPEN || kind == PlanChecks.NETTED_LEG) {
            // The id check has already rejected a second open.
            return LegRead.PASSED;
        }
        if (slot < 0) {
            return LegRead.encodeFailure(Outcome.ACCOUNT_NOT_FOUND);
        }
        if (kind == PlanChecks.UNCHECKED_RESOLUTION_LEG) {
            return LegRead.PASSED;
        }
        if (kind == PlanChecks.RESOLUTION_LEG) {
            return evaluateResolution(checks, check);
        }
        loadRule(checks, check);
        return evaluateRule(checks, check);
    }

    /**
     * Enforces that only an open hold is resolved. The leg passes if the hold has committed with the same part for the account, and no earlier
     * resolution has ended that part. It is unsettled while the hold is undecided on this replica.
     */
    private long evaluateResolution(PlanChecks checks, int check) {
        long account = checks.accounts[check];
        HoldChange resolution = checks.getHoldChange(check);
        HoldChange stored = openHolds.findChange(account, resolution.holdPosition());
        if (stored != null && stored.computeHash(account) != -resolution.computeHash(account)) {
            return LegRead.HOLD_NOT_OPEN;
        }
        long decidedRead = stored != null ? LegRead.PASSED : LegRead.HOLD_NOT_OPEN;
        // A fresh key proves that the queue has no other resolution of the hold.
        if (stored != null && !checks.isIdPending(check)) {
            return decidedRead;
        }
        if (stored == null && queues.evicted != null && queues.evicted.isUndecided(resolution.holdPosition())) {
            decidedRead = LegRead.UNSETTLED;
            queues.evicted.awaitOutcome(resolution.holdPosition(), () -> settleResolution(account, resolution));
        }
        AccountQueue queue = sums.findQueue(getTag(account, checks.slots[check]));
        return queue == null ? decidedRead : queue.evaluateResolution(resolution, decidedRead);
    }

    /** Settles the leg of resolution, if it still waits, once its evicted hold is decided. */
    private void settleResolution(long account, HoldChange resolution) {
        AccountQueue queue = sums.findQueue(getTag(account, table.find(account)));
        if (queue != null) {
            long partHash = resolution.computePartHash(account);
            queue.settleResolution(partHash, isHoldOpen(account, resolution.holdPosition(), partHash));
        }
    }

    @Override
    public boolean isHoldOpen(long account, long holdPosition, long partHash) {
        HoldChange stored = openHolds.findChange(account, holdPosition);
        return stored != null && stored.computeHash(account) == partHash;
    }

    private long evaluateRule(PlanChecks checks, int check) {
        long slot = checks.slots[check];
        int tag = loadTag(checks.accounts[check], slot);
        ReservedBounds reserved = findReservedBounds(checks, check, sums.findQueue(tag));
        if (reserved == null) {
            return sums.evaluate(tag, table.getBalance(slot), rule.minimum, rule.maximum, rule.code);
        }
        boolean isFinal = reserved.narrowCheck(rule.minimum, rule.maximum, rule.code);
        long read = sums.evaluate(tag, table.getBalance(slot), reserved.minimum, reserved.maximum, reserved.code);
        return isFinal || read >= 0 ? read : LegRead.UNSETTLED;
    }

    /** Returns the bounds at the end of the account's queue, or null if holds cannot affect check. */
    private @Nullable ReservedBounds findReservedBounds(PlanChecks checks, int check, @Nullable AccountQueue queue) {
        long addedAmount =
                checks.hasHoldChange(check) ? checks.getHoldChange(check).getReservedChange() : 0;
        long decidedAmount = table.getReservedAmount(checks.accounts[check]);
        if ((addedAmount | decidedAmount) == 0 && (queue == null || !queues.hasHoldChanges())) {
            return null;
        }
        var bounds = new ReservedBounds(queue, decidedAmount, addedAmount);
        return bounds.isZero() ? null : bounds;
    }

    private void appendUnsettled(PlanChecks checks, int check, long position, boolean rejected) {
        long amount = rejected ? 0 : checks.amounts[check];
        AccountQueue queue = getOrCreateQueue(checks.accounts[check], checks.slots[check]);
        int rank = checks.getRank(check);
        if (checks.getKind(check) == PlanChecks.RESOLUTION_LEG) {
            checks.handles[check] = queue.appendResolution(position, amount, rank, checks.getHoldChange(check));
            if (!rejected) {
                queue.addHoldChange(checks.getHoldChange(check));
            }
            return;
        }
        loadRule(checks, check);
        if (checks.getKind(check) == PlanChecks.UPDATE) {
            appendUpdate(checks, check, position, queue.hasUndecidedUpdate() ? Entry.UNBOUND : rule.code);
        } else if (checks.getKind(check) != PlanChecks.CONDITION && queue.hasUndecidedUpdate()) {
            checks.handles[check] = queue.appendUnboundLeg(
                    position, amount, rank, checks.getCheckedAmount(check), checks.overridesState(check));
        } else {
            checks.handles[check] = queue.append(position, amount, rank, rule.code, rule.minimum, rule.maximum);
        }
        ReservedBounds reserved = findReservedBounds(checks, check, queue);
        if (reserved != null) {
            queue.addReservedBounds(reserved);
        }
        if (checks.hasHoldChange(check) && !rejected) {
            queue.addHoldChange(checks.getHoldChange(check));
        }
    }

    private void appendUpdate(PlanChecks checks, int check, long position, int code) {
        checks.handles[check] = getOrCreateQueue(checks.accounts[check], checks.slots[check])
                .appendUpdate(
                        position,
                        code,
                        rule.minimum,
                        rule.maximum,
                        checks.getOverdraftLimit(check),
                        checks.getState(check));
    }

    private void applyAdministration(PlanChecks checks, int check) {
        if (checks.getKind(check) == PlanChecks.OPEN) {
            long balance = checks.amounts[check];
            table.insert(checks.accounts[check], balance, checks.getOverdraftLimit(check), checks.getState(check));
            issuedUpper += balance >> 32;
            issuedLower += balance & 0xFFFF_FFFFL;
        } else if (checks.getKind(check) == PlanChecks.UPDATE) {
            applyUpdate(checks.accounts[check], checks.getOverdraftLimit(check), checks.getState(check));
        }
    }

    /** Returns the balance of an account that has a tag, without the amounts of its undecided operations. */
    long computeDecidedBalance(long account) {
        int tag = getTag(account, table.find(account));
        AccountQueue queue = sums.findQueue(tag);
        return queue == null ? sums.getDecidedBalance(tag) : queue.sumCommittedAmounts();
    }

    int getTag(long account, long slot) {
        return sums.resolveTag(table.getTag(slot), account);
    }

    /** Like {@link #getTag}, for a check. An account with evicted entries gets a queue for their bounds, which the next drain releases if it is empty. */
    int loadTag(long account, long slot) {
        if (queues.evicted != null && sums.findQueue(getTag(account, slot)) == null && hasEvictedEntries(account)) {
            getOrCreateQueue(account, slot);
        }
        return getTag(account, slot);
    }

    boolean hasEvictedEntries(long account) {
        return queues.evicted != null && queues.evicted.findSums(account) != null;
    }

    /** The caller stores the tag. */
    private int getOrCreateTag(long account, long slot) {
        int tag = getTag(account, slot);
        return tag == 0 ? sums.createTag(account) : tag;
    }

    private AccountQueue getOrCreateQueue(long account, long slot) {
        return getOrCreateQueue(account, slot, table.getBalance(slot));
    }

    private AccountQueue getOrCreateQueue(long account, long slot, long balance) {
        int tag = getOrCreateTag(account, slot);
        table.setTag(slot, tag);
        return sums.getOrCreateQueue(tag, balance);
    }

    /** Sets rule to a check of an existing account. */
    private void loadRule(PlanChecks checks, int check) {
        long slot = checks.slots[check];
        switch (checks.getKind(check)) {
            case PlanChecks.LEG, PlanChecks.HOLD_LEG ->
                rule.setForLeg(
                        table.getOverdraftLimit(slot),
                        table.getState(slot),
                        checks.getCheckedAmount(check),
                        checks.overridesState(check));
            case PlanChecks.CONDITION -> rule.setForCondition(checks.getMinimum(check), checks.getMaximum(check));
            case PlanChecks.UPDATE -> rule.setForUpdate(table.getState(slot), checks.getState(check));
            default -> throw new IllegalStateException("check kind=" + checks.getKind(check) + " reads no account");
        }
    }
}
