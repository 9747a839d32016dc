package com.hexmoor.server.gateway.approval;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.Terms;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decides which terms are valid, and which transfers they allow. Each check describes the first failure, or returns null. */
public final class ApprovalRules {
    private ApprovalRules() {}

    /** Checks everything in terms except the submitter, the ledgers and the account numbers. */
    public static @Nullable String findDefect(Terms terms) {
        var accounts = new HashSet<Request.AccountKey>();
        int debitCount = 0;
        for (int index = 0; index < terms.legs().size(); index++) {
            Terms.NetAmount leg = terms.legs().get(index);
            if (leg.amount() == 0 || leg.amount() == Long.MIN_VALUE) {
                return "legs[" + index + "].amount=" + leg.amount() + " must have a magnitude from 1 to 2^63-1";
            }
            if (!accounts.add(new Request.AccountKey(leg.ledger(), leg.account()))) {
                return "legs[" + index + "] repeats an account; state its net amount in one leg";
            }
            debitCount += leg.amount() < 0 ? 1 : 0;
        }
        for (int index = 0; index < terms.conditions().size(); index++) {
            Terms.BalanceCondition condition = terms.conditions().get(index);
            if (condition.minimum() == Long.MIN_VALUE && condition.maximum() == Long.MAX_VALUE) {
                return "conditions[" + index + "] needs a min_balance or a max_balance";
            }
        }
        if (terms.expiresAtMicros() == Operation.NO_EXPIRY) {
            return "expires_at is out of range";
        }
        if (terms.isReusable() && (debitCount != 1 || terms.legs().size() < 2)) {
            return "legs of a reusable approval must be one debit and at least one credit";
        }
        return debitCount == 0 ? "legs has no debit" : null;
    }

    /** Checks a valid operation against valid terms, and adds the debits and conditions that they authorize to approvedChecks. */
    static @Nullable String findMismatch(Terms terms, String submitter, Operation operation, BitSet approvedChecks) {
        if (!operation.allowsApprovals()) {
            return "does not cover this kind of operation";
        }
        if (!terms.submitter().equals(submitter)) {
            return "names another submitter";
        }
        if (!terms.isReusable() && (terms.idHigh() != operation.idHigh || terms.idLow() != operation.idLow)) {
            return "names another transfer_id";
        }
        if (operation.expiresAtMicros > terms.expiresAtMicros()) {
            return "needs the transfer to have an expires_at no later than "
                    + Instant.EPOCH.plus(terms.expiresAtMicros(), ChronoUnit.MICROS);
        }
        String holdMismatch = findHoldMismatch(terms.hold(), submitter, operation);
        if (holdMismatch != null) {
            return holdMismatch;
        }
        String mismatch =
                terms.isReusable() ? findQuoteMismatch(terms, operation) : findAmountMismatch(terms, operation);
        if (mismatch != null) {
            return mismatch;
        }
        for (Terms.NetAmount debit : terms.legs()) {
            for (int leg = 0; debit.amount() < 0 && leg < operation.legCount; leg++) {
                if (operation.legAmounts[leg] < 0 && isOnAccount(operation, leg, debit)) {
                    approvedChecks.set(leg);
                }
            }
        }
        for (int index = 0; index < terms.conditions().size(); index++) {
            if (!markCondition(terms.conditions().get(index), operation, approvedChecks)) {
                return "needs the transfer to repeat its conditions[" + index + "]";
            }
        }
        return null;
    }

    /** Returns the accounts of the legs and conditions of terms. */
    public static Set<Request.AccountKey> collectAccounts(Terms terms) {
        var accounts = new LinkedHashSet<Request.AccountKey>();
        terms.legs().forEach(leg -> accounts.add(new Request.AccountKey(leg.ledger(), leg.account())));
        terms.conditions()
                .forEach(condition -> accounts.add(new Request.AccountKey(condition.ledger(), condition.account())));
        return accounts;
    }

    private static @Nullable String findHoldMismatch(
            Terms.@Nullable HoldTerm term, String submitter, Operation operation) {
        boolean isHold = operation.getHoldEffect() == HoldEffect.RESERVE;
        if (term == null) {
            return isHold ? "has no hold term, so it covers no hold" : null;
        }
        if (!isHold || !term.resolver().equals(operation.resolver.isEmpty() ? submitter : operation.resolver)) {
            return "covers only a hold with the resolver " + term.resolver();
        }
        return operation.holdUntilMicros > term.untilMicros()
                ? "needs hold.until to be no later than " + Instant.EPOCH.plus(term.untilMicros(), ChronoUnit.MICROS)
                : null;
    }

    private static @Nullable String findAmountMismatch(Terms terms, Operation operation) {
        for (int index = 0; index < terms.legs().size(); index++) {
            Terms.NetAmount leg = terms.legs().get(index);
            long netAmount = computeNetAmount(operation, leg);
            if (netAmount != leg.amount()) {
                return "has legs[" + index + "].amount=" + leg.amount()
                        + ", but the transfer's net amount on that account is " + netAmount;
            }
        }
        return null;
    }

    private static @Nullable String findQuoteMismatch(Terms terms, Operation operation) {
        Terms.NetAmount debit = terms.legs().stream()
                .filter(leg -> leg.amount() < 0)
                .findFirst()
                .orElseThrow();
        long netDebit = computeNetAmount(operation, debit);
        if (netDebit >= 0 || netDebit < debit.amount()) {
            return "allows a debit from 1 to " + -debit.amount() + ", but the transfer's net amount on that account is "
                    + netDebit;
        }
        for (int index = 0; index < terms.legs().size(); index++) {
            Terms.NetAmount credit = terms.legs().get(index);
            long netAmount = computeNetAmount(operation, credit);
            if (credit.amount() > 0 && isProductLess(netAmount, -debit.amount(), credit.amount(), -netDebit)) {
                return "demands " + credit.amount() + " in legs[" + index + "] for a debit of " + -debit.amount()
                        + ", but the transfer credits " + netAmount + " for " + -netDebit;
            }
        }
        return null;
    }

    /** Compares the exact 128-bit products. */
    private static boolean isProductLess(long firstLeft, long firstRight, long secondLeft, long secondRight) {
        long firstHigh = Math.multiplyHigh(firstLeft, firstRight);
        long secondHigh = Math.multiplyHigh(secondLeft, secondRight);
        return firstHigh != secondHigh
                ? firstHigh < secondHigh
                : Long.compareUnsigned(firstLeft * firstRight, secondLeft * secondRight) < 0;
    }

    /** A partial sum may wrap, but validation has shown that the net amount fits. */
    private static long computeNetAmount(Operation operation, Terms.NetAmount term) {
        long netAmount = 0;
        for (int leg = 0; leg < operation.legCount; leg++) {
            netAmount += isOnAccount(operation, leg, term) ? operation.legAmounts[leg] : 0;
        }
        return netAmount;
    }

    private static boolean isOnAccount(Operation operation, int leg, Terms.NetAmount term) {
        return operation.legAccounts[leg] == term.account() && operation.legLedgers[leg] == term.ledger();
    }

    /** Only the same bounds are authorized, because others would reveal the balance. Returns whether operation has them. */
    private static boolean markCondition(Terms.BalanceCondition term, Operation operation, BitSet approvedChecks) {
        boolean isRepeated = false;
        for (int index = 0; index < operation.conditionCount; index++) {
            if (operation.conditionLedgers[index] == term.ledger()
                    && operation.conditionAccounts[index] == term.account()
                    && operation.conditionMinimums[index] == term.minimum()
                    && operation.conditionMaximums[index] == term.maximum()) {
                approvedChecks.set(operation.legCount + index);
                isRepeated = true;
            }
        }
        return isRepeated;
    }
}
