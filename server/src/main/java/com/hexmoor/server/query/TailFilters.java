package com.hexmoor.server.query;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.storage.AccountTable;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bloom filters of the accounts in each chunk of the history that no summary covers yet. A statement leaves them behind
 * as it scans, so that the next one skips most of that tail. Only the statement queue uses them.
 */
final class TailFilters {
    private static final int MAX_CHUNK_BYTES = 256 << 10;
    private static final int PROBE_COUNT = 3;
    private static final int PROBE_HASH_BITS = 21;

    /** The accounts whose balances the records in [startLocation, endLocation) change. */
    static final class Filter {
        final long startLocation;
        long endLocation;

        private final long[] words;

        /** The filter has about 14 bits for each leg of a chunk of two-leg transfers. */
        Filter(long startLocation, int chunkBytes) {
            this.startLocation = startLocation;
            words = new long[chunkBytes / 2 / Long.SIZE];
        }

        void addOperation(Operation operation, int ledger) {
            if (operation.type == Operation.OPEN_ACCOUNT) {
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

    private final TreeMap<Long, Filter> filtersByEndLocation = new TreeMap<>();

    static int getChunkBytes(long segmentBytes) {
        return (int) Math.min(MAX_CHUNK_BYTES, segmentBytes / 8);
    }

    /** Returns the filter that covers the record at location, if any. */
    @Nullable
    Filter findFilter(long location) {
        var entry = filtersByEndLocation.higherEntry(location);
        return entry != null && entry.getValue().startLocation <= location ? entry.getValue() : null;
    }

    void addFilter(Filter filter, long endLocation) {
        filter.endLocation = endLocation;
        filtersByEndLocation.put(endLocation, filter);
    }

    void removeFiltersBefore(long location) {
        filtersByEndLocation.headMap(location, true).clear();
    }
}
