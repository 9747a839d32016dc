package com.hexmoor.cli.cluster;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.monitoring.ClusterStatus;
import com.hexmoor.server.monitoring.StatusCollector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Gets the cluster's status from a gateway, or from the nodes themselves if the directory has a node's key. */
public final class StatusClient {
    private static final long HEDGE_DELAY_MILLIS = 200;
    private static final int MAX_ASKED_GATEWAYS = 6;

    private StatusClient() {}

    public static ClusterStatus fetchStatus(Path directory) {
        var files = new ClusterFiles(directory);
        try {
            if (Files.exists(files.getClusterFile())) {
                ClusterConfig cluster = ClusterToml.read(files.getClusterFile());
                // This node's key stays valid, whereas a sequencer may have been removed since the file was written.
                NodeConfig first = cluster.findNodes(Role.RELAY).getFirst();
                // A local cluster is asked directly, because that also works while its gateways are down or paused.
                if (first.isLoopback() && Files.isReadable(files.getNodeKeyFile(first.id()))) {
                    return StatusCollector.collectDirectly(files, cluster, first);
                }
                try {
                    return askGateways(ClientConfig.load(files.getClientFile()));
                } catch (IOException e) {
                    NodeConfig self = cluster.findActiveNodes().stream()
                            .filter(node -> Files.isReadable(files.getNodeKeyFile(node.id())))
                            .findFirst()
                            .orElseThrow(() -> e);
                    return StatusCollector.collectDirectly(files, cluster, self);
                }
            }
            return askGateways(ClientConfig.load(files.getClientFile()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for the status", e);
        }
    }

    /**
     * Asks one more gateway every HEDGE_DELAY_MILLIS until one reaches every node, and otherwise returns the answer with the
     * most nodes. An isolated gateway can answer first, and reports every other node as down.
     */
    private static ClusterStatus askGateways(ClientConfig config) throws IOException, InterruptedException {
        List<String> urls =
                config.httpEndpoints().stream().limit(MAX_ASKED_GATEWAYS).toList();
        CompletionService<ClusterStatus> answers = new ExecutorCompletionService<>(
                task -> Thread.ofPlatform().daemon().start(task));
        String failure = "client.toml has no http_endpoints";
        ClusterStatus best = null;
        int askedCount = 0;
        int completedCount = 0;
        while (completedCount < urls.size()) {
            if (askedCount < urls.size()) {
                String url = urls.get(askedCount++);
                answers.submit(() -> ClusterStatus.parseJson(MonitoringClient.fetchText(url + "/v1/status", config)));
            }
            Future<ClusterStatus> answer = answers.poll(HEDGE_DELAY_MILLIS, TimeUnit.MILLISECONDS);
            if (answer == null) {
                continue;
            }
            completedCount++;
            try {
                ClusterStatus status = answer.get();
                if (countUpNodes(status) == status.nodes().size()) {
                    return status;
                }
                best = best == null || countUpNodes(status) > countUpNodes(best) ? status : best;
            } catch (ExecutionException e) {
                failure = String.valueOf(
                        Objects.requireNonNullElse(e.getCause(), e).getMessage());
            }
        }
        if (best == null) {
            throw new IOException("no gateway reports the status: " + failure);
        }
        return best;
    }

    private static long countUpNodes(ClusterStatus status) {
        return status.nodes().stream().filter(ClusterStatus.NodeReport::up).count();
    }
}
