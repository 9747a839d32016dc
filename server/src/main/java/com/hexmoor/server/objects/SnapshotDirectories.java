package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.Archive;
import java.util.HexFormat;
import java.util.List;

/** The directories of a ledger's snapshots in the archive, whose names start with the snapshot's end position. */
public final class SnapshotDirectories {
    private SnapshotDirectories() {}

    public static String formatDirectory(String ledgerCode, long endPosition, int uploadId, int nodeIndex) {
        return "%s%016x-%08x%08x/".formatted(getRoot(ledgerCode), endPosition, uploadId, nodeIndex);
    }

    /** Returns the directories, complete or not, the newest first. It blocks, and throws ArchiveException. */
    public static List<String> listDirectories(Archive archive, String ledgerCode) {
        return archive.list(getRoot(ledgerCode), "", Integer.MAX_VALUE).reversed().stream()
                .filter(name -> name.matches("[0-9a-f]{16}-[0-9a-f]{16}/"))
                .map(name -> getRoot(ledgerCode) + name)
                .toList();
    }

    public static long parseEndPosition(String directory) {
        return HexFormat.fromHexDigitsToLong(directory.split("/", -1)[3], 0, 16);
    }

    private static String getRoot(String ledgerCode) {
        return "ledgers/" + ledgerCode + "/snapshots/";
    }
}
