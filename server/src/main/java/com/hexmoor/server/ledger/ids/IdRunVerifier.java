package com.hexmoor.server.ledger.ids;

import com.hexmoor.server.runtime.CorruptDataException;

/** Reads a run or partition in steps, and checks that a lookup finds exactly the entries of its layout's hash. For one use. */
final class IdRunVerifier implements VerifiableFile.Verifier {
    private static final int READ_PAGE_COUNT = 64;

    private final IdFile file;
    private final IdLayout layout;
    private final IdEntries entries = new IdEntries();
    private long nextPage;
    private long entryHash;
    /** A lookup misses a later entry whose key is below this one. */
    private long minKey;

    IdRunVerifier(IdFile file, IdLayout layout) {
        this.file = file;
        this.layout = layout;
    }

    static void verifyEntries(IdFile file, IdLayout layout) {
        new IdRunVerifier(file, layout).verifyPages(layout.pageCount);
    }

    @Override
    public boolean isComplete() {
        return nextPage == layout.pageCount;
    }

    @Override
    public void verifyPages(long maxPageCount) {
        var bytes = new byte[READ_PAGE_COUNT * IdLayout.PAGE_BYTES + IdLayout.PADDING_BYTES];
        for (long endPage = Math.min(layout.pageCount, nextPage + maxPageCount); nextPage < endPage; ) {
            int length = (int) Math.min(READ_PAGE_COUNT, endPage - nextPage) * IdLayout.PAGE_BYTES;
            file.read(nextPage * IdLayout.PAGE_BYTES, bytes, length);
            for (int start = 0; start < length; start += IdLayout.PAGE_BYTES, nextPage++) {
                verifyPage(bytes, start);
            }
        }
        if (isComplete() && entryHash != layout.entryHash) {
            throw new CorruptDataException(
                    "file %s has entryHash=%x, expected=%x".formatted(file.name, entryHash, layout.entryHash));
        }
    }

    private void verifyPage(byte[] bytes, int start) {
        entries.count = 0;
        long nextKey = layout.decodeWholePage(bytes, start, file.name, nextPage, entries);
        long endKey = layout.getStartKey(nextPage + 1);
        for (int index = 0; index < entries.count; index++) {
            if (entries.keys[index] < minKey || entries.keys[index] >= endKey) {
                throw new CorruptDataException(
                        "page=%d of file %s has a key out of order".formatted(nextPage, file.name));
            }
            minKey = entries.keys[index];
        }
        minKey = Math.max(minKey, nextKey);
        entryHash += entries.sumHashes(0);
    }
}
