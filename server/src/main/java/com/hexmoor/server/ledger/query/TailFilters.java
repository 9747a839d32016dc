package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.effect.Effects;
import com.hexmoor.server.ledger.accounts.AccountTable;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bloom filters of the accounts in each section of the history that no summary covers yet. A statement leaves them behind
 * as it scans, so that the next one skips most of that tail. Thread-safe.
 */
final class TailFilters {
    /** A statement decodes a whole section for each of its entries. */
    private static final int MAX_SECTION_BYTES = 16 << 10;
    /** 4 MiB. An undecided operation keeps segments from being sealed, so the tail has no limit of its own. */
    private static final int MAX_FILTER_COUNT = 2048;

    private static final int PROBE_COUNT = 3;
    private static final int PROBE_HASH_BITS = 21;

    /** The accounts whose balances the records in (afterPosition, lastPosition] change, or may change once they are decided. */
    static final class Filter {
        final long afterPosition;
        long lastPosition;

        private final long[] words;
        private int remainingBytes;

        /** The filter has about 14 bits for each leg of a section of two-leg transfers. */
        Filter(long afterPosition, long segmentBytes) {
            this.afterPosition = afterPosition;
            remainingBytes = (int) Math.min(MAX_SECTION_BYTES, segmentBytes / 8);
            words = new long[remainingBytes / Long.SIZE];
        }

        boolean isFull() {
            return remainingBytes <= 0;
        }

        /** operation is null if the record is decided and has changed no balance. */
        void addRecord(int payloadLength, @Nullable Effects operation, int ledger) {
            remainingBytes -= payloadLength;
            if (operation == null) {
                return;
            }
            if (operation.opensAccount()) {
                addAccount(operation.account);
            }
            for (int leg = 0; leg < operation.legCount; leg++) {
                if (operation.legLedgers[leg] == ledger) {
                    addAccount(operation.legAccounts[leg]);
                }
            }
        }

        boolean mayContain(long account) {
            long hash = AccountTable.hashAccount(account);
            for (int probe = 0; probe < PROBE_COUNT; probe++, hash >>>= PROBE_HASH_BITS) {
                if ((words[getWordIndex(hash)] & 1L << hash) == 0) {
                    return false;
                }
            }
            return true;
        }

        private void addAccount(long account) {
            long hash = AccountTable.hashAccount(account);
            for (int probe = 0; probe < PROBE_COUNT; probe++, hash >>>= PROBE_HASH_BITS) {
                words[getWordIndex(hash)] |= 1L << hash;
            }
        }

        private int getWordIndex(long hash) {
            return (int) (hash >>> 6) & (words.length - 1);
        }
    }

    private final TreeMap<Long, Filter> filtersByLastPosition = new TreeMap<>();

    /** Returns the first filter that ends after position, if any. */
    @Nullable
    synchronized Filter findNextFilter(long position) {
        var entry = filtersByLastPosition.higherEntry(position);
        return entry == null ? null : entry.getValue();
    }

    synchronized void addFilter(Filter filter, long lastPosition) {
        Filter next = findNextFilter(filter.afterPosition);
        if (filtersByLastPosition.size() < MAX_FILTER_COUNT && (next == null || next.afterPosition >= lastPosition)) {
            filter.lastPosition = lastPosition;
            filtersByLastPosition.put(lastPosition, filter);
        }
    }

    synchronized void removeFiltersThrough(long position) {
        filtersByLastPosition.headMap(position, true).clear();
    }
}
