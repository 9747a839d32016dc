package com.hexmoor.protocol.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's consent to debits that the principal submitter submits.
 *
 * @param transferId the only id that the approval serves, with exactly the net amounts of legs; null if reusable
 * @param reusable whether this is a standing quote: any number of transfers up to its size each, at its rate or a better one
 * @param expiresAt the latest expiry that a transfer may have
 * @param legs the approver's whole side: its debits, and the credits that it demands
 * @param conditions conditions that the transfer must repeat
 * @param hold if present, the approval serves only such holds, and otherwise none
 */
public record ApprovalTerms(
        String submitter,
        @Nullable TransferId transferId,
        boolean reusable,
        Instant expiresAt,
        List<Leg> legs,
        List<Condition> conditions,
        @Nullable HoldTerms hold) {
    public ApprovalTerms {
        legs = List.copyOf(legs);
        conditions = List.copyOf(conditions);
    }

    public ApprovalTerms(
            String submitter,
            @Nullable TransferId transferId,
            boolean reusable,
            Instant expiresAt,
            List<Leg> legs,
            List<Condition> conditions) {
        this(submitter, transferId, reusable, expiresAt, legs, conditions, null);
    }

    public static ApprovalTerms forTransfer(String submitter, TransferId transferId, Instant expiresAt, Leg... legs) {
        return new ApprovalTerms(submitter, transferId, false, expiresAt, List.of(legs), List.of());
    }

    /** Creates a standing quote, whose legs are one debit and at least one credit. */
    public static ApprovalTerms forQuote(String submitter, Instant expiresAt, Leg... legs) {
        return new ApprovalTerms(submitter, null, true, expiresAt, List.of(legs), List.of());
    }

    public ApprovalTerms withConditions(Condition... newConditions) {
        return new ApprovalTerms(submitter, transferId, reusable, expiresAt, legs, List.of(newConditions), hold);
    }

    /** A null resolver stands for the submitter. */
    public ApprovalTerms withHold(Instant until, @Nullable String resolver) {
        return new ApprovalTerms(
                submitter, transferId, reusable, expiresAt, legs, conditions, new HoldTerms(until, resolver));
    }
}
