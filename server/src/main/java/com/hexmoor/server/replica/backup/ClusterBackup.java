package com.hexmoor.server.replica.backup;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.StateArchiver;
import java.util.List;

/** The archive of a cluster, as the source of a restore. It is only read. Methods block, and throw ArchiveException. */
public final class ClusterBackup {
    private final Archive source;
    private final List<LedgerBackup> ledgers;

    public ClusterBackup(Archive source, List<String> ledgerCodes) {
        this.source = source;
        ledgers =
                ledgerCodes.stream().map(code -> new LedgerBackup(source, code)).toList();
    }

    /** Returns the last position through which the archive has every operation of all ledgers, with its outcome. */
    public long findCompletePosition() {
        return ledgers.stream().mapToLong(LedgerBackup::findEndPosition).min().orElseThrow();
    }

    /** Returns the ledgers, which can be copied in parallel. */
    public List<LedgerBackup> getLedgers() {
        return ledgers;
    }

    /** Completes target after the ledgers. timeMillis is the batch time at the restored position. */
    public void copyTokens(Archive target, long timeMillis) {
        StateArchiver.copyState(source, target, timeMillis);
    }
}
