package com.hexmoor.server.cluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and writes cluster.toml. */
public final class ClusterToml {
    private static final int FORMAT_VERSION = 1;
    private static final Set<String> CLUSTER_KEYS = Set.of(
            "format_version",
            "cluster_id",
            "admin_token_hash",
            "ledgers",
            "settings",
            "nodes",
            "layout_version",
            "cluster_version",
            "repair_paused",
            "moves");
    private static final Set<String> NODE_KEYS = Set.of(
            "id",
            "role",
            "zone",
            "host",
            "port",
            "http_port",
            "client_port",
            "ledgers",
            "removed",
            "learner",
            "leaving",
            "site",
            "drained",
            "replaced",
            "substitute");
    private static final Set<String> MOVE_KEYS = Set.of("ledger", "from", "to");

    private ClusterToml() {}

    /** Returns the validated content of file, or throws an exception that names the file and the cause. */
    public static ClusterConfig read(Path file) {
        try {
            return parse(Files.readString(file), file.toString());
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException(file + " is not UTF-8, which TOML requires", e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** source names the origin of text in error messages. */
    public static ClusterConfig parse(String text, String source) {
        return parse(text, source, ClusterValidator::validate);
    }

    /** Like {@link #parse(String, String)}, for a caller that validates the cluster which it derives from the result. */
    public static ClusterConfig parseUnvalidated(String text, String source) {
        return parse(text, source, _ -> {});
    }

    private static ClusterConfig parse(String text, String source, Consumer<ClusterConfig> validator) {
        try {
            ClusterConfig cluster = parse(new TomlMapper().readTree(text));
            validator.accept(cluster);
            return cluster;
        } catch (JacksonException e) {
            JsonLocation location = e.getLocation();
            String line = location == null ? "" : " line " + location.getLineNr();
            throw new IllegalArgumentException(source + line + ": " + e.getOriginalMessage(), e);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(source + ": " + e.getMessage(), e);
        }
    }

    public static void write(Path file, ClusterConfig cluster) {
        ClusterFiles.writePublic(file, format(cluster));
    }

    public static String format(ClusterConfig cluster) {
        Layout layout = cluster.layout();
        var text = new StringBuilder("# Change ledgers and nodes with hexmoor ledger and hexmoor cluster.\n");
        appendValue(text, "format_version", FORMAT_VERSION);
        appendValue(text, "cluster_id", quote(cluster.clusterId().toString()));
        appendValue(text, "admin_token_hash", quote(cluster.adminTokenHash()));
        if (layout.version() > 0) {
            appendValue(text, "layout_version", layout.version());
        }
        if (layout.clusterVersion() != ClusterVersion.INITIAL) {
            appendValue(text, "cluster_version", layout.clusterVersion());
        }
        if (layout.repair().isPaused()) {
            appendValue(text, "repair_paused", true);
        }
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
            if (node.role().hasClientPort()) {
                appendValue(text, "client_port", node.clientPort());
            }
            appendRepairValues(text, layout, node);
            if (layout.sequencerChange().learners().contains(node.index())) {
                appendValue(text, "learner", true);
            }
            if (layout.sequencerChange().leaving().contains(node.index())) {
                appendValue(text, "leaving", true);
            } else if (layout.isRemoved(node.index())) {
                appendValue(text, "removed", true);
            } else if (node.role().hostsReplicas()) {
                appendValue(
                        text,
                        "ledgers",
                        quoteAll(node.ledgers().stream()
                                .map(cluster.ledgers()::get)
                                .toList()));
            }
        }
        for (Layout.Move move : layout.moves()) {
            text.append("\n[[moves]]\n");
            appendValue(text, "ledger", quote(layout.ledgers().get(move.ledger())));
            appendValue(text, "from", quote(layout.nodes().get(move.source()).id()));
            appendValue(text, "to", quote(layout.nodes().get(move.target()).id()));
        }
        return text.toString();
    }

    private static void appendRepairValues(StringBuilder text, Layout layout, NodeConfig node) {
        if (node.site() != node.zone()) {
            appendValue(text, "site", node.site());
        }
        if (layout.repair().isDrained(node.index())) {
            appendValue(text, "drained", true);
        }
        if (layout.repair().isReplaced(node.index())) {
            appendValue(text, "replaced", true);
        }
        int substitute = layout.repair().getSubstitute(node.index());
        if (substitute != RepairState.NO_SUBSTITUTE) {
            appendValue(text, "substitute", quote(layout.nodes().get(substitute).id()));
        }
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
        List<Integer> removedNodes = findMarkedNodes(root, "removed");
        List<NodeConfig> nodes = new ArrayList<>();
        for (JsonNode node : root.path("nodes")) {
            try {
                nodes.add(parseNode(node, nodes.size(), ledgers));
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("nodes[" + nodes.size() + "]: " + e.getMessage(), e);
            }
        }
        int layoutVersion = root.has("layout_version") ? getInt(root, "layout_version") : 0;
        var placement = new Layout(layoutVersion, ledgers, nodes, removedNodes, List.of());
        List<Layout.Move> moves = root.path("moves")
                .valueStream()
                .map(move -> parseMove(move, placement))
                .toList();
        return new ClusterConfig(
                UUID.fromString(getString(root, "cluster_id")),
                new Layout(
                        layoutVersion,
                        ledgers,
                        nodes,
                        removedNodes,
                        moves,
                        new SequencerChange(findMarkedNodes(root, "learner"), findMarkedNodes(root, "leaving")),
                        parseRepairState(root, placement),
                        root.has("cluster_version") ? getInt(root, "cluster_version") : ClusterVersion.INITIAL),
                getString(root, "admin_token_hash"),
                new Settings(settings));
    }

    private static RepairState parseRepairState(JsonNode root, Layout layout) {
        var substitutes = new TreeMap<Integer, Integer>();
        for (int index : findMarkedNodes(root, "replaced")) {
            JsonNode node = root.path("nodes").path(index);
            int substitute = RepairState.NO_SUBSTITUTE;
            if (node.has("substitute")) {
                String id = getString(node, "substitute");
                substitute = layout.findNode(id)
                        .orElseThrow(() -> new IllegalArgumentException("substitute " + quote(id) + " is not a node"))
                        .index();
            }
            substitutes.put(index, substitute);
        }
        return new RepairState(
                root.path("repair_paused").booleanValue(), findMarkedNodes(root, "drained"), substitutes);
    }

    /** Returns the indexes of the nodes for which key is true. */
    private static List<Integer> findMarkedNodes(JsonNode root, String key) {
        JsonNode nodes = root.path("nodes");
        return IntStream.range(0, nodes.size())
                .filter(index -> nodes.path(index).path(key).booleanValue())
                .boxed()
                .toList();
    }

    private static Layout.Move parseMove(JsonNode move, Layout layout) {
        checkKeys(move, MOVE_KEYS);
        return new Layout.Move(
                LedgerLists.findIndexes(List.of(getString(move, "ledger")), layout.ledgers())
                        .getFirst(),
                layout.getNode(getString(move, "from")).index(),
                layout.getNode(getString(move, "to")).index());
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
                role.hasClientPort() ? getInt(node, "client_port") : 0,
                LedgerLists.findIndexes(getStrings(node, "ledgers"), ledgers),
                getInt(node, node.has("site") ? "site" : "zone"));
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
