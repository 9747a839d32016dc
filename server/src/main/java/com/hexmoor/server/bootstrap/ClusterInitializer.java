package com.hexmoor.server.bootstrap;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.ClusterValidator;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.process.tls.CertificateAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Writes the configuration, keys and first token of a cluster. */
public final class ClusterInitializer {
    private static final Pattern ENDPOINT_LINES = Pattern.compile("(?ms)^(http_)?endpoints\\s*=\\s*\\[.*?]\\s*$\\R?");

    /** Builds a cluster's description from the values that the initializer generates. */
    public interface Plan {
        ClusterConfig createCluster(UUID clusterId, String adminTokenHash);
    }

    private ClusterInitializer() {}

    public static ClusterConfig initialize(ClusterFiles files, Plan plan) {
        return initialize(files, null, plan);
    }

    /** Issues the keys with existingAuthority, whose files are in the directory, or with a new one if that is null. */
    public static ClusterConfig initialize(
            ClusterFiles files, @Nullable CertificateAuthority existingAuthority, Plan plan) {
        // It proves that client.toml is from an interrupted attempt, and not another cluster's only token.
        Path pendingFile = files.directory().resolve(".cluster.toml.pending");
        for (Path file : List.of(files.getClusterFile(), files.getClientFile())) {
            if (Files.exists(file) && !(file.equals(files.getClientFile()) && Files.exists(pendingFile))) {
                throw new IllegalArgumentException(file + " already exists; choose another directory with -d");
            }
        }
        String token = TokenSecrets.createSecret(new SecureRandom());
        ClusterConfig cluster = plan.createCluster(UUID.randomUUID(), TokenSecrets.hashSecret(token));
        ClusterValidator.validate(cluster);
        Archives.prepareStore(cluster, files.directory());
        Objects.requireNonNullElseGet(existingAuthority, () -> CertificateAuthority.create(files, cluster.clusterId()))
                .issueAllKeys(files, cluster);
        // With an absolute path, a copy of client.toml alone works anywhere on a local cluster's machine.
        Path authorityFile = files.getAuthorityCertificateFile();
        boolean isLocal = cluster.nodes().stream().allMatch(NodeConfig::isLoopback);
        String caFile = (isLocal ? authorityFile.toAbsolutePath() : authorityFile.getFileName()).toString();
        ClusterToml.write(pendingFile, cluster);
        ClusterFiles.writeSecret(
                files.getClientFile(),
                formatEndpoints(cluster) + "token = " + ClusterToml.quote(token) + "\nca_file = "
                        + ClusterToml.quote(caFile) + "\n");
        try {
            Files.move(pendingFile, files.getClusterFile(), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return cluster;
    }

    /** Records the new address of a node, and issues its key. */
    public static void updateNode(ClusterFiles files, ClusterConfig cluster, NodeConfig node) throws IOException {
        List<NodeConfig> nodes = new ArrayList<>(cluster.nodes());
        nodes.set(node.index(), node);
        ClusterConfig updated = cluster.withNodes(nodes);
        ClusterValidator.validate(updated);
        issueNodeKey(files, cluster, node);
        writeConfiguration(files, updated);
    }

    public static void issueNodeKey(ClusterFiles files, ClusterConfig cluster, NodeConfig node) {
        CertificateAuthority.open(files, files.getAuthorityKeyFile()).issueNodeKey(files, cluster, node);
    }

    /** Replaces cluster.toml and, if the gateways have changed, the endpoints in client.toml. */
    public static void writeConfiguration(ClusterFiles files, ClusterConfig updated) throws IOException {
        String previousEndpoints = formatEndpoints(ClusterToml.read(files.getClusterFile()));
        ClusterToml.write(files.getClusterFile(), updated);
        if (!formatEndpoints(updated).equals(previousEndpoints) && Files.exists(files.getClientFile())) {
            String otherLines = ENDPOINT_LINES
                    .matcher(Files.readString(files.getClientFile()))
                    .replaceAll("");
            ClusterFiles.writeSecret(files.getClientFile(), formatEndpoints(updated) + otherLines);
        }
    }

    private static String formatEndpoints(ClusterConfig cluster) {
        List<NodeConfig> gateways = cluster.findNodes(Role.GATEWAY);
        List<String> urls = gateways.stream().map(NodeConfig::getHttpUrl).toList();
        List<String> addresses = cluster.findClientEndpoints().stream()
                .map(node -> node.formatAddress(node.clientPort()))
                .toList();
        return "http_endpoints = " + ClusterToml.quoteAll(urls) + "\nendpoints = " + ClusterToml.quoteAll(addresses)
                + "\n";
    }
}
