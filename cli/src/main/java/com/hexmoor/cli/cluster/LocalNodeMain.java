package com.hexmoor.cli.cluster;

import com.hexmoor.migration.NodeMigration;
import com.hexmoor.server.bootstrap.NodeMain;

/** The entry point of a local cluster's nodes, which skips the command-line parser: DIRECTORY ID DATA_DIRECTORY. */
public final class LocalNodeMain {
    private LocalNodeMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        NodeMain.runOrExit(arguments, NodeMigration::migrateAtStart);
    }
}
