package com.hexmoor.server.ledger.ids;

import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sealed id files that the checkpoint of a snapshot lists. */
public final class SnapshotIds {
    private final IdManifest manifest;

    public SnapshotIds(byte[] idManifest) {
        manifest = new IdManifest(idManifest);
    }

    public static boolean isPartition(String fileName) {
        return SealedName.isValid(fileName) && new SealedName(fileName).isPartition();
    }

    public static boolean isSummary(String fileName) {
        return SealedName.isValid(fileName) && !isPartition(fileName);
    }

    /** Returns the position after which a replica that loads the snapshot seals the id files. */
    public long getSealedPosition() {
        return manifest.sealedPosition;
    }

    /** Returns null unless a summary lists a partition with fileName. readSummary takes a file name. */
    public @Nullable IdPartitionBuilder createPartitionBuilder(String fileName, Function<String, byte[]> readSummary) {
        var name = new SealedName(fileName);
        return manifest.openSummaryNames.stream()
                .flatMap(summaryName -> findPartitions(summaryName, name, readSummary))
                .findFirst()
                .map(IdSummary.Child::layout)
                .map(layout -> new IdPartitionBuilder(name, layout, manifest.hasher::hashLongs))
                .orElse(null);
    }

    private static Stream<IdSummary.Child> findPartitions(
            String summaryName, SealedName name, Function<String, byte[]> readSummary) {
        return IdSummary.decode(readSummary.apply(summaryName), summaryName).children().stream()
                .filter(child -> child.name().getFirstPosition() <= name.getFirstPosition()
                        && name.getLastPosition() <= child.name().getLastPosition())
                .flatMap(child -> child.name().isPartition()
                        ? Stream.of(child)
                        : findPartitions(child.name().text(), name, readSummary))
                .filter(child -> child.name().equals(name));
    }
}
