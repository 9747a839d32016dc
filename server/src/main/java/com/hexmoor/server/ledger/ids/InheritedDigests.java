package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.Disk;

/**
 * Marks the files of digests that came in a snapshot. No sibling has certified them, so a replica that used them would repeat their
 * source's error, and confirm it. A marker is an empty file, and lasts while a restart can find a manifest that names the marked file.
 */
public final class InheritedDigests {
    private static final String MARKER_SUFFIX = ".inherited";

    private InheritedDigests() {}

    /** Durably marks every file of digests in directory, which holds the id files of a snapshot that no index has opened yet. */
    public static void markFiles(Disk disk, String directory) {
        for (String name : disk.list(directory)) {
            if (name.endsWith(DigestFile.SUFFIX)) {
                disk.open(directory + "/" + formatMarkerName(name)).close();
                disk.syncDirectory(directory);
            }
        }
    }

    static String formatMarkerName(String fileName) {
        return fileName + MARKER_SUFFIX;
    }

    /** Returns the name of the file that name marks, or name if it is no marker. */
    static String removeMarkerSuffix(String name) {
        return name.endsWith(MARKER_SUFFIX) ? name.substring(0, name.length() - MARKER_SUFFIX.length()) : name;
    }
}
