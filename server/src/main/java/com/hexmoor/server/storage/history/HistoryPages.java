package com.hexmoor.server.storage.history;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The newest part of a history, in recycled memory. A record belongs to the page in which it starts, and each page has
 * room for one record past its end, so a location is resolved with a shift and a mask.
 */
final class HistoryPages {
    static final int MIN_PAGE_BYTES = 4096;

    private static final long NONE = Long.MAX_VALUE;

    /** Whole records of one page; the byte at location is bytes[location - baseLocation]. */
    record Range(byte[] bytes, long baseLocation, long startLocation, long endLocation) {}

    private static final class Page {
        final byte[] bytes;
        final long startLocation;
        long endLocation = NONE;
        /** The first record whose outcome was set after the record had been handed to the writer. */
        long dirtyLocation = NONE;

        Page(byte[] bytes, long startLocation) {
            this.bytes = bytes;
            this.startLocation = startLocation;
        }
    }

    private final int pageShift;
    private final int offsetMask;
    private final ArrayDeque<byte[]> freeBuffers = new ArrayDeque<>();
    private Page[] ring = new Page[4];
    private long firstPageNumber;
    private long nextPageNumber;
    private long startLocation;
    private long endLocation;

    /** pageBytes is a power of two, at least {@link #MIN_PAGE_BYTES}. */
    HistoryPages(int pageBytes, long startLocation) {
        this.pageShift = Integer.numberOfTrailingZeros(pageBytes);
        this.offsetMask = pageBytes - 1;
        this.firstPageNumber = startLocation >>> pageShift;
        this.nextPageNumber = firstPageNumber;
        this.startLocation = startLocation;
        this.endLocation = startLocation;
    }

    /** Returns the location of the first record in memory. */
    long getStartLocation() {
        return startLocation;
    }

    long getEndLocation() {
        return endLocation;
    }

    long reserve(int recordBytes) {
        long location = endLocation;
        if (location >>> pageShift == nextPageNumber) {
            addPage();
        }
        endLocation = location + recordBytes;
        return location;
    }

    byte[] getBuffer(long location) {
        return getPage(location >>> pageShift).bytes;
    }

    int getOffset(long location) {
        return (int) location & offsetMask;
    }

    void markDirty(long location) {
        Page page = getPage(location >>> pageShift);
        page.dirtyLocation = Math.min(page.dirtyLocation, location);
    }

    /** Returns the dirty records and those in [fromLocation, toLocation), and considers them clean. */
    List<Range> takeRanges(long fromLocation, long toLocation) {
        var ranges = new ArrayList<Range>();
        for (long number = firstPageNumber; number < nextPageNumber; number++) {
            Page page = getPage(number);
            long start = Math.min(page.dirtyLocation, Math.max(fromLocation, page.startLocation));
            long end = Math.min(page.endLocation, toLocation);
            if (start < end) {
                ranges.add(new Range(page.bytes, number << pageShift, start, end));
            }
            page.dirtyLocation = NONE;
        }
        return ranges;
    }

    /** Recycles the leading clean pages that end at or before location. The writer must not be using them. */
    void evictBefore(long location) {
        while (firstPageNumber < nextPageNumber) {
            Page page = getPage(firstPageNumber);
            if (page.endLocation > location || page.dirtyLocation != NONE) {
                return;
            }
            startLocation = page.endLocation;
            freeBuffers.push(page.bytes);
            ring[(int) firstPageNumber++ & (ring.length - 1)] = null;
        }
    }

    /** Releases half of the unused buffers, so that memory follows the recent rate. */
    void trimFreeBuffers() {
        for (int count = (freeBuffers.size() - 2) / 2; count > 0; count--) {
            freeBuffers.removeLast();
        }
    }

    private Page getPage(long number) {
        return ring[(int) number & (ring.length - 1)];
    }

    private void addPage() {
        if (nextPageNumber > firstPageNumber) {
            getPage(nextPageNumber - 1).endLocation = endLocation;
        }
        if (nextPageNumber - firstPageNumber == ring.length) {
            var grown = new Page[ring.length * 2];
            for (long number = firstPageNumber; number < nextPageNumber; number++) {
                grown[(int) number & (grown.length - 1)] = getPage(number);
            }
            ring = grown;
        }
        byte[] bytes = freeBuffers.isEmpty() ? new byte[offsetMask + HistoryRecord.MAX_BYTES] : freeBuffers.pop();
        ring[(int) nextPageNumber++ & (ring.length - 1)] = new Page(bytes, endLocation);
    }
}
