package com.hexmoor.cli.bench;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Request;

/** One thread's sequence of transfers, in the order of their intended send times. */
interface Traffic {
    long EXHAUSTED = Long.MAX_VALUE;

    // The flags of a transfer.
    int MARKET_MAKER = 1;
    int RETRY = 2;
    int WITH_READ = 4;

    /** Returns the next transfer's intended time, from the start of the run, or EXHAUSTED. It is 0 in a closed loop. */
    long getDueNanos();

    /** Fills transfer with the next one, and returns its flags. */
    int takeTransfer(Operation transfer);

    /** Returns an account whose balance to read. */
    Request.AccountKey sampleAccount();
}
