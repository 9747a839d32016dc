package com.hexmoor.server.objects.tree;

import com.hexmoor.server.runtime.CorruptDataException;
import java.util.Arrays;

/** The kinds of entries in a {@link LedgerTree}. */
public enum EntryKind {
    /** The ordinal is the segment's number. The objects are the segment, and optionally its marks and its summary. */
    SEGMENT(1),
    /** A sealed partition or summary of the id index. The ordinal is its last position, and the name is its file's. */
    ID_FILE(2),
    /** The accounts at a common position, which is the ordinal. */
    CHECKPOINT(3),
    /** The files from which a replica can start. The ordinal is their end position. */
    SNAPSHOT(4),
    /** Decided records after the last segment. The ordinal is the position that they reach. */
    TAIL(5);

    /** The stored value, by which keys are sorted. */
    final int code;

    EntryKind(int code) {
        this.code = code;
    }

    /** Returns whether such an entry stays in every successor of its tree, because it may be the only copy. */
    public boolean isPermanent() {
        return this == SEGMENT || this == ID_FILE;
    }

    static EntryKind fromCode(int code) {
        return Arrays.stream(values())
                .filter(kind -> kind.code == code)
                .findFirst()
                .orElseThrow(() -> new CorruptDataException("a tree entry has the unknown kind=" + code));
    }
}
