package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.scheduling.PendingSums;
import com.hexmoor.server.scheduling.rules.BalanceCheck;

/**
 * The running thread's shortcut for nearly all transfers. It checks and adds a leg in one visit of its account, and removes the leg
 * again if its operation needs the general path. It skips the legs that an {@link AccountPartition} has added early.
 */
public final class OrdinaryChecks extends Padded {
    private final Accounts accounts;
    private final AccountTable table;
    private final PendingSums sums;

    // The accounts of a plan's serial checks.
    private long[] serialNumbers = {};
    private long[] serialSlots = {};
    private int[] serialChecks = {};

    public OrdinaryChecks(Accounts accounts) {
        this.accounts = accounts;
        table = accounts.table;
        sums = accounts.sums;
    }

    /** Sets the slots of the serial ones of the first count checks, loads their accounts, and prepares those for writes. */
    public void prepareChecks(PlanChecks checks, int count) {
        if (!checks.hasEarlyLegs) {
            table.findAll(checks.accounts, checks.slots, 0, count);
            table.preserveForSnapshots(checks.slots, count);
            return;
        }
        if (serialChecks.length < count) {
            serialNumbers = new long[checks.accounts.length];
            serialSlots = new long[checks.accounts.length];
            serialChecks = new int[checks.accounts.length];
        }
        int serialCount = 0;
        for (int check = checks.findSerialCheck(0, count);
                check < count;
                check = checks.findSerialCheck(check + 1, count)) {
            serialNumbers[serialCount] = checks.accounts[check];
            serialChecks[serialCount++] = check;
        }
        table.findAll(serialNumbers, serialSlots, 0, serialCount);
        table.preserveForSnapshots(serialSlots, serialCount);
        for (int item = 0; item < serialCount; item++) {
            checks.slots[serialChecks[item]] = serialSlots[item];
        }
    }

    /** Sets the slots of the serial checks in [start, limit) again, after an opening may have moved them. */
    public void refreshSlots(PlanChecks checks, int start, int limit) {
        for (int check = start; check < limit; check++) {
            if (!checks.isEarly(check)) {
                checks.slots[check] = table.find(checks.accounts[check]);
            }
        }
    }

    /**
     * Adds the legs from start on to their accounts, as long as each check passes at the bounds of an account without a queue, and
     * returns the index after them. {@link #completeLegs} must follow.
     */
    public int addLegs(PlanChecks checks, int start, int limit) {
        if (checks.hasEarlyLegs) {
            return addSerialLegs(checks, start, limit);
        }
        int check = start;
        while (check < limit && tryAddLeg(checks, check)) {
            check++;
        }
        return check;
    }

    /** Keeps the legs in [start, keptLimit), and removes those that {@link #addLegs} has added from there to addedLimit. */
    public void completeLegs(PlanChecks checks, int start, int keptLimit, int addedLimit) {
        table.hashAmounts(checks.accounts, checks.amounts, start, keptLimit);
        for (int check = keptLimit; check < addedLimit; check++) {
            if (!checks.isEarly(check) && checks.amounts[check] != 0) {
                removeLeg(checks, check);
            }
        }
    }

    /** Removes the early legs in [start, limit) and sets their slots, so that the general path can evaluate them. */
    public void removeEarlyLegs(PlanChecks checks, int start, int limit) {
        if (!checks.hasEarlyLegs) {
            return;
        }
        table.findAll(checks.accounts, checks.slots, start, limit);
        for (int check = start; check < limit; check++) {
            if (checks.isEarly(check)) {
                removeLeg(checks, check);
            }
        }
    }

    private int addSerialLegs(PlanChecks checks, int start, int limit) {
        int check = checks.findSerialCheck(start, limit);
        while (check < limit && tryAddLeg(checks, check)) {
            check = checks.findSerialCheck(check + 1, limit);
        }
        return Math.min(check, limit);
    }

    private boolean tryAddLeg(PlanChecks checks, int check) {
        long amount = checks.amounts[check];
        if (amount == 0) {
            // A condition or a netted leg changes no account.
            checks.handles[check] = PlanChecks.NO_HANDLE;
            return accounts.evaluate(checks, check) >= 0;
        }
        long slot = checks.slots[check];
        if (slot < 0 || table.getState(slot) != Operation.STATE_OPEN) {
            return false;
        }
        int tag = accounts.getTag(checks.accounts[check], slot);
        long lowestBalance = sums.getLowestBalance(tag, table.getBalance(slot));
        long overdraftLimit = table.getOverdraftLimit(slot);
        if (!sums.acceptsUnorderedLeg(tag) || !BalanceCheck.passesAtLowerBound(lowestBalance, overdraftLimit, amount)) {
            return false;
        }
        if (checks.awaitsOtherLedgers(check)) {
            checks.reads[check] = BalanceCheck.encodePassingRead(lowestBalance, overdraftLimit, amount);
            tag = tag == 0 ? sums.createTag(checks.accounts[check]) : tag;
            checks.handles[check] = sums.addUnorderedLeg(tag, amount);
        }
        table.addUnhashed(slot, amount, tag);
        return true;
    }

    private void removeLeg(PlanChecks checks, int check) {
        long slot = checks.slots[check];
        table.addUnhashed(slot, -checks.amounts[check], table.getTag(slot));
        if (checks.awaitsOtherLedgers(check)) {
            sums.removeUnorderedLeg(checks.handles[check], checks.amounts[check]);
        }
    }
}
