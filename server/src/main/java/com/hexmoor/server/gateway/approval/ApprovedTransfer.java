package com.hexmoor.server.gateway.approval;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.cluster.tokens.Scope;
import java.util.BitSet;

/**
 * What {@link ResultRedactor} keeps of a submitted operation that has approvals.
 *
 * @param firstForeignCheck see {@link QuoteRejections#findFirstForeignCheck}
 * @param usesQuote whether this attempt has a standing quote; an earlier attempt with the same id may differ
 */
public record ApprovedTransfer(
        int firstForeignCheck, boolean usesQuote, int ledger, long idHigh, long idLow, long deadlineNanos) {
    /** scope is that of the submitter's token. */
    public static ApprovedTransfer create(Scope scope, Operation operation, BitSet approvedChecks, long deadlineNanos) {
        return new ApprovedTransfer(
                QuoteRejections.findFirstForeignCheck(scope, operation),
                QuoteRejections.usesQuote(operation, approvedChecks),
                operation.participants[0],
                operation.idHigh,
                operation.idLow,
                deadlineNanos);
    }
}
