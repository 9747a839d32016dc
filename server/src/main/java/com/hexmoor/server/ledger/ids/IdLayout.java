package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Bytes;
import com.hexmoor.server.files.ChecksummedBlock;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;

/**
 * The format of one file of entries sorted by key. Keys are uniform, so a division gives a key's home page, and a lookup
 * needs one read and no index. Entries that do not fit their home page overflow into the next. docs/ids.md gives the
 * bytes.
 */
final class IdLayout {
    static final int PAGE_BYTES = 1024;

    /** A tag and a position offset below this fit the widest field, which has 57 bits. */
    static final long TAGGED_POSITION_LIMIT = 1L << (57 - IdSource.TAG_BITS);

    /** Decoding and encoding access whole longs, up to this many bytes past a page. */
    static final int PADDING_BYTES = Long.BYTES;

    private static final int FINGERPRINT_OFFSET = ChecksummedBlock.HEADER_BYTES;
    private static final int FIRST_KEY_OFFSET = FINGERPRINT_OFFSET + Integer.BYTES;
    private static final int NEXT_KEY_OFFSET = FIRST_KEY_OFFSET + Long.BYTES;
    private static final int COUNT_OFFSET = NEXT_KEY_OFFSET + Long.BYTES;
    private static final int ENTRIES_OFFSET = COUNT_OFFSET + Short.BYTES;
    private static final int PAGE_ENTRY_BITS = (PAGE_BYTES - ENTRIES_OFFSET) * Byte.SIZE;
    private static final int LOAD_PERCENT = 93;

    /** Reads length bytes at offset of a file or an object. */
    interface PageReader {
        void read(long offset, byte[] target, int length);
    }

    /** Reads one page at offset, or returns false if that would block. */
    interface PageSource {
        boolean tryRead(long offset, byte[] target, int length);
    }

    /** What {@link #findKey} returns if its source has refused a page. */
    static final int REFUSED = -1;

    /** The unit in which a disk is read. */
    private static final int DISK_BLOCK_PAGES = 4096 / PAGE_BYTES;

    final long entryCount;
    final long firstPosition;
    final long lastPosition;
    final long homePageCount;
    /** The width of a home page's key range. */
    final long pageKeySpan;

    /** Includes the pages that only hold overflow. It is final once the file is written. */
    long pageCount;

    /** {@link IdEntries#sumHashes} of the entries that the writer was given. It is final once the file is written. */
    long entryHash;

    final boolean hasTags;
    /** Distinguishes this file's pages from those of another. */
    final int fingerprint;

    private final int fileId;
    private final int valueShift;
    private final int valueBits;

    /**
     * The entries' positions are in [firstPosition, lastPosition]. Without hasTags, all tags read as 0. fileId
     * distinguishes files whose other values are equal.
     */
    IdLayout(long entryCount, long firstPosition, long lastPosition, boolean hasTags, int fileId) {
        this.fileId = fileId;
        this.entryCount = entryCount;
        this.firstPosition = firstPosition;
        this.lastPosition = lastPosition;
        this.hasTags = hasTags;
        valueShift = hasTags ? 0 : IdSource.TAG_BITS;
        valueBits = countBits(lastPosition - firstPosition) + IdSource.TAG_BITS - valueShift;
        // The width of a key depends on the page count, so the second estimate refines the first.
        long estimatedPageCount = countPages(IdSource.KEY_BITS - countBits(entryCount / 256));
        homePageCount = countPages(countBits(IdSource.KEY_LIMIT / estimatedPageCount * 5 / 4));
        pageKeySpan = Math.ceilDiv(IdSource.KEY_LIMIT, homePageCount);
        fingerprint = Arrays.hashCode(new long[] {entryCount, firstPosition, lastPosition, valueBits}) ^ fileId;
    }

    static int countBits(long value) {
        return Long.SIZE - Long.numberOfLeadingZeros(value);
    }

    static IdLayout decode(ByteReader in) {
        long entryCount = in.readVarint();
        long firstPosition = in.readVarint();
        long lastPosition = in.readVarint();
        var layout = new IdLayout(entryCount, firstPosition, lastPosition, in.readBoolean(), in.readInt());
        layout.pageCount = in.readVarint();
        layout.entryHash = in.readLong();
        return layout;
    }

    void encode(ByteWriter out) {
        out.writeVarint(entryCount).writeVarint(firstPosition).writeVarint(lastPosition);
        out.writeBoolean(hasTags).writeInt(fileId).writeVarint(pageCount).writeLong(entryHash);
    }

    /** Checks that file has this layout's size and first page. */
    void checkFile(IdFile file) {
        long size = file.handle.getSize();
        if (size != getByteCount()) {
            throw new CorruptDataException(
                    "file %s has size=%d, expected=%d".formatted(file.name, size, getByteCount()));
        }
        readNextKey(file, file.name, 0, fingerprint);
    }

    static int readFingerprint(IdFile file) {
        var bytes = new byte[PAGE_BYTES];
        file.read(0, bytes, PAGE_BYTES);
        return Bytes.getInt(bytes, FINGERPRINT_OFFSET);
    }

    /** Reads file, and checks that its pages all have fingerprint and that no later one is missing. */
    static void verifyPages(IdFile file, int fingerprint) {
        long size = file.handle.getSize();
        var bytes = new byte[64 * PAGE_BYTES];
        for (long page = 0; page < size / PAGE_BYTES; ) {
            int length = (int) Math.min(bytes.length, (size / PAGE_BYTES - page) * PAGE_BYTES);
            file.read(page * PAGE_BYTES, bytes, length);
            for (int start = 0; start < length; start += PAGE_BYTES, page++) {
                verifyPage(bytes, start, file.name, page, fingerprint);
            }
        }
        checkLastPage(file, fingerprint);
    }

    /** Checks that file ends with the last page of the key range. */
    static void checkLastPage(IdFile file, int fingerprint) {
        long size = file.handle.getSize();
        if (size == 0
                || size % PAGE_BYTES != 0
                || readNextKey(file, file.name, size / PAGE_BYTES - 1, fingerprint) != IdSource.KEY_LIMIT) {
            throw new CorruptDataException("file " + file.name + " is incomplete at size=" + size);
        }
    }

    long getByteCount() {
        return pageCount * PAGE_BYTES;
    }

    /** Returns the lowest key whose home is page or a later one. */
    long getStartKey(long page) {
        return page >= homePageCount ? IdSource.KEY_LIMIT : Math.min(IdSource.KEY_LIMIT, page * pageKeySpan);
    }

    /**
     * Appends the next page to output, and returns the index of the first entry that it does not hold. The sorted
     * entries from startIndex on must include all unwritten ones whose home is this page or an earlier one.
     */
    int encodeNextPage(IdEntries entries, int startIndex, ByteWriter output) {
        long[] keys = entries.keys;
        long endKey = getStartKey(pageCount + 1);
        long firstKey = startIndex < entries.count ? Math.min(keys[startIndex], endKey - 1) : endKey - 1;
        int keyBits = countBits(endKey - firstKey);
        int limit = Math.min(entries.count, startIndex + PAGE_ENTRY_BITS / (keyBits + valueBits));
        int start = output.reserve(PAGE_BYTES + PADDING_BYTES);
        output.truncate(start + PAGE_BYTES);
        byte[] bytes = output.getArray();

        // pending holds the last partial byte; with a field of 57 bits it still fits a long.
        int offset = start + ENTRIES_OFFSET;
        long pending = 0;
        int pendingBits = 0;
        long baseValue = firstPosition << IdSource.TAG_BITS;
        int index = startIndex;
        for (; index < limit && keys[index] < endKey; index++) {
            long keyOffset = keys[index] - firstKey;
            Bytes.putLong(bytes, offset, pending | keyOffset << pendingBits);
            offset += (pendingBits + keyBits) >>> 3;
            pending = shiftOutBytes(pending | keyOffset << pendingBits, pendingBits + keyBits);
            pendingBits = (pendingBits + keyBits) & 7;

            pending |= (entries.values[index] - baseValue) >>> valueShift << pendingBits;
            Bytes.putLong(bytes, offset, pending);
            offset += (pendingBits + valueBits) >>> 3;
            pending = shiftOutBytes(pending, pendingBits + valueBits);
            pendingBits = (pendingBits + valueBits) & 7;
        }
        Arrays.fill(bytes, offset + Integer.signum(pendingBits), start + PAGE_BYTES, (byte) 0);
        Bytes.putInt(bytes, start + FINGERPRINT_OFFSET, fingerprint);
        Bytes.putLong(bytes, start + FIRST_KEY_OFFSET, firstKey);
        Bytes.putLong(bytes, start + NEXT_KEY_OFFSET, index < entries.count ? Math.min(keys[index], endKey) : endKey);
        Bytes.putShort(bytes, start + COUNT_OFFSET, index - startIndex);
        ChecksummedBlock.seal(output, start, getByteCount());
        pageCount++;
        return index;
    }

    /** Replaces the entries of into by those with key, and returns the number of disk blocks that it has read, or REFUSED. name is for errors. */
    int findKey(PageSource source, String name, long key, IdEntries into) {
        into.count = 0;
        byte[] bytes = into.getPageBuffer(PAGE_BYTES + PADDING_BYTES);
        long homePage = key / pageKeySpan;
        for (long page = homePage; ; page++) {
            if (!source.tryRead(page * PAGE_BYTES, bytes, PAGE_BYTES)) {
                return REFUSED;
            }
            long nextKey = verifyPage(bytes, 0, name, page, fingerprint);
            decodePage(bytes, 0, getStartKey(page + 1), key, key + 1, into);
            if (nextKey > key) {
                return (int) (page / DISK_BLOCK_PAGES - homePage / DISK_BLOCK_PAGES) + 1;
            }
        }
    }

    /** Appends the entries with keys in [fromKey, toKey) to into. name is for errors. */
    void readRange(PageReader reader, String name, long fromKey, long toKey, IdEntries into) {
        long page = fromKey / pageKeySpan;
        // One page more than the homes nearly always covers the overflow.
        for (long endPage = (toKey - 1) / pageKeySpan + 2; page < pageCount; endPage = page + 2) {
            int length = Math.toIntExact((Math.min(endPage, pageCount) - page) * PAGE_BYTES);
            byte[] bytes = into.getPageBuffer(length + PADDING_BYTES);
            reader.read(page * PAGE_BYTES, bytes, length);
            for (int start = 0; start < length; start += PAGE_BYTES, page++) {
                long nextKey = verifyPage(bytes, start, name, page, fingerprint);
                decodePage(bytes, start, getStartKey(page + 1), fromKey, toKey, into);
                if (nextKey >= toKey) {
                    return;
                }
            }
        }
    }

    /** Appends all entries of the page at start in bytes to into, and returns its lower bound of the keys on later pages. */
    long decodeWholePage(byte[] bytes, int start, String name, long page, IdEntries into) {
        long nextKey = verifyPage(bytes, start, name, page, fingerprint);
        decodePage(bytes, start, getStartKey(page + 1), 0, Long.MAX_VALUE, into);
        return nextKey;
    }

    private static long readNextKey(PageReader reader, String name, long page, int fingerprint) {
        var bytes = new byte[PAGE_BYTES];
        reader.read(page * PAGE_BYTES, bytes, PAGE_BYTES);
        return verifyPage(bytes, 0, name, page, fingerprint);
    }

    /** Checks the page at start in bytes, and returns a lower bound of the keys on later pages. */
    private static long verifyPage(byte[] bytes, int start, String name, long page, int fingerprint) {
        ChecksummedBlock.verify(bytes, start, PAGE_BYTES, name, page * PAGE_BYTES);
        if (Bytes.getInt(bytes, start + FINGERPRINT_OFFSET) != fingerprint) {
            throw new CorruptDataException("page=" + page + " of file " + name + " belongs to another file");
        }
        return Bytes.getLong(bytes, start + NEXT_KEY_OFFSET);
    }

    private long countPages(int keyBits) {
        return Math.max(1, Math.ceilDiv(entryCount * 100, PAGE_ENTRY_BITS / (keyBits + valueBits) * LOAD_PERCENT));
    }

    /** Removes the whole bytes among the low bitCount bits, which may be all 64. */
    private static long shiftOutBytes(long bits, int bitCount) {
        int halfShift = (bitCount & ~7) >>> 1;
        return bits >>> halfShift >>> halfShift;
    }

    private void decodePage(byte[] bytes, int start, long endKey, long fromKey, long toKey, IdEntries into) {
        long firstKey = Bytes.getLong(bytes, start + FIRST_KEY_OFFSET);
        int count = Bytes.getUnsignedShort(bytes, start + COUNT_OFFSET);
        int keyBits = countBits(endKey - firstKey);
        int entryBits = keyBits + valueBits;
        long keyMask = (1L << keyBits) - 1;
        long valueMask = (1L << valueBits) - 1;
        int base = start + ENTRIES_OFFSET;
        int index = 0;
        for (int limit = fromKey > firstKey ? count : 0; index < limit; ) {
            int middle = (index + limit) >>> 1;
            if (firstKey + (readBits(bytes, base, middle * entryBits) & keyMask) < fromKey) {
                index = middle + 1;
            } else {
                limit = middle;
            }
        }
        into.ensureSpace(count - index);
        long[] keys = into.keys;
        long[] values = into.values;
        long baseValue = firstPosition << IdSource.TAG_BITS;
        int target = into.count;
        for (int bit = index * entryBits; index < count; index++, bit += entryBits) {
            long key = firstKey + (readBits(bytes, base, bit) & keyMask);
            if (key >= toKey) {
                break;
            }
            keys[target] = key;
            values[target++] = baseValue + ((readBits(bytes, base, bit + keyBits) & valueMask) << valueShift);
        }
        into.count = target;
    }

    private static long readBits(byte[] bytes, int base, int bit) {
        return Bytes.getLong(bytes, base + (bit >>> 3)) >>> (bit & 7);
    }
}
