package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of {@link ClaimDigest}s, and their merges. Only {@link #findDigest} may be called from other threads. The absence of a
 * digest proves nothing: its reader then needs the record.
 */
final class ClaimDigests {

    /** This many files of one level become one of the next. */
    private static final int MERGE_FILE_COUNT = 8;

    private final IdDirectory directory;
    private final StorageQueue mergeQueue;

    /** In the order of their positions. The list is replaced under this object's lock, so that readers can retain a file. */
    private List<DigestFile> files = List.of();

    /** They stay live until the first {@link #doWork}, so that the directory retains them for the manifest that names them. */
    private List<DigestFile> inheritedFiles = List.of();

    private long position;
    private @Nullable DigestWriter mergeWriter;
    private volatile @Nullable CorruptDataException corruption;

    ClaimDigests(NodeRuntime runtime, IdDirectory directory) {
        this.directory = directory;
        mergeQueue = new StorageQueue(runtime, "id-digest-merge");
    }

    /** Uses no file if they are {@link InheritedDigests}, so that the builder derives them again. */
    void openFiles(IdManifest manifest) {
        List<DigestFile> opened = manifest.digestLayouts.stream()
                .map(layout -> new DigestFile(directory.openLiveFile(layout.getName()), layout))
                .toList();
        if (opened.stream().anyMatch(file -> directory.hasFile(InheritedDigests.formatMarkerName(file.file().name)))) {
            inheritedFiles = opened;
        } else {
            position = manifest.digestPosition;
            setFiles(opened);
        }
    }

    void encode(ByteWriter out) {
        List<DigestFile> current = getFiles();
        out.writeVarint(position).writeVarint(current.size());
        current.forEach(file -> file.layout().encode(out));
    }

    /** Returns the position through which the unordered ids have digests. */
    long getPosition() {
        return position;
    }

    synchronized List<DigestFile> getFiles() {
        return files;
    }

    /** Records that the digests through newPosition are complete. file has the new ones, or is null if there are none. */
    void advanceTo(long newPosition, @Nullable DigestFile file) {
        position = newPosition;
        if (file != null) {
            int fileCount = getFiles().size();
            replaceFiles(fileCount, fileCount, file);
        }
    }

    /** Returns null if there is no digest of claimPosition. It blocks, and leaves damage to {@link #doWork}. */
    @Nullable
    ClaimDigest findDigest(long claimPosition) {
        DigestFile file = retainFile(claimPosition);
        if (file == null) {
            return null;
        }
        try {
            return file.findDigest(claimPosition);
        } catch (CorruptDataException exception) {
            corruption = exception;
            return null;
        } finally {
            file.file().release();
        }
    }

    /** Starts a merge if one is due, and throws {@link CorruptDataException} if a read has found a file damaged. */
    void doWork() {
        mergeQueue.throwIfCorrupt();
        CorruptDataException exception = corruption;
        if (exception != null) {
            throw exception;
        }
        inheritedFiles.forEach(file -> directory.removeLiveFile(file.file()));
        inheritedFiles = List.of();
        List<DigestFile> current = getFiles();
        for (int start = 0; mergeWriter == null && start + MERGE_FILE_COUNT <= current.size(); start++) {
            // Levels never rise with the index.
            if (current.get(start).layout().level()
                    == current.get(start + MERGE_FILE_COUNT - 1).layout().level()) {
                startMergeIfItFits(start, current.subList(start, start + MERGE_FILE_COUNT));
                start += MERGE_FILE_COUNT - 1;
            }
        }
    }

    void close() {
        mergeQueue.close();
        if (mergeWriter != null) {
            mergeQueue.releaseAfterTasks(mergeWriter::discardFile);
        }
        setFiles(List.of());
    }

    private void startMergeIfItFits(int startIndex, List<DigestFile> inputs) {
        if (inputs.stream().mapToLong(input -> input.layout().getByteCount()).sum() > directory.getSpareBytes()) {
            return;
        }
        var writer = new DigestWriter(directory, inputs.getFirst().layout().level() + 1);
        mergeWriter = writer;
        long entryHash =
                inputs.stream().mapToLong(input -> input.layout().entryHash()).sum();
        List<DigestFile> merged = new ArrayList<>(1);
        inputs.forEach(input -> input.file().retain());
        mergeQueue.execute(
                () -> {
                    inputs.forEach(input -> input.visitDigests(writer::addDigest));
                    merged.add(writer.finishFile(entryHash));
                },
                () -> {
                    mergeWriter = null;
                    replaceFiles(startIndex, startIndex + inputs.size(), merged.getFirst());
                });
        mergeQueue.releaseAfterTasks(() -> inputs.forEach(input -> input.file().release()));
    }

    private void replaceFiles(int startIndex, int endIndex, DigestFile replacement) {
        List<DigestFile> changed = new ArrayList<>(getFiles());
        List<DigestFile> replaced = List.copyOf(changed.subList(startIndex, endIndex));
        changed.subList(startIndex, endIndex).clear();
        changed.add(startIndex, replacement);
        directory.addLiveFile(replacement.file());
        setFiles(List.copyOf(changed));
        replaced.forEach(file -> directory.removeLiveFile(file.file()));
    }

    private synchronized void setFiles(List<DigestFile> newFiles) {
        files = newFiles;
    }

    private synchronized @Nullable DigestFile retainFile(long claimPosition) {
        for (DigestFile file : files) {
            if (claimPosition <= file.layout().lastPosition()) {
                file.file().retain();
                return file;
            }
        }
        return null;
    }
}
