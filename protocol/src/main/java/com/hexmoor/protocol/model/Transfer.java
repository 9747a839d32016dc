package com.hexmoor.protocol.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An atomic movement of money. The legs on each ledger must sum to zero. It has up to 64 legs, or 1,024 if it names only one ledger.
 *
 * @param reference at most 140 bytes of UTF-8
 * @param expiresAt the transfer is rejected if its batch's time is at or after this; kept to the microsecond
 * @param approvals up to 4 opaque approvals of other members' debits; they are not part of the id's content, and the log omits them
 * @param data at most 1,024 bytes of UTF-8, such as remittance information; unlike reference, it is not in statements
 * @param override whether the legs treat frozen and blocked accounts as open; it needs an unscoped admin token
 */
public record Transfer(
        TransferId id,
        List<Leg> legs,
        List<Condition> conditions,
        @Nullable String reference,
        @Nullable Instant expiresAt,
        List<String> approvals,
        @Nullable String data,
        boolean override)
        implements LedgerOperation {
    public Transfer {
        legs = List.copyOf(legs);
        conditions = List.copyOf(conditions);
        approvals = List.copyOf(approvals);
    }

    public Transfer(
            TransferId id,
            List<Leg> legs,
            List<Condition> conditions,
            @Nullable String reference,
            @Nullable Instant expiresAt) {
        this(id, legs, conditions, reference, expiresAt, List.of(), null, false);
    }

    public static Transfer of(TransferId id, Leg... legs) {
        return new Transfer(id, List.of(legs), List.of(), null, null);
    }

    /** Creates a transfer of a positive amount between two accounts of one ledger. */
    public static Transfer of(TransferId id, String ledger, long debitAccount, long creditAccount, long amount) {
        if (amount <= 0) {
            throw new IllegalArgumentException("amount=" + amount + " is not positive");
        }
        return of(id, new Leg(ledger, debitAccount, -amount), new Leg(ledger, creditAccount, amount));
    }

    public Transfer withConditions(Condition... newConditions) {
        return new Transfer(id, legs, List.of(newConditions), reference, expiresAt, approvals, data, override);
    }

    public Transfer withReference(String newReference) {
        return new Transfer(id, legs, conditions, newReference, expiresAt, approvals, data, override);
    }

    public Transfer withExpiry(Instant newExpiresAt) {
        return new Transfer(id, legs, conditions, reference, newExpiresAt, approvals, data, override);
    }

    public Transfer withApprovals(String... newApprovals) {
        return new Transfer(id, legs, conditions, reference, expiresAt, List.of(newApprovals), data, override);
    }

    public Transfer withData(@Nullable String newData) {
        return new Transfer(id, legs, conditions, reference, expiresAt, approvals, newData, override);
    }

    public Transfer withOverride(boolean newOverride) {
        return new Transfer(id, legs, conditions, reference, expiresAt, approvals, data, newOverride);
    }

    /** Returns a hold of this transfer. A null resolver stands for the submitter. */
    public Hold withHold(Instant until, @Nullable String resolver) {
        return new Hold(this, until, resolver);
    }
}
