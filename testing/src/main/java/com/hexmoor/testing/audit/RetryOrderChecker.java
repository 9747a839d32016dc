package com.hexmoor.testing.audit;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks the order of a library client that retries refusals. The client hides which refusals it retried, and a transfer
 * that is refused for a saturated account may be overtaken. An update never is, by an operation that names its ledger.
 */
final class RetryOrderChecker {
    private final AuditWorkload workload;
    private final AuditReport report;
    private final Operation operation = new Operation();

    /** For each connection and ledger, the position of the latest update. */
    private final Map<Integer, long[]> updatePositionsByConnection = new HashMap<>();

    RetryOrderChecker(AuditWorkload workload, AuditReport report) {
        this.workload = workload;
        this.report = report;
    }

    /** Takes the final results in submission order. */
    void checkResult(int connection, int submission, int key, long result) {
        int outcome = Recording.getOutcome(result);
        // These outcomes do not give the position of the submission's first sequenced attempt.
        boolean isRepeat = Outcome.isDuplicate(outcome) || outcome == Outcome.ID_CONFLICT;
        if (connection > Recording.FIRST_RETRYING_CONNECTION || isRepeat) {
            return;
        }
        long[] updatePositions =
                updatePositionsByConnection.computeIfAbsent(connection, _ -> new long[workload.getLedgerCount()]);
        workload.fillOperation(key, operation);
        long updatePosition = 0;
        for (int index = 0; index < operation.participantCount; index++) {
            updatePosition = Math.max(updatePosition, updatePositions[operation.participants[index]]);
        }
        long position = Recording.getPosition(result);
        report.addChecks(Promise.RETRY_ORDER, updatePosition == 0 ? 0 : 1);
        if (position <= updatePosition) {
            report.addViolation(
                    Promise.RETRY_ORDER,
                    "submission " + submission + " has position " + position
                            + ", but its client's earlier update of the same ledger has position " + updatePosition);
        }
        if (operation.type == Operation.UPDATE_ACCOUNT) {
            updatePositions[operation.ledger] = position;
        }
    }
}
