package com.hexmoor.server.objects.manifest;

import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Records that a branch continues a manifest of an earlier one. Branch ids are random, so until a branch has published a manifest,
 * nothing else tells its proposed roots from those of an abandoned log. Methods block, and throw ArchiveException.
 */
public final class LaterBranches {
    private static final String DIRECTORY = "branches/";
    private static final Pattern NAME = Pattern.compile("[0-7][0-9a-f]{15}-[0-9a-f]{16}");
    private static final int DIGIT_COUNT = 16;

    private LaterBranches() {}

    static void recordBranch(Archive store, long manifestNumber, long branchId) {
        store.create(DIRECTORY + "%016x-%016x".formatted(manifestNumber, branchId), ArchiveContent.of(new byte[1]));
    }

    /** Returns the ids of the branches that continue a manifest of store whose number is at least minManifestNumber. */
    public static Stream<Long> readBranchIds(Archive store, long minManifestNumber) {
        return store.listConfirmed(DIRECTORY).stream()
                .filter(NAME.asMatchPredicate())
                .filter(name -> HexFormat.fromHexDigitsToLong(name, 0, DIGIT_COUNT) >= minManifestNumber)
                .map(name -> HexFormat.fromHexDigitsToLong(name.substring(DIGIT_COUNT + 1)));
    }
}
