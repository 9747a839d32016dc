package com.hexmoor.server.engine.state;

/** Divides the indexes of a plan's arrays into one region for each shard, so that no two shards share a cache line. */
public final class PlanRegions {
    /** Keeps the limits apart from other plans' data. */
    private static final int PADDING = 16;

    public final int shardCount;

    private final int regionShift;
    private final int[] limits;

    /** A region holds at least regionCapacity elements. */
    public PlanRegions(int shardCount, int regionCapacity) {
        this.shardCount = shardCount;
        regionShift = Integer.SIZE - Integer.numberOfLeadingZeros(regionCapacity - 1);
        limits = new int[shardCount + 2 * PADDING];
        clear();
    }

    public int getRegionCapacity() {
        return 1 << regionShift;
    }

    public int getCapacity() {
        return shardCount << regionShift;
    }

    public void clear() {
        for (int shard = 0; shard < shardCount; shard++) {
            limits[PADDING + shard] = getStart(shard);
        }
    }

    /** The shard's region must have space. */
    public int allocateIndex(int shard) {
        return limits[PADDING + shard]++;
    }

    public int getStart(int shard) {
        return shard << regionShift;
    }

    public int getLimit(int shard) {
        return limits[PADDING + shard];
    }

    public int getShard(int index) {
        return index >>> regionShift;
    }
}
