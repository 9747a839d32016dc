package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.Outcome;
import java.util.Arrays;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What recent lookups have read from the archive, so that the operation or the retry that follows one does not need the
 * archive again. It holds only facts that never change.
 */
final class LookupCache {
    /** Without an original, the partitions through searchedPosition lack the key. */
    private record Entry(byte[] payload, IdRecords.@Nullable Original original, long searchedPosition) {}

    private final LinkedHashMap<IdKey, Entry> entries = new LinkedHashMap<>();
    private long freeBytes;

    LookupCache(long maxBytes) {
        freeBytes = maxBytes;
    }

    void addResult(ColdCheck lookup) {
        if (lookup.original != null && lookup.original.outcome() == Outcome.UNDECIDED) {
            return;
        }
        Entry replaced = entries.putLast(lookup.key, new Entry(lookup.payload, lookup.original, lookup.viewPosition));
        freeBytes += (replaced == null ? 0 : ColdCheck.estimateBytes(replaced.payload))
                - ColdCheck.estimateBytes(lookup.payload);
        while (freeBytes < 0) {
            freeBytes += ColdCheck.estimateBytes(entries.pollFirstEntry().getValue().payload);
        }
    }

    /** Advances a check that needs the archive, if a lookup has read what it needs. */
    void applyTo(ColdCheck check) {
        Entry entry = entries.get(check.key);
        if (entry == null) {
            return;
        }
        if (entry.original != null && Arrays.equals(entry.payload, check.payload)) {
            check.original = entry.original;
            check.state = ColdCheck.State.DONE;
            check.hasFailed = false;
        } else if (entry.original == null
                && check.state == ColdCheck.State.ARCHIVE_SEARCH
                && entry.searchedPosition > check.skippedPosition) {
            check.skippedPosition = entry.searchedPosition;
            check.state = ColdCheck.State.SEARCH;
            check.hasFailed = false;
        }
    }
}
