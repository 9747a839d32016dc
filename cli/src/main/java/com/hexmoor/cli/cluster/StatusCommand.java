package com.hexmoor.cli.cluster;

import com.hexmoor.cli.command.ClusterDirectory;
import com.hexmoor.server.monitoring.ClusterStatus;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the cluster's health. It fails only if no node answers, so that scripts can read a degraded cluster. */
@Command(name = "status", description = "Show health, leader, lag, and what an unavailable part waits for.")
public final class StatusCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Mixin
    ClusterDirectory directory;

    @Option(names = "--json", description = "Print every node's status as JSON.")
    boolean printsJson;

    @Override
    public void run() {
        ClusterStatus status = StatusClient.fetchStatus(directory.getPath());
        boolean isAnyNodeUp = status.nodes().stream().anyMatch(ClusterStatus.NodeReport::up);
        PrintWriter output = command.commandLine().getOut();
        if (printsJson) {
            output.println(status.toJson());
        } else if (isAnyNodeUp) {
            new StatusSummary(status).formatLines().forEach(output::println);
        }
        if (!isAnyNodeUp) {
            throw new IllegalStateException("none of the " + status.nodes().size() + " nodes is running");
        }
    }
}
