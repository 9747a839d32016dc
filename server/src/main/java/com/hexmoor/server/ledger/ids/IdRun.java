package com.hexmoor.server.ledger.ids;

import java.util.function.IntPredicate;

/** An immutable local file of entries sorted by key. Any thread may read it. */
record IdRun(IdFile file, IdLayout layout) implements IdSource, VerifiableFile {
    /** Returns the entries whose tags pass isSelected. They may be a tiny share, so it reads rangePageCount pages at a time. */
    IdSource selectTags(IntPredicate isSelected, int rangePageCount) {
        long stepSpan = layout.getStartKey(rangePageCount);
        return (fromKey, toKey, into) -> {
            for (long key = fromKey; key < toKey; key += stepSpan) {
                int startIndex = into.count;
                readRange(key, Math.min(toKey, key + stepSpan), into);
                into.retainValues(startIndex, value -> isSelected.test((int) value & TAG_MASK));
            }
        };
    }

    @Override
    public Verifier createVerifier() {
        return new IdRunVerifier(file, layout);
    }

    @Override
    public void readRange(long fromKey, long toKey, IdEntries into) {
        layout.readRange(file, file.name, fromKey, toKey, into);
    }
}
