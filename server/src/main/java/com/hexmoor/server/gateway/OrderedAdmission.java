package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Admission that keeps a connection's order across retries. A refusal fences only its cause, so an operation that
 * avoids an unavailable or overloaded ledger is never refused for it.
 */
final class OrderedAdmission {
    private final AdmissionControl admission;

    OrderedAdmission(AdmissionControl admission) {
        this.admission = admission;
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
        for (int index = 0; index < operation.participantCount; index++) {
            int ledger = operation.participants[index];
            if (admission.isLedgerRefusal(ledger, refusal)) {
                fences.fenceLedger(ledger, refusal);
                return;
            }
            // A saturated account waits for some other ledger, so a fence here would spread that ledger's outage.
            if (admission.isSaturationRefusal(ledger, refusal)) {
                return;
            }
        }
        fences.fenceAllLedgers(refusal);
    }
}
