package com.hexmoor.server.bootstrap;

import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.process.ThreadedWorkerPool;

/** A node's default numbers of workers, which include its node thread, and of I/O threads; see journal/threads-on-two-cores.md. */
record ThreadCounts(int workerCount, int ioThreadCount) {
    private static final int MAX_IO_THREADS = 8;

    /** @param isHostShared whether coreCount is only the node's share of a larger machine, whose idle cores it can use too */
    static ThreadCounts selectDefaults(Role role, int coreCount, boolean isHostShared) {
        if (coreCount <= 2 && !isHostShared && role != Role.GATEWAY) {
            // The kernel's networking and the background threads fill the other core, so a handoff would only wait for
            // it.
            return new ThreadCounts(1, 0);
        }
        // A replica has few sockets and needs its cores for workers; the other roles spend theirs on sockets.
        if (role.hostsReplicas()) {
            int workerCount = coreCount <= 2 ? coreCount : Math.min(coreCount - 1, ThreadedWorkerPool.MAX_WORKER_COUNT);
            return new ThreadCounts(workerCount, Math.min(coreCount / 2, 1));
        }
        return new ThreadCounts(1, Math.min(coreCount / 2, MAX_IO_THREADS));
    }
}
