package com.hexmoor.server.process.http;

import com.hexmoor.server.process.net.BufferBudget;
import com.hexmoor.server.runtime.ClientContention;
import java.util.function.Supplier;

/** What all HTTP connections of a node share. */
public final class HttpResources {
    /** The lowest rate: about 70,000 transfers a second with their results, and an eighth of a core for the network. */
    private static final long PRINCIPAL_BYTES_PER_CORE_SECOND = 20_000_000;

    final BufferBudget budget;
    final int maxBodyBytes;
    final FairExecutor workers;
    final BandwidthLimiter bandwidth;

    /** For refused bodies, which need no token and so never get more. */
    final BandwidthLimiter discardBandwidth;

    /** One request at a time waits for the bandwidth, so that a change of the rate applies to the others. */
    final ConcurrencyLimiter bandwidthWaits = new ConcurrencyLimiter(1);

    /** On a link that is slower than a principal's rate, this bounds its bytes in flight, and so the others' delay. */
    final ConcurrencyLimiter uploads;

    /** Once set, each response closes its connection. */
    private volatile boolean isStopping;

    public HttpResources(BufferBudget budget, int maxBodyBytes, int coreCount, Supplier<ClientContention> contention) {
        this.budget = budget;
        this.maxBodyBytes = maxBodyBytes;
        uploads = new ConcurrencyLimiter(Math.max(1, coreCount / 2));
        workers = new FairExecutor(coreCount);
        bandwidth = new BandwidthLimiter(coreCount * PRINCIPAL_BYTES_PER_CORE_SECOND, System::nanoTime, contention);
        discardBandwidth = new BandwidthLimiter(
                coreCount * PRINCIPAL_BYTES_PER_CORE_SECOND / 4, System::nanoTime, () -> ClientContention.HIGH);
    }

    public void endKeepAlive() {
        isStopping = true;
    }

    boolean allowsKeepAlive() {
        return !isStopping;
    }
}
