package com.hexmoor.server.objects.tree;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import java.util.HexFormat;

/** The keys of one ledger's objects. Each has a position, number or generation, and the content's hash. */
public record ObjectKeys(String ledgerCode) {
    static final String TAILS = "tails";
    static final String CHECKPOINTS = "checkpoints";
    static final String SNAPSHOTS = "snapshots";
    static final String NODES = "tree";
    static final String ROOTS = "roots";

    private static final int SEGMENT_DIRECTORY_SHIFT = 12;

    public String formatSegmentKey(long number, Sha256 hash, String suffix) {
        return getDirectory("history")
                + "%08x/%016x-%s%s".formatted(number >>> SEGMENT_DIRECTORY_SHIFT, number, hash, suffix);
    }

    /** The name of an id file has its positions and its hash. */
    public String formatIdKey(long lastPosition, String fileName) {
        return getDirectory("ids") + "%08x/%s".formatted(lastPosition >>> Integer.SIZE, fileName);
    }

    public String formatTailKey(long afterPosition, long lastPosition, Sha256 hash) {
        return getDirectory(TAILS) + "%016x-%016x-%s".formatted(afterPosition, lastPosition, hash);
    }

    public String formatCheckpointKey(long position, Sha256 hash) {
        return getDirectory(CHECKPOINTS) + "%016x-%s.accounts".formatted(position, hash);
    }

    public String formatSnapshotKey(long endPosition, String fileName, Sha256 hash) {
        return getDirectory(SNAPSHOTS) + "%016x-%s-%s".formatted(endPosition, fileName, hash);
    }

    /** Returns the key of the only mutable object, in which the replica on a node records which objects it has found in the store. */
    public String formatProgressKey(int nodeIndex) {
        return getProgressDirectory() + nodeIndex;
    }

    public String getProgressDirectory() {
        return getDirectory("replicas");
    }

    String formatNodeKey(long generation, Sha256 hash) {
        return formatNodePrefix(generation) + hash;
    }

    String formatNodePrefix(long generation) {
        return getDirectory(NODES) + "%016x-".formatted(generation);
    }

    String formatRootKey(long generation, long endPosition, Sha256 hash) {
        return getDirectory(ROOTS) + "%016x-%016x-%s".formatted(generation, endPosition, hash);
    }

    static long parseGeneration(ObjectRef root) {
        return parseRootField(root, 0);
    }

    static long parseEndPosition(ObjectRef root) {
        return parseRootField(root, 1);
    }

    private static long parseRootField(ObjectRef root, int index) {
        return HexFormat.fromHexDigitsToLong(
                root.key().substring(root.key().lastIndexOf('/') + 1).split("-", -1)[index]);
    }

    String getDirectory(String name) {
        return "ledgers/" + ledgerCode + "/" + name + "/";
    }
}
