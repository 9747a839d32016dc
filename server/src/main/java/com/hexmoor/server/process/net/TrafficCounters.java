package com.hexmoor.server.process.net;

import java.util.concurrent.atomic.LongAdder;

/** Totals over all socket links of a process. */
public final class TrafficCounters {
    public final LongAdder sentMessages = new LongAdder();
    public final LongAdder sentBytes = new LongAdder();
    public final LongAdder receivedMessages = new LongAdder();
    public final LongAdder receivedBytes = new LongAdder();
    public final LongAdder openLinks = new LongAdder();
    public final LongAdder refusedConnections = new LongAdder();
}
