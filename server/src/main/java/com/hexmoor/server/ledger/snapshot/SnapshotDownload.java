package com.hexmoor.server.ledger.snapshot;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.files.StorageQueue;
import com.hexmoor.server.ledger.recovery.Generation;
import com.hexmoor.server.ledger.snapshot.SnapshotManifest.FileEntry;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Copies the files of one manifest into a replica's next generation, and verifies each. The primary source has them
 * all. Every other source supplies whole canonical files, and may fail without ending the download.
 */
public final class SnapshotDownload {
    /** A sibling or the archive. It passes the requested bytes to {@link #onRange}, in any pieces and order. */
    public interface Source {
        /** Returns the sibling's node id, or "archive". */
        String getName();

        boolean hasFile(FileEntry entry);

        boolean isOpen();

        void requestRange(FileEntry entry, long fileOffset, int byteCount);

        /** Tells a source that ends idle sessions that the download continues. */
        default void sendKeepAlive() {}
    }

    private static final long REPLY_TIMEOUT_NANOS = 10_000_000_000L;

    /** Well below the idle timeout of {@link SnapshotServer}, which a slow local disk can exceed between two requests. */
    private static final long KEEP_ALIVE_INTERVAL_NANOS = 5_000_000_000L;
    /** Keeps the dirty pages from delaying another process's fsync on the same disk. */
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    /** A source serves requests in turn, so with requests of one size a larger window gets a larger share. */
    private static final int MAX_REQUEST_BYTES = 256 << 10;

    /** A copy has a descriptor until it is verified, which can be slower than the network. */
    private static final int MAX_COPIES_PER_SOURCE = 32;

    private static final class SourceState {
        final Source source;
        final Map<FileEntry, FileCopy> copies = new LinkedHashMap<>();
        /** The copy that has ranges left to request. */
        @Nullable
        FileCopy requesting;
        /** Requested and not yet written. */
        long pendingBytes;

        /** Replies that wait for the local disk. The source is not silent meanwhile. */
        int queuedWriteCount;

        long lastProgressNanos;

        SourceState(Source source) {
            this.source = source;
        }
    }

    private final NodeRuntime runtime;
    private final Generation generation;
    private final SnapshotManifest manifest;
    private final StorageQueue queue;
    /** Separate, so that an fsync or a verification does not stop the writes that open the window. */
    private final StorageQueue syncQueue;

    private final int windowBytes;
    private final int requestBytes;
    /** The primary is first. */
    private final List<SourceState> sources = new ArrayList<>();
    /** Those that only the primary has are first. */
    private final List<FileEntry> unassignedFiles;

    private final Set<String> supplierNames = new TreeSet<>();

    private int verifiedCount;
    private long writtenBytes;
    private long nextKeepAliveNanos;
    private @Nullable String failure;

    SnapshotDownload(
            NodeRuntime runtime, Generation generation, SnapshotManifest manifest, Source primary, int windowBytes) {
        this.runtime = runtime;
        this.generation = generation;
        this.manifest = manifest;
        queue = new StorageQueue(runtime, "snapshot-write");
        syncQueue = new StorageQueue(runtime, "snapshot-sync");
        this.windowBytes = windowBytes;
        nextKeepAliveNanos = runtime.getNanoTime() + KEEP_ALIVE_INTERVAL_NANOS;
        requestBytes = Math.min(MAX_REQUEST_BYTES, Math.ceilDiv(windowBytes, 4));
        unassignedFiles = new ArrayList<>(manifest.files());
        unassignedFiles.sort(Comparator.comparing(FileEntry::isCanonical));
        addSource(primary);
    }

    SnapshotManifest getManifest() {
        return manifest;
    }

    long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns the names of the sources of the verified files, separated by commas. */
    String formatSuppliers() {
        return String.join(",", supplierNames);
    }

    boolean isComplete() {
        return verifiedCount == manifest.files().size();
    }

    /** Returns why the download cannot complete, or null. */
    @Nullable
    String getFailure() {
        return failure;
    }

    void addSource(Source source) {
        sources.add(new SourceState(source));
    }

    public void onRange(Source source, FileEntry entry, long fileOffset, ByteReader bytes) {
        for (SourceState state : sources) {
            FileCopy copy = state.source.equals(source) ? state.copies.get(entry) : null;
            if (copy != null) {
                state.queuedWriteCount++;
                queue.execute(() -> copy.writeRange(fileOffset, bytes), () -> {
                    state.queuedWriteCount--;
                    onWritten(state, copy, bytes.getRemaining());
                });
            }
        }
    }

    void doWork(long nowNanos) {
        for (SourceState state : List.copyOf(sources)) {
            boolean isSilent = state.queuedWriteCount == 0 && nowNanos - state.lastProgressNanos > REPLY_TIMEOUT_NANOS;
            if (state.pendingBytes > 0 && (!state.source.isOpen() || isSilent)) {
                removeSource(state, "its source does not answer");
            }
        }
        sources.forEach(state -> requestRanges(state, nowNanos));
    }

    /** No file is created after this returns. */
    void close() {
        queue.close();
        syncQueue.close();
        sources.forEach(this::closeCopies);
    }

    private void requestRanges(SourceState state, long nowNanos) {
        while (state.pendingBytes <= windowBytes - requestBytes) {
            FileCopy copy = state.requesting == null ? assignFile(state) : state.requesting;
            if (copy == null) {
                return;
            }
            int byteCount = (int) Math.min(requestBytes, copy.entry.byteCount() - copy.requestedBytes);
            if (byteCount == 0) {
                queue.execute(() -> {}, () -> onWritten(state, copy, 0));
                continue;
            }
            state.lastProgressNanos = state.pendingBytes == 0 ? nowNanos : state.lastProgressNanos;
            state.pendingBytes += byteCount;
            state.source.requestRange(copy.entry, copy.requestedBytes, byteCount);
            copy.requestedBytes += byteCount;
            state.requesting = copy.requestedBytes < copy.entry.byteCount() ? copy : null;
        }
    }

    private @Nullable FileCopy assignFile(SourceState state) {
        for (var entries = unassignedFiles.iterator();
                state.copies.size() < MAX_COPIES_PER_SOURCE && entries.hasNext(); ) {
            FileEntry entry = entries.next();
            if (isPrimary(state) || (entry.isCanonical() && state.source.hasFile(entry))) {
                entries.remove();
                var copy = new FileCopy(entry);
                state.copies.put(entry, copy);
                return copy;
            }
        }
        return null;
    }

    /** Only a completed task keeps the sessions open, so that a hung disk does not pin the sources' files. */
    private void onDiskProgress() {
        long nowNanos = runtime.getNanoTime();
        if (nowNanos >= nextKeepAliveNanos) {
            nextKeepAliveNanos = nowNanos + KEEP_ALIVE_INTERVAL_NANOS;
            sources.forEach(state -> state.source.sendKeepAlive());
        }
    }

    private void onWritten(SourceState state, FileCopy copy, int byteCount) {
        onDiskProgress();
        state.pendingBytes -= byteCount;
        state.lastProgressNanos = runtime.getNanoTime();
        writtenBytes += byteCount;
        copy.completedBytes += byteCount;
        if (copy.completedBytes == copy.entry.byteCount() && sources.contains(state)) {
            syncQueue.execute(copy::finishFile, () -> onFinished(state, copy));
        } else if (copy.completedBytes % SYNC_INTERVAL_BYTES < byteCount) {
            syncQueue.execute(copy::syncFile);
        }
    }

    private void onFinished(SourceState state, FileCopy copy) {
        onDiskProgress();
        if (!sources.contains(state)) {
            return;
        }
        if (copy.damage != null) {
            removeSource(state, String.valueOf(copy.damage.getMessage()));
        } else {
            state.copies.remove(copy.entry);
            supplierNames.add(state.source.getName());
            verifiedCount++;
        }
    }

    private void removeSource(SourceState state, String cause) {
        if (isPrimary(state)) {
            failure = cause;

        } else {
            sources.remove(state);
            closeCopies(state);
            unassignedFiles.addAll(state.copies.keySet());
        }
    }

    private void closeCopies(SourceState state) {
        state.copies.values().forEach(copy -> {
            queue.releaseAfterTasks(copy::releaseFile);
            syncQueue.releaseAfterTasks(copy::releaseFile);
        });
    }

    private boolean isPrimary(SourceState state) {
        return state.equals(sources.getFirst());
    }

    /** Its methods run on the two queues. */
    private final class FileCopy {
        final FileEntry entry;
        long requestedBytes;
        long completedBytes;

        @Nullable
        CorruptDataException damage;

        private final String path;
        private final AtomicInteger queueCount = new AtomicInteger(2);
        private volatile @Nullable DiskFile file;

        FileCopy(FileEntry entry) {
            this.entry = entry;
            path = generation.getDirectory(entry.part()) + "/" + entry.name();
            queue.execute(this::createFile, SnapshotDownload.this::onDiskProgress);
        }

        void createFile() {
            file = queue.createFile(path);
        }

        void writeRange(long fileOffset, ByteReader bytes) {
            if (file != null) {
                file.write(fileOffset, bytes.getArray(), bytes.getOffset(), bytes.getRemaining());
            }
        }

        void syncFile() {
            if (file != null) {
                file.sync();
            }
        }

        /** Closes the file once both queues are done with it. */
        void releaseFile() {
            if (queueCount.decrementAndGet() == 0) {
                closeFile();
            }
        }

        void finishFile() {
            if (file != null) {
                try {
                    file.sync();
                    entry.part().verifyFile(file, path, entry.isCanonical());
                } catch (CorruptDataException exception) {
                    damage = exception;
                }
                closeFile();
            }
        }

        private void closeFile() {
            if (file != null) {
                file.close();
                file = null;
            }
        }
    }
}
