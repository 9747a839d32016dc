package com.hexmoor.server.raft;

/** How much room a sequencer's disk has. */
public enum DiskSpace {
    SUFFICIENT,
    /** No new chunks should be admitted, but entries that are already in the log are still written. */
    LOW,
    /** The leader sends no entries to this node. */
    EXHAUSTED
}
