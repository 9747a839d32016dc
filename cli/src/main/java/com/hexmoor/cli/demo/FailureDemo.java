package com.hexmoor.cli.demo;

import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.cli.command.RootCommand;
import com.hexmoor.cli.verify.Verification;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.Role;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Kills a replica node under load, restarts it, and verifies the whole cluster. */
final class FailureDemo {
    private static final int ACCOUNT_COUNT = 2000;
    private static final int RATE = 2000;
    private static final int WARM_UP_SECONDS = 3;
    private static final int DURATION_SECONDS = 5;
    private static final int KILL_AFTER_SECONDS = WARM_UP_SECONDS + 2;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private final RootCommand root;
    private final LocalCluster cluster;
    private final Path directory;
    private final HexmoorClient client;
    private final PrintWriter out;

    FailureDemo(RootCommand root, LocalCluster cluster, Path directory, HexmoorClient client, PrintWriter out) {
        this.root = root;
        this.cluster = cluster;
        this.directory = directory;
        this.client = client;
        this.out = out;
    }

    void runFailure() throws InterruptedException {
        String nodeId = cluster.getConfig().nodes().stream()
                .filter(node -> node.role() == Role.LEDGER)
                .findFirst()
                .orElseThrow()
                .id();
        out.println("\nRunning " + RATE + " transfers a second for " + (WARM_UP_SECONDS + DURATION_SECONDS) + " s.");
        long killPosition = fetchPosition() + ACCOUNT_COUNT + RATE * KILL_AFTER_SECONDS;
        CompletableFuture<String> report = CompletableFuture.supplyAsync(this::runBenchmark);
        while (!report.isDone() && fetchPosition() < killPosition) {
            Thread.sleep(POLL_INTERVAL);
        }
        if (report.isDone()) {
            throw new IllegalStateException("the load ended before position " + killPosition + ": " + report.join());
        }
        cluster.killNode(nodeId);
        out.println(
                "Killed " + nodeId + ", which holds a replica of each ledger, at position " + fetchPosition() + ".");
        out.print(report.join().indent(2));

        out.println("\nRestarting " + nodeId + " and comparing every replica with a one-at-a-time replay.");
        cluster.start();
        Verification verification = Verification.verifyCluster(client, new PrintWriter(Writer.nullWriter()));
        verification.printReport(out);
        verification.mismatches().requireNone();
        verification.requireAllReplicas();
    }

    private long fetchPosition() {
        return HexmoorClient.await(client.readPosition());
    }

    private String runBenchmark() {
        StringWriter report = new StringWriter();
        StringWriter diagnostics = new StringWriter();
        int exitCode = root.createNestedCommandLine()
                .setOut(new PrintWriter(report))
                .setErr(new PrintWriter(diagnostics))
                .execute(
                        "--directory=" + directory,
                        "bench",
                        "--accounts=" + ACCOUNT_COUNT,
                        "--rate=" + RATE,
                        "--warm-up=" + WARM_UP_SECONDS,
                        "--duration=" + DURATION_SECONDS);
        if (exitCode != 0) {
            throw new IllegalStateException(
                    diagnostics.toString().lines().toList().getLast());
        }
        return report.toString();
    }
}
