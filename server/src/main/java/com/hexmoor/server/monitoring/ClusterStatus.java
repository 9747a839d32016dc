package com.hexmoor.server.monitoring;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The state of every node, as {@code GET /v1/status} and {@code hexmoor status --json} print it. */
public record ClusterStatus(List<NodeReport> nodes, List<RepairReport> repairs) {
    /** The role that is reported for a node that has been replaced, and has no work left. */
    public static final String REPLACED_ROLE = "replaced";

    private static final String REDACTED_MESSAGE = "the description needs an unscoped token";

    public ClusterStatus {
        repairs = Objects.requireNonNullElse(repairs, List.of());
    }

    public ClusterStatus(List<NodeReport> nodes) {
        this(nodes, List.of());
    }

    /** One node; if it is not up, only its identity is meaningful. ledgers omits those that are still moving to it. */
    public record NodeReport(
            String id,
            String role,
            int zone,
            boolean up,
            boolean ready,
            boolean leader,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long position,
            List<String> ledgers,
            List<ReplicaReport> replicas,
            List<String> problems,
            List<String> warnings,
            @Nullable Double diskDaysLeft,
            @Nullable String version,
            @Nullable String keyFingerprint,
            @Nullable Integer clusterVersion,
            @Nullable Integer maxClusterVersion) {
        private NodeReport withMessages(List<String> newProblems, List<String> newWarnings) {
            return new NodeReport(
                    id,
                    role,
                    zone,
                    up,
                    ready,
                    leader,
                    position,
                    ledgers,
                    replicas,
                    newProblems,
                    newWarnings,
                    diskDaysLeft,
                    version,
                    keyFingerprint,
                    clusterVersion,
                    maxClusterVersion);
        }
    }

    /** One replica; see {@link NodeStatus.Replica}. */
    public record ReplicaReport(
            String ledger,
            @JsonFormat(shape = JsonFormat.Shape.STRING) long position,
            @Nullable String stateHash,
            long waitingCount) {
        private boolean contradicts(ReplicaReport other) {
            return position == other.position
                    && waitingCount == 0
                    && other.waitingCount == 0
                    && ledger.equals(other.ledger)
                    && !Objects.equals(stateHash, other.stateHash);
        }
    }

    /** Returns the nodes that a change of keys or version waits for. One that is replaced and down may never return. */
    public List<NodeReport> listRequiredNodes() {
        return nodes.stream()
                .filter(node -> node.up || !node.role.equals(REPLACED_ROLE))
                .toList();
    }

    /** Reports the replicas that disagree, which includes those that no majority can outvote. */
    ClusterStatus addHashProblems() {
        return new ClusterStatus(nodes.stream().map(this::addNodeHashProblems).toList(), repairs);
    }

    private NodeReport addNodeHashProblems(NodeReport node) {
        var problems = new ArrayList<>(node.problems);
        for (ReplicaReport replica : node.replicas) {
            List<String> differingIds = nodes.stream()
                    .filter(other -> other.replicas.stream().anyMatch(replica::contradicts))
                    .map(NodeReport::id)
                    .toList();
            if (!differingIds.isEmpty()) {
                problems.add(replica.ledger + " has another state hash than " + differingIds + " at position "
                        + replica.position);
            }
        }
        return node.withMessages(problems, node.warnings);
    }

    /** Replaces the text of each problem and warning, which can name files and exceptions. */
    ClusterStatus redactMessages() {
        return new ClusterStatus(
                nodes.stream()
                        .map(node -> node.withMessages(
                                Collections.nCopies(node.problems.size(), REDACTED_MESSAGE),
                                Collections.nCopies(node.warnings.size(), REDACTED_MESSAGE)))
                        .toList(),
                repairs);
    }

    public String toJson() {
        return Mapper.INSTANCE.valueToTree(this).toString();
    }

    /** A state hash is a sum over accounts, so the difference between two of them identifies a transfer. */
    String toJsonWithoutHashes() {
        JsonNode root = Mapper.INSTANCE.valueToTree(this);
        root.findParents("state_hash").forEach(replica -> ((ObjectNode) replica).remove("state_hash"));
        return root.toString();
    }

    public static ClusterStatus parseJson(String json) throws IOException {
        return Mapper.INSTANCE.readValue(json, ClusterStatus.class);
    }

    private static final class Mapper {
        static final ObjectMapper INSTANCE = new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
                .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    }
}
