package com.hexmoor.server.ledger.ids;

/**
 * The many entries that one file of format version 2 has for one key. Their records are read once and indexed by a keyed
 * hash, so that a check need not compare them all. A client has chosen their number, so they are in a {@link
 * CollisionFile}: a linked list of chunks of positions, and a linear-probing table of (hash, position). It is thread-safe.
 */
final class CollidingIds {
    /** Fewer records are compared directly. */
    static final int MIN_COUNT = 8;

    /** Includes the set's name and map entry. */
    static final int HEAP_BYTES = 256;

    /** The index of the previous chunk, and the number of positions. */
    private static final int CHUNK_HEADER_LONGS = 2;

    private static final int SLOT_LONGS = 2;

    private final CollisionFile file;
    private final IdHasher hasher;
    private long firstPosition = Long.MAX_VALUE;
    private long lastPosition;
    private long slotCount;
    private long tableIndex;
    /** The last chunk with positions that are not in the table, or 0. */
    private long chunkIndex;
    /** That chunk's positions that are in the table. */
    private int readCount;

    CollidingIds(CollisionFile file, IdHasher hasher) {
        this.file = file;
        this.hasher = hasher;
    }

    /** Must precede {@link #publishSet}. */
    void addEntries(IdEntries entries) {
        var chunk = new long[CHUNK_HEADER_LONGS + entries.count];
        chunk[0] = chunkIndex;
        chunk[1] = entries.count;
        for (int index = 0; index < entries.count; index++) {
            long position = entries.values[index] >>> IdSource.TAG_BITS;
            chunk[CHUNK_HEADER_LONGS + index] = position;
            firstPosition = Math.min(firstPosition, position);
            lastPosition = Math.max(lastPosition, position);
        }
        slotCount += 2L * entries.count;
        chunkIndex = file.appendLongs(chunk);
    }

    /** Lets other checks find the complete set by name. */
    void publishSet(String name) {
        file.sets.put(name, this);
    }

    long getFirstPosition() {
        return firstPosition;
    }

    long getLastPosition() {
        return lastPosition;
    }

    long estimateHeapBytes() {
        return HEAP_BYTES;
    }

    /**
     * Adds the positions that may hold check's id. If a record is unavailable, the next call continues there. Returns false
     * if the file has been closed, and check must search again.
     */
    synchronized boolean addCandidates(ColdCheck check, IdRecords.Matcher matcher) {
        fillTable(matcher);
        long hash = hasher.hashLongs(check.key.space(), check.key.high(), check.key.low());
        for (long probe = hash; ; probe++) {
            long[] slot = file.readLongs(getSlotIndex(probe), SLOT_LONGS);
            if (slot[1] == 0) {
                return !file.isClosed();
            }
            if (slot[0] == hash) {
                check.addCandidate(slot[1]);
            }
        }
    }

    private void fillTable(IdRecords.Matcher matcher) {
        if (tableIndex == 0) {
            tableIndex = file.appendZeros(SLOT_LONGS * slotCount);
        }
        while (chunkIndex != 0) {
            long[] header = file.readLongs(chunkIndex, CHUNK_HEADER_LONGS);
            long[] positions = file.readLongs(chunkIndex + CHUNK_HEADER_LONGS, (int) header[1]);
            for (; readCount < positions.length && !file.isClosed(); readCount++) {
                long hash = matcher.hashRecordKey(positions[readCount], hasher);
                long probe = hash;
                while (file.readLongs(getSlotIndex(probe), SLOT_LONGS)[1] != 0) {
                    probe++;
                }
                file.writeLongs(getSlotIndex(probe), new long[] {hash, positions[readCount]});
            }
            chunkIndex = header[0];
            readCount = 0;
        }
    }

    private long getSlotIndex(long probe) {
        return tableIndex + SLOT_LONGS * Math.floorMod(probe, slotCount);
    }
}
