package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.scheduling.LegRead;
import com.hexmoor.server.scheduling.PendingSums;
import com.hexmoor.server.scheduling.rules.BalanceCheck;

/**
 * The running thread's shortcut for nearly all transfers. It checks and adds a leg in one visit of its account, and removes the leg
 * again if its operation needs the general path.
 */
public final class OrdinaryChecks extends Padded {
    private final Accounts accounts;
    private final AccountTable table;
    private final PendingSums sums;

    public OrdinaryChecks(Accounts accounts) {
        this.accounts = accounts;
        table = accounts.table;
        sums = accounts.sums;
    }

    /** Sets the slots of the first count checks, loads their accounts, and prepares those for writes. */
    public void prepareChecks(PlanChecks checks, int count) {
        table.findAll(checks.accounts, checks.slots, 0, count);
        table.preserveForSnapshots(checks.slots, count);
    }

    /** Sets the slots of the checks in [start, limit) again, after an opening may have moved them. */
    public void refreshSlots(PlanChecks checks, int start, int limit) {
        for (int check = start; check < limit; check++) {
            checks.slots[check] = table.find(checks.accounts[check]);
        }
    }

    /**
     * Adds the legs from start on to their accounts, as long as each check passes at the bounds of an account without a queue, and
     * returns the index after them. {@link #completeLegs} must follow.
     */
    public int addLegs(PlanChecks checks, int start, int limit) {
        int check = addNonzeroLegs(checks, start, limit);
        // A condition or a netted leg changes no account.
        while (check < limit && checks.amounts[check] == 0 && accounts.evaluate(checks, check) >= 0) {
            checks.handles[check] = PlanChecks.NO_HANDLE;
            check = addNonzeroLegs(checks, check + 1, limit);
        }
        return check;
    }

    /** Keeps the legs in [start, keptLimit), and removes those that {@link #addLegs} has added from there to addedLimit. */
    public void completeLegs(PlanChecks checks, int start, int keptLimit, int addedLimit) {
        table.hashAmounts(checks.accounts, checks.amounts, start, keptLimit);
        for (int check = keptLimit; check < addedLimit; check++) {
            if (checks.amounts[check] != 0) {
                removeLeg(checks, check);
            }
        }
    }

    /** Like {@link #addLegs}, but also stops at a check without an amount. The loop has no call, so its values stay in registers. */
    private int addNonzeroLegs(PlanChecks checks, int start, int limit) {
        long[] numbers = checks.accounts;
        long[] amounts = checks.amounts;
        long[] slots = checks.slots;
        for (int check = start; check < limit; check++) {
            long amount = amounts[check];
            long slot = slots[check];
            if (amount == 0 || slot < 0) {
                return check;
            }
            long[] records = table.getRecords(slot);
            int offset = (int) slot;
            int tag = sums.resolveTag(AccountTable.getTag(records, offset), numbers[check]);
            long lowestBalance = sums.getLowestBalance(tag, AccountTable.getBalance(records, offset));
            long overdraftLimit = AccountTable.getOverdraftLimit(records, offset);
            if (AccountTable.getState(records, offset) != Operation.STATE_OPEN
                    || !sums.acceptsUnorderedLeg(tag)
                    || !BalanceCheck.passesAtLowerBound(lowestBalance, overdraftLimit, amount)) {
                return check;
            }
            if (checks.awaitsOtherLedgers(check)) {
                checks.reads[check] = LegRead.encodePassingLeg(lowestBalance, overdraftLimit, amount);
                tag = tag == 0 ? sums.createTag(numbers[check]) : tag;
                checks.handles[check] = sums.addUnorderedLeg(tag, amount);
            }
            table.addUnhashed(records, offset, amount, tag);
        }
        return limit;
    }

    private void removeLeg(PlanChecks checks, int check) {
        long slot = checks.slots[check];
        table.addUnhashed(slot, -checks.amounts[check], table.getTag(slot));
        if (checks.awaitsOtherLedgers(check)) {
            sums.removeUnorderedLeg(checks.handles[check], checks.amounts[check]);
        }
    }
}
