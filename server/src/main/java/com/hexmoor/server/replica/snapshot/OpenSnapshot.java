package com.hexmoor.server.replica.snapshot;

import com.hexmoor.server.replica.recovery.ReplicaPart;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.SnapshotFile;
import java.util.List;

/** A manifest with a handle for each of its files, which keeps that file readable while the replica continues. */
public record OpenSnapshot(SnapshotManifest manifest, List<DiskFile> handles) implements AutoCloseable {
    public void addFiles(ReplicaPart part, List<SnapshotFile> files) {
        for (SnapshotFile file : files) {
            manifest.files()
                    .add(new SnapshotManifest.FileEntry(part, file.name(), file.byteCount(), file.isCanonical()));
            handles.add(file.file());
        }
    }

    @Override
    public void close() {
        handles.forEach(DiskFile::close);
    }
}
