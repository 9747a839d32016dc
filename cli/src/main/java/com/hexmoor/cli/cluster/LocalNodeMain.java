package com.hexmoor.cli.cluster;

import com.hexmoor.migration.NodeMigration;
import com.hexmoor.server.bootstrap.NodeMain;
import com.hexmoor.server.cluster.ClusterConfig;
import java.util.List;

/** The entry point of a local cluster's nodes and of relaunched ones, which skips the command-line parser; see {@link NodeMain#runOrExit}. */
public final class LocalNodeMain {
    private LocalNodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        ClusterConfig changed = NodeMain.runOrExit(arguments, NodeMigration::migrateAtStart);
        NodeLauncher.relaunchNode(changed, arguments[1], List.of(arguments));
    }
}
