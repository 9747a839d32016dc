package com.hexmoor.server.ledger.engine;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.LogCursor;

/**
 * A slice with what follows it in a replica's input.
 *
 * @param results those for earlier slices are applied first, which narrows the bounds that this slice's checks see
 * @param repairNanos the time from which the slice's undecided operations are overdue
 * @param onExecuted runs with the cursor at end, and may only apply results and observe accounts
 */
public record SliceInput(ByteReader items, LogCursor end, ByteReader results, long repairNanos, Runnable onExecuted) {}
