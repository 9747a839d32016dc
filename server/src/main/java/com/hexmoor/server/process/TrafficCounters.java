package com.hexmoor.server.process;

import java.util.concurrent.atomic.LongAdder;

/** Totals over all socket links of a process. */
final class TrafficCounters {
    final LongAdder sentMessages = new LongAdder();
    final LongAdder sentBytes = new LongAdder();
    final LongAdder receivedMessages = new LongAdder();
    final LongAdder receivedBytes = new LongAdder();
    final LongAdder openLinks = new LongAdder();
    final LongAdder refusedConnections = new LongAdder();
}
