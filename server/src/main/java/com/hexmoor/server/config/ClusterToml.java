package com.hexmoor.server.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/** Reads and writes cluster.toml. */
public final class ClusterToml {
    private static final int FORMAT_VERSION = 1;
    private static final Set<String> CLUSTER_KEYS =
            Set.of("format_version", "cluster_id", "admin_token_hash", "ledgers", "settings", "nodes");
    private static final Set<String> NODE_KEYS =
            Set.of("id", "role", "zone", "host", "port", "http_port", "client_port", "ledgers");

    private ClusterToml() {}

    /** Returns the validated content of file, or throws an exception that names the file and the cause. */
    public static ClusterConfig read(Path file) {
        try {
            ClusterConfig cluster = parse(new TomlMapper().readTree(Files.readString(file)));
            ClusterValidator.validate(cluster);
            return cluster;
        } catch (JacksonException e) {
            JsonLocation location = e.getLocation();
            String line = location == null ? "" : " line " + location.getLineNr();
            throw new IllegalArgumentException(file + line + ": " + e.getOriginalMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void write(Path file, ClusterConfig cluster) {
        StringBuilder text =
                new StringBuilder("# Identical on every node. Append to ledgers and nodes; never reorder.\n");
        appendValue(text, "format_version", FORMAT_VERSION);
        appendValue(text, "cluster_id", quote(cluster.clusterId().toString()));
        appendValue(text, "admin_token_hash", quote(cluster.adminTokenHash()));
        appendValue(text, "ledgers", quoteAll(cluster.ledgers()));
        text.append("\n[settings]\n");
        new TreeMap<>(cluster.settings().values()).forEach((name, value) -> appendValue(text, name, quote(value)));
        for (NodeConfig node : cluster.nodes()) {
            text.append("\n[[nodes]]\n");
            appendValue(text, "id", quote(node.id()));
            appendValue(text, "role", quote(node.role().getName()));
            appendValue(text, "zone", node.zone());
            appendValue(text, "host", quote(node.host()));
            appendValue(text, "port", node.port());
            appendValue(text, "http_port", node.httpPort());
            if (node.role() == Role.GATEWAY) {
                appendValue(text, "client_port", node.clientPort());
            }
            if (node.role().hostsReplicas()) {
                appendValue(
                        text,
                        "ledgers",
                        quoteAll(node.ledgers().stream()
                                .map(cluster.ledgers()::get)
                                .toList()));
            }
        }
        ClusterFiles.writePublic(file, text.toString());
    }

    /** Returns value as a TOML basic string, whose escapes include those of JSON. */
    public static String quote(String value) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(value)) + '"';
    }

    public static String quoteAll(List<String> values) {
        return values.stream().map(ClusterToml::quote).collect(Collectors.joining(", ", "[", "]"));
    }

    private static void appendValue(StringBuilder text, String key, Object value) {
        text.append(key).append(" = ").append(value).append('\n');
    }

    private static ClusterConfig parse(JsonNode root) {
        int version = getInt(root, "format_version");
        if (version != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "format_version is " + version + " but this release reads " + FORMAT_VERSION);
        }
        checkKeys(root, CLUSTER_KEYS);
        List<String> ledgers = LedgerLists.normalize(getStrings(root, "ledgers"));
        Map<String, String> settings = new TreeMap<>();
        root.path("settings").forEachEntry((name, value) -> settings.put(name, value.asText()));
        List<NodeConfig> nodes = new ArrayList<>();
        for (JsonNode node : root.path("nodes")) {
            try {
                nodes.add(parseNode(node, nodes.size(), ledgers));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("nodes[" + nodes.size() + "]: " + e.getMessage(), e);
            }
        }
        return new ClusterConfig(
                UUID.fromString(getString(root, "cluster_id")),
                ledgers,
                List.copyOf(nodes),
                getString(root, "admin_token_hash"),
                new Settings(settings));
    }

    private static NodeConfig parseNode(JsonNode node, int index, List<String> ledgers) {
        checkKeys(node, NODE_KEYS);
        Role role = Role.parse(getString(node, "role"));
        return new NodeConfig(
                index,
                getString(node, "id"),
                role,
                getInt(node, "zone"),
                getString(node, "host"),
                getInt(node, "port"),
                getInt(node, "http_port"),
                role == Role.GATEWAY ? getInt(node, "client_port") : 0,
                LedgerLists.findIndexes(getStrings(node, "ledgers"), ledgers));
    }

    private static void checkKeys(JsonNode table, Set<String> knownKeys) {
        table.forEachEntry((key, _) -> {
            if (!knownKeys.contains(key)) {
                throw new IllegalArgumentException("unknown key " + quote(key));
            }
        });
    }

    private static int getInt(JsonNode table, String key) {
        if (!table.path(key).isInt()) {
            throw new IllegalArgumentException(key + " must be an integer");
        }
        return table.path(key).intValue();
    }

    private static String getString(JsonNode table, String key) {
        if (!table.path(key).isTextual()) {
            throw new IllegalArgumentException(key + " must be a string");
        }
        return table.path(key).textValue();
    }

    private static List<String> getStrings(JsonNode table, String key) {
        if (table.has(key) && !table.path(key).isArray()) {
            throw new IllegalArgumentException(key + " must be an array of strings");
        }
        return table.path(key).valueStream().map(JsonNode::asText).toList();
    }
}
