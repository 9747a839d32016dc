package com.hexmoor.server.backup;

import com.hexmoor.server.runtime.Disk;

/**
 * The resources with which a restore executes ledgers.
 *
 * @param disk holds a snapshot and about historyBytes of history for each ledger that mapper runs at a time
 * @param memoryBytes the heap of one such ledger
 */
public record ScratchSpace(Disk disk, long historyBytes, long memoryBytes, ItemMapper mapper) {}
