package com.hexmoor.server.objects;

import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.DiskFile;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Opens archive objects as read-only files, through a bounded cache of their pages. Thread-safe; no lock is held during a
 * request. Methods block, and throw {@link ArchiveException}.
 */
public final class ArchiveCache {
    private static final int SEQUENTIAL_PAGE_BYTES = 1 << 20;

    /** Each open file has its own pages, so opening an object again discards a damaged copy of it. */
    private record PageKey(ObjectFile file, long pageNumber) {}

    /** Reads exactly length bytes of an object. */
    @FunctionalInterface
    interface RangeReader {
        void readRange(long objectOffset, byte[] target, int offset, int length);
    }

    private final int pageBytes;
    private final long maxCachedBytes;
    private final LinkedHashMap<PageKey, byte[]> pages = new LinkedHashMap<>(4, 0.75f, true);
    private long cachedBytes;

    public ArchiveCache(int pageBytes, int maxPageCount) {
        this.pageBytes = pageBytes;
        maxCachedBytes = (long) pageBytes * maxPageCount;
    }

    /** Returns a cache for one reader that reads its files in order. */
    public static ArchiveCache createSequential() {
        return new ArchiveCache(SEQUENTIAL_PAGE_BYTES, 2);
    }

    public DiskFile open(SplitObject object) {
        return new ObjectFile(object.size(), pageBytes, object::read);
    }

    /** Each range that is passed to reader consists of whole blocks of ref. */
    DiskFile open(ObjectRef ref, RangeReader reader) {
        int blockBytes = ObjectRef.getBlockBytes(ref.size());
        return new ObjectFile(ref.size(), Math.max(1, pageBytes / blockBytes) * blockBytes, reader);
    }

    private synchronized byte @Nullable [] findPage(PageKey key) {
        return pages.get(key);
    }

    private synchronized void addPage(PageKey key, byte[] page) {
        cachedBytes += pages.put(key, page) == null ? page.length : 0;
        while (cachedBytes > maxCachedBytes && pages.size() > 1) {
            cachedBytes -= pages.pollFirstEntry().getValue().length;
        }
    }

    private final class ObjectFile implements ReadOnlyFile {
        private final long size;
        private final int pageBytes;
        private final RangeReader reader;

        ObjectFile(long size, int pageBytes, RangeReader reader) {
            this.size = size;
            this.pageBytes = pageBytes;
            this.reader = reader;
        }

        @Override
        public long getSize() {
            return size;
        }

        @Override
        public int read(long fileOffset, byte[] target, int offset, int length) {
            int totalCount = Math.clamp(size - fileOffset, 0, length);
            for (int count = 0; count < totalCount; ) {
                long pageNumber = (fileOffset + count) / pageBytes;
                byte[] cached = findPage(new PageKey(this, pageNumber));
                byte[] source = cached != null ? cached : fetchPages(pageNumber, fileOffset + totalCount);
                int sourceOffset = (int) ((fileOffset + count) % pageBytes);
                int copyCount = Math.min(totalCount - count, source.length - sourceOffset);
                System.arraycopy(source, sourceOffset, target, offset + count, copyCount);
                count += copyCount;
            }
            return totalCount;
        }

        /** Returns the pages from firstPageNumber to endOffset, with one request. */
        private byte[] fetchPages(long firstPageNumber, long endOffset) {
            long startOffset = firstPageNumber * pageBytes;
            var bytes = new byte[(int) (Math.min(size, Math.ceilDiv(endOffset, pageBytes) * pageBytes) - startOffset)];
            reader.readRange(startOffset, bytes, 0, bytes.length);
            for (int start = 0; start < bytes.length; start += pageBytes) {
                int end = Math.min(bytes.length, start + pageBytes);
                byte[] page = bytes.length <= pageBytes ? bytes : Arrays.copyOfRange(bytes, start, end);
                addPage(new PageKey(this, firstPageNumber + start / pageBytes), page);
            }
            return bytes;
        }
    }
}
