package com.hexmoor.testing.history;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Hold;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.Transfer;
import org.jspecify.annotations.Nullable;

/** One operation that a client sent once, and the result that it got, if any. */
public final class Submission {
    /** A principal's operation. The system treats two equal values as repeats of each other. */
    record Content(String principal, LedgerOperation operation) {
        Content {
            // An opening claims its account number for all principals.
            principal = operation instanceof AccountOpening ? "" : principal;
            operation = switch (operation) {
                case Transfer transfer -> transfer.withApprovals();
                case Hold hold -> hold.transfer().withApprovals().withHold(hold.until(), hold.resolver());
                default -> operation;
            };
        }
    }

    private final String principal;
    private final Content content;
    private final long connectionId;
    private final long observedPosition;
    private volatile @Nullable Result result;

    Submission(String principal, LedgerOperation operation, long connectionId, long observedPosition) {
        this.principal = principal;
        this.content = new Content(principal, operation);
        this.connectionId = connectionId;
        this.observedPosition = observedPosition;
    }

    String getPrincipal() {
        return principal;
    }

    Content getContent() {
        return content;
    }

    long getConnectionId() {
        return connectionId;
    }

    /** Returns the highest position that any client had seen when this was sent. */
    long getObservedPosition() {
        return observedPosition;
    }

    @Nullable
    Result getResult() {
        return result;
    }

    void setResult(Result result) {
        this.result = result;
    }

    boolean isRefused() {
        Result current = result;
        return current != null && current.status() == Status.REFUSED;
    }

    @Override
    public String toString() {
        return "submission of " + content + " on connectionId=" + connectionId + " with " + result;
    }
}
