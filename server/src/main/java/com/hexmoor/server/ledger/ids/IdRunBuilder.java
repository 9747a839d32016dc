package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.List;

/**
 * Writes the union of some sources as a run, in short steps on the background thread. Keys are uniform, so it sorts one
 * cache-sized key range at a time instead of comparing the sources' heads.
 */
final class IdRunBuilder {
    private static final int STEP_PAGE_COUNT = 1024;

    /** A smaller run is often merged and deleted before a checkpoint syncs it, and then never reaches the disk. */
    private static final int MIN_WRITEBACK_PAGE_COUNT = 8192;

    /**
     * Buffers that the tasks of one queue share. Arrays this large would be garbage in the old generation.
     *
     * @param rangePageCount the pages' worth of entries to process at once
     */
    record Scratch(IdEntries entries, ByteWriter output, int rangePageCount) {}

    private final IdLayout layout;
    private final List<? extends IdSource> sources;
    private final IdEntries overflow = new IdEntries();
    private long writtenCount;

    /** layout must be new, and count exactly the entries of sources. */
    IdRunBuilder(IdLayout layout, List<? extends IdSource> sources) {
        this.layout = layout;
        this.sources = sources;
    }

    boolean isComplete() {
        return layout.pageCount >= layout.homePageCount && overflow.count == 0;
    }

    void writeStep(IdFile file, Scratch scratch) {
        long endPage = layout.pageCount + STEP_PAGE_COUNT;
        while (layout.pageCount < endPage && !isComplete()) {
            long fileOffset = layout.getByteCount();
            ByteWriter output = scratch.output.clear();
            encodeRange(scratch.entries, scratch.rangePageCount, output);
            if (layout.homePageCount < MIN_WRITEBACK_PAGE_COUNT) {
                file.handle.writeWithoutWriteback(fileOffset, output.getArray(), 0, output.getLength());
            } else {
                file.handle.write(fileOffset, output.getArray(), 0, output.getLength());
            }
        }
        if (isComplete() && writtenCount != layout.entryCount) {
            // A source has a page of another file.
            throw new CorruptDataException(
                    "run %s has entryCount=%d, expected=%d".formatted(file.name, writtenCount, layout.entryCount));
        }
    }

    private void encodeRange(IdEntries entries, int rangePageCount, ByteWriter output) {
        long endPage = Math.clamp(layout.homePageCount, layout.pageCount + 1, layout.pageCount + rangePageCount);
        long fromKey = layout.getStartKey(layout.pageCount);
        long toKey = layout.getStartKey(endPage);
        entries.copyFrom(overflow, 0);
        if (fromKey < toKey) {
            for (IdSource source : sources) {
                source.readRange(fromKey, toKey, entries);
            }
            layout.entryHash += entries.sumHashes(overflow.count);
            entries.sort(overflow.count, fromKey, toKey);
        }
        int index = 0;
        while (layout.pageCount < endPage) {
            index = layout.encodeNextPage(entries, index, output);
        }
        writtenCount += index;
        overflow.copyFrom(entries, index);
    }
}
