package com.hexmoor.server.storage.ids;

/** Entries of the id index that can be read by key range. A key is the leading {@link #KEY_BITS} of an id's hash. */
interface IdSource {
    int KEY_BITS = 48;

    long getEntryCount();

    /** Appends the entries with keys in [fromKey, toKey) to into, in any order. */
    void readRange(long fromKey, long toKey, IdEntries into);
}
