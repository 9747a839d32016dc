package com.hexmoor.server.files;

import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.runtime.NodeRuntime;

/** The free disk space that a ledger node keeps for finishing sequenced operations. */
public final class DiskReserve {
    private DiskReserve() {}

    public static long getBytes(NodeRuntime runtime) {
        return runtime.getCluster().settings().get(SettingKeys.REPLICA_DISK_RESERVE_BYTES);
    }
}
