package com.hexmoor.server.ledger.archive;

import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeKey;

/** The entries of the kind of fromKey from that key on, and before toOrdinal. */
record EntryRange(TreeKey fromKey, long toOrdinal) {
    static EntryRange of(TreeEntry entry) {
        return new EntryRange(entry.getKey(), entry.ordinal() + 1);
    }

    EntryRange withStart(TreeKey nextKey) {
        return new EntryRange(nextKey, toOrdinal);
    }
}
