package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.server.files.SnapshotFile;
import com.hexmoor.server.ledger.recovery.ReplicaPart;
import com.hexmoor.server.runtime.DiskFile;
import java.util.List;

/**
 * A manifest with a handle for each of its files, which keeps that file readable while the replica continues.
 *
 * @param onDamage tells the snapshot's source, from any thread, that a copy has failed its verification
 */
public record OpenSnapshot(SnapshotManifest manifest, List<DiskFile> handles, Runnable onDamage)
        implements AutoCloseable {
    public void addFiles(ReplicaPart part, List<SnapshotFile> files) {
        for (SnapshotFile file : files) {
            manifest.files()
                    .add(new SnapshotManifest.FileEntry(part, file.name(), file.byteCount(), file.isCanonical()));
            handles.add(file.file());
        }
    }

    /** Completes the manifest with the sizes of the files that are opened on demand. It blocks, and throws CorruptDataException. */
    public void measureFiles() {
        for (int index = 0; index < handles.size(); index++) {
            SnapshotManifest.FileEntry entry = manifest.files().get(index);
            if (entry.byteCount() == SnapshotFile.WHOLE_FILE) {
                long byteCount = handles.get(index).getSize();
                manifest.files()
                        .set(
                                index,
                                new SnapshotManifest.FileEntry(
                                        entry.part(), entry.name(), byteCount, entry.isCanonical()));
            }
        }
    }

    @Override
    public void close() {
        handles.forEach(DiskFile::close);
    }
}
