package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.cli.verify.LogRecord;

/** Checks that a restored cluster's published order starts with that of the original cluster. */
final class RestoreChecker {
    private final LongPages hashesByPosition = new LongPages();

    void acceptOriginal(LogRecord record) {
        hashesByPosition.set(record.position, hashRecord(record));
    }

    void compareRestored(LogRecord record, AuditReport report) {
        report.addChecks(Promise.RESTORED_PREFIX, 1);
        if (hashesByPosition.get(record.position) != hashRecord(record)) {
            report.addViolation(Promise.RESTORED_PREFIX, "position " + record.position + " differs after the restore");
        }
    }

    private static long hashRecord(LogRecord record) {
        return Fingerprints.appendValue(
                ObservationChecker.hashRecord(
                        record.operation, record.outcome, record.timeMillis, record.originalPosition),
                record.principal);
    }
}
