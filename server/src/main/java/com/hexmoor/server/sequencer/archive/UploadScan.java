package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.objects.tree.UploadedPositions;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveException;

/**
 * The progress of a search for the highest position in any ledger's objects. Replicas upload without a leader, so these can
 * show a rollback that no manifest shows.
 *
 * @param lastDirectory the last ledger's directory that position covers
 */
record UploadScan(String lastDirectory, long position, boolean isComplete) {
    static final UploadScan START = new UploadScan("", 0, false);

    private static final String LEDGERS_DIRECTORY = "ledgers/";

    /** Continues until the scan is complete or a request fails. It blocks. */
    UploadScan scanStore(Archive store) {
        UploadScan scan = this;
        try {
            for (String directory : store.listConfirmed(LEDGERS_DIRECTORY)) {
                if (directory.endsWith("/") && directory.compareTo(lastDirectory) > 0) {
                    long endPosition = UploadedPositions.findHighestPosition(
                            store, directory.substring(0, directory.length() - 1));
                    scan = new UploadScan(directory, Math.max(scan.position, endPosition), false);
                }
            }
            return new UploadScan(scan.lastDirectory, scan.position, true);
        } catch (ArchiveException unavailable) {
            return scan;
        }
    }
}
