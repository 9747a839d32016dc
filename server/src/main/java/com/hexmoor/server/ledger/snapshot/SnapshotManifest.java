package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.schema.SnapshotManifestProto;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Describes the files from which one replica would restart, less those that the archive holds.
 *
 * @param decidedPosition the checkpoint has no undecided operation through this position
 * @param endPosition the history in the files ends at or before this position
 * @param historyBytes the size of the whole history through endPosition, its archived part included
 */
public record SnapshotManifest(
        long decidedPosition, long checkpointPosition, long endPosition, long historyBytes, List<FileEntry> files) {
    /** See {@link com.hexmoor.server.files.SnapshotFile}. */
    public record FileEntry(ReplicaPart part, String name, long byteCount, boolean isCanonical) {}

    public long getFileBytes() {
        return files.stream().mapToLong(FileEntry::byteCount).sum();
    }

    public SnapshotManifestProto toProto() {
        var proto = SnapshotManifestProto.newBuilder()
                .setDecidedPosition(decidedPosition)
                .setCheckpointPosition(checkpointPosition)
                .setEndPosition(endPosition)
                .setHistoryBytes(historyBytes);
        for (FileEntry file : files) {
            proto.addFiles(SnapshotManifestProto.File.newBuilder()
                    .setPart(file.part.name())
                    .setName(file.name)
                    .setByteCount(file.byteCount)
                    .setIsCanonical(file.isCanonical));
        }
        return proto.build();
    }

    public static SnapshotManifest fromProto(SnapshotManifestProto proto) {
        return new SnapshotManifest(
                proto.getDecidedPosition(),
                proto.getCheckpointPosition(),
                proto.getEndPosition(),
                proto.getHistoryBytes(),
                proto.getFilesList().stream()
                        .map(SnapshotManifest::toEntry)
                        .collect(Collectors.toCollection(ArrayList::new)));
    }

    private static FileEntry toEntry(SnapshotManifestProto.File file) {
        if (file.getName().contains("/")) {
            throw new CorruptDataException("a snapshot has a file outside its directory: name=" + file.getName());
        }
        return new FileEntry(
                ReplicaPart.valueOf(file.getPart()), file.getName(), file.getByteCount(), file.getIsCanonical());
    }
}
