package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.server.bootstrap.ClusterInitializer;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Replaces every key of a cluster, which is the only way to invalidate one. */
@Command(
        name = "rotate-keys",
        description = "Replace the certificate authority and every node's key. Tokens and data stay valid.")
public final class RotateKeysCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Override
    public void run() {
        var files = new ClusterFiles(directory.getPath());
        ClusterInitializer.createKeys(files, ClusterToml.read(files.getClusterFile()));
        command.commandLine().getOut().println("stop all nodes, distribute ca.pem and keys/, and start them again");
    }
}
