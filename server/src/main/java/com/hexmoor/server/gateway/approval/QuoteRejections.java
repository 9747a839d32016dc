package com.hexmoor.server.gateway.approval;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.cluster.tokens.Scope;
import java.util.BitSet;

/**
 * Keeps a rejection under a standing quote from showing whether a check of an account outside the token's scope passed. A quote serves any
 * number of transfers, so one bit from each would reveal the balance. Such a check's failure and every later failure therefore look alike.
 *
 * <p>Checks are numbered in the order of execution: the legs from 0, and the conditions from FIRST_CONDITION.
 */
public final class QuoteRejections {
    private static final int NO_HIDDEN_CHECK = Integer.MAX_VALUE;

    private static final int FIRST_CONDITION = Outcome.MAX_INDEX + 1;

    private QuoteRejections() {}

    /** Returns the first check whose result a token with scope must not learn. approvedChecks is as in {@link RecordPayload}. */
    public static int findFirstHiddenCheck(Scope scope, Operation operation, BitSet approvedChecks) {
        return usesQuote(operation, approvedChecks) ? findFirstForeignCheck(scope, operation) : NO_HIDDEN_CHECK;
    }

    static boolean usesQuote(Operation operation, BitSet approvedChecks) {
        return approvedChecks.get(RecordPayload.getQuoteBit(operation));
    }

    /** Returns the first check of an account outside scope that operation debits or conditions. */
    static int findFirstForeignCheck(Scope scope, Operation operation) {
        int firstCheck = NO_HIDDEN_CHECK;
        for (int index = operation.conditionCount - 1; index >= 0; index--) {
            if (!scope.allowsAccount(operation.conditionLedgers[index], operation.conditionAccounts[index])) {
                firstCheck = FIRST_CONDITION + index;
            }
        }
        for (int leg = 0; leg < operation.legCount; leg++) {
            if (operation.legAmounts[leg] < 0
                    && !scope.allowsAccount(operation.legLedgers[leg], operation.legAccounts[leg])) {
                firstCheck = Math.min(firstCheck, findFirstLegOfAccount(operation, leg));
            }
        }
        return firstCheck;
    }

    /** Returns outcome as its submitter may see it. */
    public static int redactOutcome(int outcome, int firstHiddenCheck) {
        if (firstHiddenCheck == NO_HIDDEN_CHECK) {
            return outcome;
        }
        int conditionIndex = Outcome.getConditionIndex(outcome);
        int failedCheck = conditionIndex >= 0 ? FIRST_CONDITION + conditionIndex : Outcome.getLegIndex(outcome);
        if (failedCheck < firstHiddenCheck) {
            return outcome;
        }
        return Outcome.isDuplicate(outcome) ? Outcome.markDuplicate(Outcome.REASON_WITHHELD) : Outcome.REASON_WITHHELD;
    }

    /** An account's net amount is checked at its first leg, which may be a credit. */
    private static int findFirstLegOfAccount(Operation operation, int leg) {
        int firstLeg = 0;
        while (operation.legAccounts[firstLeg] != operation.legAccounts[leg]
                || operation.legLedgers[firstLeg] != operation.legLedgers[leg]) {
            firstLeg++;
        }
        return firstLeg;
    }
}
