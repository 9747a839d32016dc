package com.hexmoor.testing.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import com.hexmoor.cli.cluster.LocalCluster;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.AccountKey;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.runtime.Archive;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Audits a cluster that is restored from the archive of a running one. */
class RestoreUnderLoadFaultTest {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void takeOverOfARunningClusterKeepsEveryAcknowledgedTransfer() throws IOException {
        Path newDirectory = directory.resolve("new");
        String archiveUrl = "file:" + Files.createDirectory(directory.resolve("archive"));
        Map<String, String> settings = Map.of("archive_url", archiveUrl, "archive_interval_millis", "5000");
        var firstResults = new LinkedHashMap<Transfer, Result>();
        try (var cluster =
                new FaultCluster(directory.resolve("old"), new Topology(List.of("USD"), 1, 1, 0), settings)) {
            cluster.startAllNodes();
            Archive archive = Archives.openCluster(
                    archiveUrl,
                    LocalCluster.open(directory.resolve("old")).getConfig().clusterId());
            try (HexmoorClient client = cluster.connectClient()) {
                cluster.commitOperation(client, new AccountOpening("USD", 1, Integer.MAX_VALUE, 0));
                cluster.commitOperation(client, new AccountOpening("USD", 2, 0, 0));
                cluster.waitUntil(
                        "the archive has a position", () -> RestoreFaultTest.readRestorablePosition(archive) > 0);
                CompletableFuture<Integer> exitCode = CompletableFuture.supplyAsync(() -> Main.createCommandLine()
                        .setOut(new PrintWriter(Writer.nullWriter()))
                        .execute("restore", "--from", archiveUrl, "--take-over", "-d", newDirectory.toString()));
                while (!exitCode.isDone()) {
                    Transfer transfer = createTransfer();
                    tryCommit(client, transfer).ifPresent(result -> firstResults.put(transfer, result));
                }
                assertThat(exitCode.join()).isZero();
                assertThat(tryCommit(client, createTransfer())).isEmpty();
            }
        }

        try (var restored = new FaultCluster(newDirectory)) {
            restored.startAllNodes();
            try (HexmoorClient client = restored.connectClient()) {
                assertThat(client.readBalances(List.of(new AccountKey("USD", 2)))
                                .join()
                                .accounts()
                                .getFirst()
                                .balance())
                        .isGreaterThanOrEqualTo(firstResults.size());
                Map.Entry<Transfer, Result> last = firstResults.lastEntry();
                Result retry = restored.commitOperation(client, last.getKey());
                assertThat(retry.duplicate()).isTrue();
                assertThat(retry.position()).isEqualTo(last.getValue().position());
            }
        }
    }

    @Test
    void restoredClusterHasAPrefixAndAnswersRetriesAndReads() throws IOException {
        Path oldDirectory = directory.resolve("old");
        Path newDirectory = directory.resolve("new");
        String archiveUrl = "file:" + Files.createDirectory(directory.resolve("archive"));
        Map<String, String> settings = Map.of(
                "archive_url", archiveUrl, "archive_interval_millis", "500", "common_checkpoint_positions", "256");
        try (var cluster = new FaultCluster(oldDirectory, new Topology(List.of("USD", "EUR"), 1, 1, 0), settings)) {
            cluster.startAllNodes();
            Archive archive = Archives.openCluster(
                    archiveUrl, LocalCluster.open(oldDirectory).getConfig().clusterId());
            try (Audit audit = cluster.startAudit(50_000)) {
                long minPosition = audit.getSeenPosition() + 1500;
                cluster.waitUntil(
                        "the archive holds position " + minPosition,
                        () -> RestoreFaultTest.readRestorablePosition(archive) >= minPosition);
                assertThat(Main.createCommandLine()
                                .setOut(new PrintWriter(Writer.nullWriter()))
                                .execute("restore", "--from", archiveUrl, "-d", newDirectory.toString()))
                        .isZero();
                cluster.checkGuarantees(audit);
                cluster.killNodes(cluster.listNodes(_ -> true));

                try (var restored = new FaultCluster(newDirectory)) {
                    restored.startAllNodes();
                    AuditReport report =
                            audit.checkRestoredCluster(ClientConfig.load(newDirectory.resolve("client.toml")));
                    assertThat(report.listViolatedPromises()).as("%s", report).isEmpty();
                    assertThat(report.getCheckCount(Promise.RESTORED_PREFIX))
                            .isBetween(minPosition, audit.getSeenPosition() - 1);
                    assertThat(List.of(Promise.ACKNOWLEDGED, Promise.PREFIX_READS, Promise.REPLICAS_AGREE))
                            .allMatch(promise -> report.getCheckCount(promise) > 0);
                }
            }
        }
    }

    private static Optional<Result> tryCommit(HexmoorClient client, Transfer transfer) {
        return client.submit(transfer)
                .thenApply(Optional::of)
                .completeOnTimeout(Optional.empty(), 5, TimeUnit.SECONDS)
                .join()
                .filter(Result::isCommitted);
    }

    private static Transfer createTransfer() {
        return Transfer.of(TransferId.create(), new Leg("USD", 1, -1), new Leg("USD", 2, 1));
    }
}
