package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.List;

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

    public ByteWriter encode(ByteWriter out) {
        out.writeVarint(decidedPosition).writeVarint(checkpointPosition).writeVarint(endPosition);
        out.writeVarint(historyBytes).writeVarint(files.size());
        for (FileEntry file : files) {
            out.writeString(file.part.name()).writeString(file.name);
            out.writeVarint(file.byteCount).writeBoolean(file.isCanonical);
        }
        return out;
    }

    public static SnapshotManifest decode(ByteReader in) {
        var manifest = new SnapshotManifest(
                in.readVarint(), in.readVarint(), in.readVarint(), in.readVarint(), new ArrayList<>());
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            var file = new FileEntry(
                    ReplicaPart.valueOf(in.readString()), in.readString(), in.readVarint(), in.readBoolean());
            if (file.name.contains("/")) {
                throw new CorruptDataException("a snapshot has a file outside its directory: name=" + file.name);
            }
            manifest.files.add(file);
        }
        return manifest;
    }
}
