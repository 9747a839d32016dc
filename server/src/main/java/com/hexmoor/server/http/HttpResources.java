package com.hexmoor.server.http;

import com.hexmoor.server.process.net.BufferBudget;

/** What all HTTP connections of a node share. */
public final class HttpResources {
    /** About 70,000 transfers a second with their results, and an eighth of a core for the network. */
    private static final long PRINCIPAL_BYTES_PER_CORE_SECOND = 20_000_000;

    final BufferBudget budget;
    final int maxBodyBytes;
    final FairExecutor workers;
    final BandwidthLimiter bandwidth;
    final UploadQueue uploads;

    public HttpResources(BufferBudget budget, int maxBodyBytes, int coreCount) {
        this.budget = budget;
        this.maxBodyBytes = maxBodyBytes;
        uploads = new UploadQueue(Math.max(1, coreCount / 2));
        workers = new FairExecutor(coreCount);
        bandwidth = new BandwidthLimiter(coreCount * PRINCIPAL_BYTES_PER_CORE_SECOND, System::nanoTime);
    }
}
