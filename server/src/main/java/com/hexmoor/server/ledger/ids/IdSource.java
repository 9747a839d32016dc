package com.hexmoor.server.ledger.ids;

/**
 * Entries of the id index that can be read by key range. A key is the leading {@link #KEY_BITS} of an id's hash, and a
 * value is (position << {@link #TAG_BITS} | the tag of the id's domain).
 */
interface IdSource {
    int KEY_BITS = 56;
    int KEY_SHIFT = Long.SIZE - KEY_BITS;
    long KEY_LIMIT = 1L << KEY_BITS;
    int TAG_BITS = 16;
    int TAG_MASK = (1 << TAG_BITS) - 1;

    /** Appends the entries with keys in [fromKey, toKey) to into, in any order. */
    void readRange(long fromKey, long toKey, IdEntries into);
}
