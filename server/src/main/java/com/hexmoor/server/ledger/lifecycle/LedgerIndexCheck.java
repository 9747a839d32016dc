package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.SettingConflictException;

/** A replica's directory is named by its ledger's code, but its records by the index. Before the layout is confirmed, only they show an edit of that. */
final class LedgerIndexCheck {
    private static final int SAMPLE_BYTES = 64 << 10;

    private LedgerIndexCheck() {}

    /** Throws SettingConflictException if one of the first local records of history does not name ledger. It must precede {@link History#requireLedger}. */
    static void requireIndex(NodeRuntime runtime, History history, int ledger) {
        if (runtime.isLayoutConfirmed()
                || runtime.getCluster().layout().clusterVersion() >= ClusterVersion.LOGGED_FIRST_LAYOUT
                || history.getLocalPosition() >= history.getEndPosition()) {
            return;
        }
        byte[] records;
        try {
            records = history.readForReplay(history.getLocalPosition(), SAMPLE_BYTES);
        } catch (CorruptDataException _) {
            // The siblings make the same check, and the scrub repairs the damage.
            return;
        }
        var record = new HistoryRecord();
        var operation = new Operation();
        for (int offset = 0; offset < records.length; ) {
            offset = record.parse(records, offset);
            if (record.isMark() || record.isIdResult()) {
                continue;
            }
            record.decodeOperation(operation);
            if (operation.findParticipant(ledger) < 0) {
                throw new SettingConflictException(
                        "cluster.toml gives ledger %s index=%d, but its record at position=%d has index=%d; undo the edit of its list of ledgers"
                                .formatted(
                                        runtime.getCluster().ledgers().get(ledger),
                                        ledger,
                                        record.position,
                                        operation.participants[0]));
            }
        }
    }
}
