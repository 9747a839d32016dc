package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.wire.ClusterHealth;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admission that keeps a connection's order across retries. A refusal fences only its cause, so an operation that
 * avoids an unavailable or overloaded ledger is never refused for it.
 */
final class OrderedAdmission {
    private final AdmissionControl admission;
    private final RelayViews relayViews;
    private final int targetDelayMillis;

    OrderedAdmission(GatewaySettings settings, AdmissionControl admission, RelayViews relayViews) {
        this.admission = admission;
        this.relayViews = relayViews;
        targetDelayMillis = settings.targetDelayMillis();
    }

    /** Counts operation as in flight and returns null, or returns why it is refused. */
    Reply.@Nullable Failure admitOperation(Submission submission, Operation operation) {
        RefusalFences fences = submission.connection().fences;
        Reply.Failure refusal = fences == null ? null : fences.findRefusal(operation);
        if (refusal == null) {
            refusal = admission.admitOperation(submission, operation);
            if (refusal != null && fences != null) {
                fenceCause(fences, operation, refusal);
            }
        }
        return refusal;
    }

    private void fenceCause(RefusalFences fences, Operation operation, Reply.Failure refusal) {
        boolean hasLedgerCause = false;
        for (int index = 0; index < operation.participantCount; index++) {
            int ledger = operation.participants[index];
            if (isCause(ledger, refusal)) {
                fences.fenceLedger(ledger, refusal);
                hasLedgerCause = true;
            } else {
                // A saturated account waits for some other ledger, so a fence here would spread that ledger's outage.
                hasLedgerCause |= refusal.code() == ErrorCode.OVERLOADED && isSaturated(relayViews.getLedger(ledger));
            }
        }
        if (!hasLedgerCause) {
            fences.fenceAllLedgers(refusal);
        }
    }

    private boolean isCause(int ledger, Reply.Failure refusal) {
        ClusterHealth.Ledger view = relayViews.getLedger(ledger);
        if (refusal.code() != ErrorCode.OVERLOADED) {
            return refusal.code() == ErrorCode.LEDGER_UNAVAILABLE && !view.available();
        }
        return refusal.equals(admission.findLaggingLedger(List.of(new Request.AccountKey(ledger, 0))))
                || (view.lagMillis() > targetDelayMillis && !isSaturated(view));
    }

    private static boolean isSaturated(ClusterHealth.Ledger view) {
        return view.saturated() || !view.saturatedAccounts().isEmpty();
    }
}
