package com.hexmoor.server.storage.ids;

/** An operation whose cold check waits only for the archived record at candidatePosition. */
public record ArchivedMatch(long position, byte[] payload, long candidatePosition) {}
