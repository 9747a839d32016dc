package com.hexmoor.server.replica.backup;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.ArchivedState;
import com.hexmoor.server.sequencer.StateArchiver;
import java.util.List;

/** The archive of a cluster, as the source of a restore. It is only read. Methods block, and throw ArchiveException. */
public final class ClusterBackup {
    private final ArchivedState state;
    private final long position;
    private final List<LedgerBackup> ledgers;

    public ClusterBackup(Archive source) {
        state = ArchivedState.read(source);
        List<LedgerBackup> known = state.layout().ledgers().stream()
                .map(code -> new LedgerBackup(source, code))
                .toList();
        long completePosition =
                known.stream().mapToLong(LedgerBackup::findEndPosition).reduce(state.position(), Math::min);
        position = completePosition;
        ledgers = known.stream()
                .takeWhile(ledger -> ledger.existsAt(completePosition))
                .toList();
        if (ledgers.isEmpty()) {
            throw new IllegalArgumentException("the archive has no complete position yet");
        }
    }

    /** Returns the last position through which the archive has every operation, with its outcome, ledgers and principal. */
    public long getPosition() {
        return position;
    }

    /** Returns the text of cluster.toml, which may also list ledgers that were added after the position. */
    public String getConfiguration() {
        return state.configuration();
    }

    /** Returns the ledgers that exist at the position. They can be copied in parallel. */
    public List<LedgerBackup> getLedgers() {
        return ledgers;
    }

    /** Completes target after the ledgers. timeMillis is the batch time at the position. */
    public void copyTokens(Archive target, long timeMillis) {
        StateArchiver.writeRestoredState(target, state.tokens(), timeMillis);
    }
}
