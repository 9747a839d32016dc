package com.hexmoor.server.objects.tree;

import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The keys of one ledger's objects. Each has a position, number or generation, and the content's hash.
 *
 * @param incarnation see {@link LedgerTree#getIncarnation}; unless it is 0, the keys of tails, checkpoints and snapshots have it
 */
public record ObjectKeys(String ledgerCode, long incarnation) {
    static final String TAILS = "tails";
    static final String CHECKPOINTS = "checkpoints";
    static final String SNAPSHOTS = "snapshots";
    static final String NODES = "tree";
    static final String ROOTS = "roots";

    private static final int SEGMENT_DIRECTORY_SHIFT = 12;
    private static final Pattern INCARNATION_FIELD = Pattern.compile("-i([0-7][0-9a-f]{15})-[0-9a-f]{64}");

    public ObjectKeys(String ledgerCode) {
        this(ledgerCode, 0);
    }

    public String formatSegmentKey(long number, Sha256 hash, String suffix) {
        return getDirectory("history")
                + "%08x/%016x-%s%s".formatted(number >>> SEGMENT_DIRECTORY_SHIFT, number, hash, suffix);
    }

    /** The name of an id file has its positions and its hash. */
    public String formatIdKey(long lastPosition, String fileName) {
        return getDirectory("ids") + "%08x/%s".formatted(lastPosition >>> Integer.SIZE, fileName);
    }

    public String formatTailKey(long afterPosition, long lastPosition, Sha256 hash) {
        return getDirectory(TAILS) + "%016x-%016x-%s".formatted(afterPosition, lastPosition, qualifyHash(hash));
    }

    public String formatCheckpointKey(long position, Sha256 hash) {
        return getDirectory(CHECKPOINTS) + "%016x-%s.accounts".formatted(position, qualifyHash(hash));
    }

    public String formatSnapshotKey(long endPosition, String fileName, Sha256 hash) {
        return getDirectory(SNAPSHOTS) + "%016x-%s-%s".formatted(endPosition, fileName, qualifyHash(hash));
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
        return parseGeneration(root.key());
    }

    static long parseGeneration(String rootKey) {
        return parseRootField(rootKey, 0);
    }

    static long parseEndPosition(ObjectRef root) {
        return parseEndPosition(root.key());
    }

    static long parseEndPosition(String rootKey) {
        return parseRootField(rootKey, 1);
    }

    static long parseIncarnation(String key) {
        Matcher matcher = INCARNATION_FIELD.matcher(key);
        return matcher.find() ? HexFormat.fromHexDigitsToLong(matcher.group(1)) : 0;
    }

    private String qualifyHash(Sha256 hash) {
        return incarnation == 0 ? hash.toString() : "i%016x-%s".formatted(incarnation, hash);
    }

    private static long parseRootField(String rootKey, int index) {
        return HexFormat.fromHexDigitsToLong(
                rootKey.substring(rootKey.lastIndexOf('/') + 1).split("-", -1)[index]);
    }

    String getDirectory(String name) {
        return "ledgers/" + ledgerCode + "/" + name + "/";
    }
}
