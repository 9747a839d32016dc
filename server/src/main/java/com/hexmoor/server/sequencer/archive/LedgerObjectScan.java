package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.objects.SnapshotDirectories;
import com.hexmoor.server.runtime.Archive;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Finds how far the ledgers' tails, segments, common checkpoints and snapshots reach. Replicas upload them independently of
 * the sequencers' state, and a log that continued before their end would mix its objects with them. For one thread.
 */
final class LedgerObjectScan {
    private final Set<String> scannedLedgers = new HashSet<>();
    private long position;

    /**
     * Returns the highest of those positions and knownPosition. It blocks, and throws ArchiveException; the next call then
     * skips the ledgers that are done, so that frequent failures do not prevent the result in a cluster with many ledgers.
     */
    long findLastPosition(Archive store, long knownPosition) {
        Archive archive = store.excludeRestoreSource();
        position = Math.max(position, knownPosition);
        for (String ledgerCode : ArchivedHistory.listLedgerCodes(archive)) {
            if (!scannedLedgers.contains(ledgerCode)) {
                scanLedger(archive, ledgerCode);
                scannedLedgers.add(ledgerCode);
            }
        }
        return position;
    }

    private void scanLedger(Archive archive, String ledgerCode) {
        var history = new ArchivedHistory(archive, ledgerCode);
        addListedPosition(history::findLastTailPosition);
        addListedPosition(() -> new CommonCheckpoints(archive, ledgerCode).findAtOrBefore(Long.MAX_VALUE));
        addListedPosition(() -> SnapshotDirectories.listDirectories(archive, ledgerCode).stream()
                .mapToLong(SnapshotDirectories::parseEndPosition)
                .reduce(0, Math::max));
        List<Long> segmentEnds = history.listSegmentEnds(position, Long.MAX_VALUE);
        if (!segmentEnds.isEmpty()) {
            position = segmentEnds.getLast();
        }
    }

    /** A name has no checksum, so a second listing must reach its position too. */
    private void addListedPosition(LongSupplier listPosition) {
        long listedPosition = listPosition.getAsLong();
        if (listedPosition > position) {
            position = Math.max(position, Math.min(listedPosition, listPosition.getAsLong()));
        }
    }
}
