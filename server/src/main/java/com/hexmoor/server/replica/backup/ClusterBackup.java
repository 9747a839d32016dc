package com.hexmoor.server.replica.backup;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.ArchivedState;
import com.hexmoor.server.sequencer.StateArchiver;
import com.hexmoor.server.storage.archive.RestoreSource;
import java.util.List;
import java.util.UUID;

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

    /**
     * Makes target sufficient for the new cluster to start, given every ledger's image, and returns the batch time at the
     * position. sourceUrl and sourceId are where its nodes find this backup.
     */
    public long completeImages(Archive target, List<LedgerBackup.CopiedImage> images, String sourceUrl, UUID sourceId) {
        long timeMillis = images.stream()
                .mapToLong(LedgerBackup.CopiedImage::timeMillis)
                .max()
                .orElseThrow();
        new RestoreSource(
                        sourceUrl,
                        sourceId,
                        position,
                        images.stream().map(LedgerBackup.CopiedImage::inherited).toList(),
                        false)
                .write(target);
        StateArchiver.writeRestoredState(target, state.tokens().retainLedgers(ledgers.size()), timeMillis);
        return timeMillis;
    }
}
