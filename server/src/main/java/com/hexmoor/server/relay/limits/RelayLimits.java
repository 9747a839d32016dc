package com.hexmoor.server.relay.limits;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.NodeRuntime;

/**
 * A relay's memory budget. The parts on the heap total less than two thirds of it.
 *
 * @param windowPositions the positions whose outcomes, operations and gateways are remembered, at 8 bytes each; a power of two
 * @param windowBytes the recent batches, from which a replica can join
 * @param unslicedBytes the batches that wait for the slicer
 * @param operationBytes the undecided operations that no chain names
 * @param chainLinkCount the links of undecided operations; a small window lowers it, so that tests reach it
 * @param deferredBytes the results that are ahead of the relay's position, for replicas and for other relays each
 * @param queuedBytes the output that peers have not read, for ledger nodes, gateways and other relays each; off the heap
 */
public record RelayLimits(
        int windowPositions,
        int windowBytes,
        long unslicedBytes,
        long operationBytes,
        long chainLinkCount,
        long deferredBytes,
        long queuedBytes) {
    /** The simulator's heaps are nominal, and far below this. */
    private static final long MIN_SIZING_BYTES = 16 << 20;

    /** A link, and its share of the chain and of the operation that it keeps alive. */
    private static final int CHAIN_LINK_BYTES = 192;

    public static RelayLimits computeFrom(NodeRuntime runtime) {
        long heapBytes = runtime.getMemoryBytes();
        int windowPositions =
                Integer.highestOneBit(runtime.getCluster().settings().getInt(SettingKeys.RELAY_WINDOW_POSITIONS, (int)
                        Math.min(heapBytes / 64, 1 << 22)));
        long sizingBytes = Math.max(heapBytes, MIN_SIZING_BYTES);
        return new RelayLimits(
                windowPositions,
                (int) Math.min(heapBytes / 16, windowPositions * 32L),
                sizingBytes / 32,
                sizingBytes / 10,
                Math.min(sizingBytes / 5 / CHAIN_LINK_BYTES, 4L * windowPositions),
                sizingBytes / 32,
                Math.min(sizingBytes / 8, 64 << 20));
    }
}
