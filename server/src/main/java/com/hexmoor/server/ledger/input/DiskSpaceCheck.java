package com.hexmoor.server.ledger.input;

import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.NodeRuntime;

/** Samples the free space by the amount of a replica's input. A catch-up can fill the disk between two of its node's periodic samples. */
final class DiskSpaceCheck {
    private final Disk disk;
    private final History history;
    private final long minFreeBytes;

    /** The node's replicas together write at most half of minFreeBytes without a sample. */
    private final long intervalBytes;

    private long uncheckedBytes;

    DiskSpaceCheck(NodeRuntime runtime, History history) {
        this.history = history;
        disk = runtime.getDisk();
        minFreeBytes = DiskReserve.getBytes(runtime) / 4;
        intervalBytes =
                minFreeBytes / 2 / Math.max(1, runtime.getSelf().ledgers().size());
    }

    void addInput(long byteCount) {
        uncheckedBytes += byteCount;
    }

    /** Returns whether the input must wait for free space. */
    boolean checkFull() {
        if (minFreeBytes == 0 || uncheckedBytes <= intervalBytes) {
            return false;
        }
        boolean isFull = disk.getFreeBytes() - history.getUnwrittenBytes() < minFreeBytes;
        uncheckedBytes = isFull ? uncheckedBytes : 0;
        return isFull;
    }
}
