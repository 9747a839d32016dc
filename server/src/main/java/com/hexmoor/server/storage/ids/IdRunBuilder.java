package com.hexmoor.server.storage.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.storage.ChecksummedBlock;
import com.hexmoor.server.storage.StorageQueue;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the union of some sources as a new run, in short steps on the background thread. Keys are uniform, so it
 * sorts one cache-sized key range at a time instead of comparing the sources' heads.
 */
final class IdRunBuilder {
    private static final int STEP_ENTRY_COUNT = 100_000;
    private static final long SYNC_INTERVAL_BYTES = 8 << 20;

    /** Buffers that the builders of one queue share. Arrays this large would be garbage in the old generation. */
    record Scratch(IdEntries entries, ByteWriter output) {}

    private final Disk disk;
    private final StorageQueue queue;
    private final String directory;
    private final long number;
    private final List<? extends IdSource> sources;
    private final int blockEntryCount;
    private final int rangeDepth;
    private final LongStream.Builder firstKeys = LongStream.builder();
    private final LongStream.Builder blockOffsets = LongStream.builder().add(0);

    private @Nullable DiskFile file;
    private long nextKey;
    private long entryCount;
    private long fileBytes;
    private long syncedBytes;
    private @Nullable IdRun run;

    /** The sources must not be empty. Blocks grow beyond their usual size to keep their count near maxBlockCount. */
    IdRunBuilder(
            Disk disk,
            StorageQueue queue,
            String directory,
            long number,
            List<? extends IdSource> sources,
            long maxBlockCount) {
        this.disk = disk;
        this.queue = queue;
        this.directory = directory;
        this.number = number;
        this.sources = sources;
        this.rangeDepth = IdEntries.getRangeDepth(countSourceEntries());
        this.blockEntryCount = Math.clamp(countSourceEntries() / maxBlockCount, 512, 1 << 16);
    }

    /** Returns the durable run once the last step has run. */
    @Nullable
    IdRun getRun() {
        return run;
    }

    void writeStep(Scratch scratch) {
        if (file == null) {
            file = queue.createFile(IdRun.getPath(directory, number));
        }
        if (file == null) {
            return;
        }
        long stepEndCount = entryCount + STEP_ENTRY_COUNT;
        while (entryCount < stepEndCount && !isComplete()) {
            ByteWriter output = scratch.output.clear();
            encodeNextRange(scratch.entries, output);
            file.write(fileBytes, output.getArray(), 0, output.getLength());
            fileBytes += output.getLength();
        }
        if (isComplete()) {
            finishRun(file);
        } else if (fileBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
            file.sync();
            syncedBytes = fileBytes;
        }
    }

    /** Closes the file of an abandoned run. */
    void close() {
        if (file != null) {
            file.close();
        }
    }

    private boolean isComplete() {
        return nextKey == 1L << IdSource.KEY_BITS;
    }

    private long countSourceEntries() {
        return sources.stream().mapToLong(IdSource::getEntryCount).sum();
    }

    private void encodeNextRange(IdEntries entries, ByteWriter output) {
        long toKey = nextKey + (1L << (IdSource.KEY_BITS - rangeDepth));
        entries.count = 0;
        for (IdSource source : sources) {
            source.readRange(nextKey, toKey, entries);
        }
        entries.sort(rangeDepth);
        for (int index = 0; index < entries.count; index += blockEntryCount) {
            int offset = ChecksummedBlock.begin(output);
            IdBlockCodec.encode(entries, index, Math.min(index + blockEntryCount, entries.count), output);
            ChecksummedBlock.seal(output, offset, fileBytes + offset);
            firstKeys.add(entries.keys[index]);
            blockOffsets.add(fileBytes + output.getLength());
        }
        entryCount += entries.count;
        nextKey = toKey;
    }

    private void finishRun(DiskFile target) {
        if (entryCount != countSourceEntries()) {
            throw new IllegalStateException(
                    "run number=%d has entryCount=%d, expected=%d".formatted(number, entryCount, countSourceEntries()));
        }
        run = new IdRun(
                directory,
                number,
                target,
                entryCount,
                firstKeys.build().toArray(),
                blockOffsets.build().toArray());
        run.writeFooter();
        target.sync();
        queue.changeDirectory(() -> disk.syncDirectory(directory));
    }
}
