package com.hexmoor.cli.demo;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.cli.command.RootCommand;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
        name = "demo",
        description =
                "Start a small cluster in a temporary directory, run FX transfers and a held payment, kill a replica under load,"
                        + " verify, and stop.")
public final class DemoCommand implements Callable<Integer> {
    /** Generous, because a small machine runs all the nodes while their code is still being compiled. */
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = command.commandLine().getOut();
        Path directory = Files.createTempDirectory("hexmoor-demo-");
        LocalCluster cluster =
                LocalCluster.create(directory, new Topology(FxDemo.LEDGERS, 1, 1, 1), new Settings(Map.of()));
        // The nodes would outlive an interrupted demo.
        Thread shutdownHook = new Thread(() -> deleteCluster(cluster, directory));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try {
            out.println("Starting " + cluster.getConfig().nodes().size()
                    + " processes: 3 sequencers, 3 relays, a gateway," + " 3 replica nodes and a standby.");
            cluster.start();
            ClientConfig config = ClientConfig.load(directory.resolve("client.toml"));
            try (HexmoorClient client = HexmoorClient.connect(config, ClientOptions.DEFAULTS.withTimeout(TIMEOUT))) {
                new FxDemo(client, out).runTransfers();
                new HoldDemo(client, config, out).runPayment();
                new FailureDemo(RootCommand.getRoot(command), cluster, directory, client, out).runFailure();
            }
        } catch (IOException | RuntimeException e) {
            cluster.stop();
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
            throw new IllegalStateException(
                    "the demo failed: " + e.getMessage() + "; the node logs are in " + directory, e);
        }
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        deleteCluster(cluster, directory);
        out.println("\nThe demo passed. The cluster is stopped and its files are deleted.");
        return 0;
    }

    private static void deleteCluster(LocalCluster cluster, Path directory) {
        cluster.stop();
        try {
            PathUtils.deleteDirectory(directory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
