package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HistoryMark;
import java.util.Locale;

/** What happened to an operation, or why a call failed. */
public enum ResultCode {
    COMMITTED(Status.COMMITTED),
    ID_CONFLICT(Status.REJECTED),
    EXPIRED(Status.REJECTED),
    ACCOUNT_NOT_FOUND(Status.REJECTED),
    ACCOUNT_FROZEN(Status.REJECTED),
    ACCOUNT_BLOCKED(Status.REJECTED),
    ACCOUNT_CLOSED(Status.REJECTED),
    INSUFFICIENT_FUNDS(Status.REJECTED),
    BALANCE_OVERFLOW(Status.REJECTED),
    CONDITION_FAILED(Status.REJECTED),
    ACCOUNT_EXISTS(Status.REJECTED),
    BALANCE_NOT_ZERO(Status.REJECTED),
    /** Another resolution of the hold took effect first. */
    HOLD_RESOLVED(Status.REJECTED),
    /** Only in the log and in events: a resolution named a hold that the log lacks. */
    HOLD_NOT_OPEN(Status.REJECTED),
    /** A transfer under a standing quote failed at or after the check of an account that the token may not read. */
    REASON_WITHHELD(Status.REJECTED),
    /** A rejection whose code is newer than this library. */
    UNRECOGNIZED(Status.REJECTED),
    INVALID_TRANSFER(Status.REFUSED),
    UNBALANCED_LEGS(Status.REFUSED),
    UNKNOWN_LEDGER(Status.REFUSED),
    FORBIDDEN(Status.REFUSED),
    LEDGER_UNAVAILABLE(Status.REFUSED),
    SEQUENCER_UNAVAILABLE(Status.REFUSED),
    OVERLOADED(Status.REFUSED),
    /** The client library reached no gateway before the deadline. */
    GATEWAY_UNAVAILABLE(Status.REFUSED),
    UNAUTHENTICATED(Status.REFUSED),
    UNSUPPORTED_VERSION(Status.REFUSED),
    INVALID_REQUEST(Status.REFUSED),
    NOT_FOUND(Status.REFUSED),
    /** The cluster has lost operations that this client has seen; see {@link HistoryMark}. */
    HISTORY_LOST(Status.REFUSED),
    TIMEOUT(Status.UNKNOWN);

    private final Status status;
    private final String externalName = name().toLowerCase(Locale.ROOT);

    ResultCode(Status status) {
        this.status = status;
    }

    /** Returns the code of a decided {@link Outcome}. */
    public static ResultCode fromOutcome(int outcome) {
        return switch (Outcome.getCode(outcome)) {
            case Outcome.COMMITTED -> COMMITTED;
            case Outcome.ID_CONFLICT -> ID_CONFLICT;
            case Outcome.EXPIRED -> EXPIRED;
            case Outcome.ACCOUNT_NOT_FOUND -> ACCOUNT_NOT_FOUND;
            case Outcome.ACCOUNT_FROZEN -> ACCOUNT_FROZEN;
            case Outcome.ACCOUNT_BLOCKED -> ACCOUNT_BLOCKED;
            case Outcome.ACCOUNT_CLOSED -> ACCOUNT_CLOSED;
            case Outcome.INSUFFICIENT_FUNDS -> INSUFFICIENT_FUNDS;
            case Outcome.BALANCE_OVERFLOW -> BALANCE_OVERFLOW;
            case Outcome.CONDITION_FAILED -> CONDITION_FAILED;
            case Outcome.ACCOUNT_EXISTS -> ACCOUNT_EXISTS;
            case Outcome.BALANCE_NOT_ZERO -> BALANCE_NOT_ZERO;
            case Outcome.HOLD_NOT_OPEN -> HOLD_NOT_OPEN;
            case Outcome.REASON_WITHHELD -> REASON_WITHHELD;
            default -> UNRECOGNIZED;
        };
    }

    public static ResultCode fromError(ErrorCode code) {
        return valueOf(code.name());
    }

    public Status getStatus() {
        return status;
    }

    /** Returns true if the same request may succeed later. */
    public boolean isRetryable() {
        return switch (this) {
            case LEDGER_UNAVAILABLE, SEQUENCER_UNAVAILABLE, OVERLOADED, GATEWAY_UNAVAILABLE, TIMEOUT -> true;
            default -> false;
        };
    }

    /** Returns the name used in JSON. */
    @Override
    public String toString() {
        return externalName;
    }
}
