package com.hexmoor.server.rpc.chunks;

/**
 * Identifies the records of a chunk. A gateway changes a chunk that it has sent only by removing operations, so no two
 * revisions with one session and sequence number have the same operationCount.
 */
record ChunkRevision(ChunkId id, int operationCount) {}
