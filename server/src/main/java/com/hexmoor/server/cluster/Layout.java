package com.hexmoor.server.cluster;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * The replicated part of a cluster's configuration: its ledgers, its nodes and the placement of replicas. Ledgers and
 * nodes are only appended, so their indexes are permanent.
 *
 * @param version the number of changes that the sequencers have committed
 * @param removedNodes the indexes of the nodes that have left the cluster
 * @param moves the moves in progress; both nodes of a move host its ledger
 * @param sequencerChange the sequencers that are joining or leaving
 * @param repair the nodes that are drained or replaced
 * @param clusterVersion see {@link ClusterVersion}
 */
public record Layout(
        long version,
        List<String> ledgers,
        List<NodeConfig> nodes,
        List<Integer> removedNodes,
        List<Move> moves,
        SequencerChange sequencerChange,
        RepairState repair,
        int clusterVersion) {
    /** The limit on nodes, including the removed ones. */
    public static final int MAX_NODE_COUNT = 4096;

    /** The move of ledger's replica between two nodes, all given by index. */
    public record Move(int ledger, int source, int target) {}

    public Layout {
        ledgers = List.copyOf(ledgers);
        nodes = List.copyOf(nodes);
        removedNodes = removedNodes.stream().sorted().toList();
        moves = List.copyOf(moves);
    }

    /** Creates a layout without a change of the sequencers or a repair. */
    public Layout(
            long version, List<String> ledgers, List<NodeConfig> nodes, List<Integer> removedNodes, List<Move> moves) {
        this(
                version,
                ledgers,
                nodes,
                removedNodes,
                moves,
                SequencerChange.NONE,
                RepairState.NONE,
                ClusterVersion.INITIAL);
    }

    /** Returns the sequencers that are not removed, including the learners, in index order. */
    public List<NodeConfig> findSequencers() {
        return findNodes(Role.SEQUENCER);
    }

    /** Returns the sequencers that count toward a majority, in index order. */
    public List<NodeConfig> findVoters() {
        return findSequencers().stream()
                .filter(node -> !sequencerChange.learners().contains(node.index()))
                .toList();
    }

    /** Returns the node with id, even if it is removed. */
    public Optional<NodeConfig> findNode(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    /** Returns the node with id, or throws IllegalArgumentException if it is unknown or removed. */
    public NodeConfig getNode(String id) {
        NodeConfig node =
                findNode(id).orElseThrow(() -> new IllegalArgumentException("the cluster has no node with id " + id));
        if (isRemoved(node.index())) {
            throw new RemovedNodeException(id);
        }
        return node;
    }

    public boolean isRemoved(int nodeIndex) {
        return removedNodes.contains(nodeIndex);
    }

    /** Returns the role whose logic the node runs: its own, or SPARE while it is a replaced relay or gateway. */
    public Role getRunningRole(int nodeIndex) {
        Role role = nodes.get(nodeIndex).role();
        return (role == Role.RELAY || role == Role.GATEWAY) && repair.isReplaced(nodeIndex) ? Role.SPARE : role;
    }

    /** Returns whether the node has no work: it is removed, a spare, a replaced relay or gateway, or has no replica. */
    public boolean isIdle(int nodeIndex) {
        NodeConfig node = nodes.get(nodeIndex);
        return isRemoved(nodeIndex)
                || getRunningRole(nodeIndex) == Role.SPARE
                || (node.role().hostsReplicas() && node.ledgers().isEmpty());
    }

    /** Returns whether a process that started with the layout earlier must restart: it has another role, or another root relay. */
    public boolean requiresRestart(int nodeIndex, Layout earlier) {
        Role role = getRunningRole(nodeIndex);
        int zone = nodes.get(nodeIndex).zone();
        return !isRemoved(nodeIndex)
                && (role != earlier.getRunningRole(nodeIndex)
                        || (role == Role.RELAY
                                && getRootRelay(zone).index()
                                        != earlier.getRootRelay(zone).index()));
    }

    /** Returns the first relay of zone that is in service. */
    public NodeConfig getRootRelay(int zone) {
        return findNodes(Role.RELAY).stream()
                .filter(relay -> relay.zone() == zone)
                .findFirst()
                .orElseThrow();
    }

    /** Returns the nodes that are not removed and run the logic of role, in index order. */
    public List<NodeConfig> findNodes(Role role) {
        return nodes.stream()
                .filter(node -> getRunningRole(node.index()) == role && !isRemoved(node.index()))
                .toList();
    }

    /** Returns the move of one of ledger's replicas; a ledger has at most one. */
    public Optional<Move> findMove(int ledger) {
        return moves.isEmpty()
                ? Optional.empty()
                : moves.stream().filter(move -> move.ledger == ledger).findFirst();
    }

    public boolean isMoveTarget(int nodeIndex, int ledger) {
        return findMove(ledger).filter(move -> move.target == nodeIndex).isPresent();
    }

    public Layout withNodes(List<NodeConfig> newNodes) {
        return new Layout(version, ledgers, newNodes, removedNodes, moves, sequencerChange, repair, clusterVersion);
    }

    public Layout withSequencerChange(SequencerChange newChange) {
        return new Layout(version, ledgers, nodes, removedNodes, moves, newChange, repair, clusterVersion);
    }

    Layout withRepair(RepairState newRepair) {
        return new Layout(version, ledgers, nodes, removedNodes, moves, sequencerChange, newRepair, clusterVersion);
    }

    public Layout withClusterVersion(int newClusterVersion) {
        return new Layout(version, ledgers, nodes, removedNodes, moves, sequencerChange, repair, newClusterVersion);
    }

    public Layout withVersion(long newVersion) {
        return new Layout(newVersion, ledgers, nodes, removedNodes, moves, sequencerChange, repair, clusterVersion);
    }

    /** Returns this layout with the addresses that local has for its nodes, because `replace` changes only files. */
    public Layout withAddressesOf(Layout local) {
        return withNodes(nodes.stream()
                .map(node -> node.index() < local.nodes.size()
                                && local.nodes.get(node.index()).id().equals(node.id())
                        ? node.withAddressOf(local.nodes.get(node.index()))
                        : node)
                .toList());
    }

    /**
     * Returns whether this layout gives every ledger and node of earlier the same index, revives no removed node, and lowers no cluster version. Only a
     * spare changes its role and zone, so no node ever belongs to two computations.
     */
    public boolean isExtensionOf(Layout earlier) {
        return ledgers.size() >= earlier.ledgers.size()
                && ledgers.subList(0, earlier.ledgers.size()).equals(earlier.ledgers)
                && nodes.size() >= earlier.nodes.size()
                && removedNodes.containsAll(earlier.removedNodes)
                && clusterVersion >= earlier.clusterVersion
                && earlier.nodes.stream().allMatch(node -> isSameNode(node, nodes.get(node.index())));
    }

    /** Returns a checksum of everything but the addresses. */
    public int computeChecksum() {
        byte[] bytes = withNodes(
                        nodes.stream().map(node -> node.withAddress("", 0)).toList())
                .toBytes();
        var checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    public byte[] toBytes() {
        return encode(new ByteWriter()).toByteArray();
    }

    public ByteWriter encode(ByteWriter out) {
        out.writeVarint(version).writeVarint(ledgers.size());
        ledgers.forEach(out::writeString);
        out.writeVarint(nodes.size());
        for (NodeConfig node : nodes) {
            out.writeString(node.id()).writeString(node.role().getName()).writeVarint(node.zone());
            out.writeString(node.host()).writeVarint(node.port());
            out.writeVarint(node.httpPort()).writeVarint(node.clientPort());
            encodeIndexes(node.ledgers(), out);
        }
        encodeIndexes(removedNodes, out);
        out.writeVarint(moves.size());
        moves.forEach(
                move -> out.writeVarint(move.ledger).writeVarint(move.source).writeVarint(move.target));
        List<NodeConfig> displaced =
                nodes.stream().filter(node -> node.site() != node.zone()).toList();
        if (!sequencerChange.equals(SequencerChange.NONE)
                || !repair.equals(RepairState.NONE)
                || !displaced.isEmpty()
                || clusterVersion != ClusterVersion.INITIAL) {
            encodeIndexes(sequencerChange.learners(), out);
            encodeIndexes(sequencerChange.leaving(), out);
            encodeIndexes(repair.drainedNodes(), out.writeBoolean(repair.isPaused()));
            out.writeVarint(repair.substitutes().size());
            repair.substitutes()
                    .forEach((node, substitute) -> out.writeVarint(node).writeVarint(substitute + 1L));
            out.writeVarint(displaced.size());
            displaced.forEach(node -> out.writeVarint(node.index()).writeVarint(node.site()));
            out.writeVarint(clusterVersion);
        }
        return out;
    }

    /** Decodes the rest of in as a layout, without validating it; see {@link ClusterValidator}. */
    public static Layout decode(ByteReader in) {
        Layout prefix = decodePrefix(in);
        if (!in.hasRemaining()) {
            return prefix;
        }
        var sequencerChange = new SequencerChange(decodeIndexes(in), decodeIndexes(in));
        boolean isPaused = in.readBoolean();
        List<Integer> drainedNodes = decodeIndexes(in);
        SortedMap<Integer, Integer> substitutes = decodeIndexMap(in);
        substitutes.replaceAll((_, substitute) -> substitute - 1);
        SortedMap<Integer, Integer> sites = decodeIndexMap(in);
        return prefix.withNodes(prefix.nodes.stream()
                        .map(node -> node.withSite(sites.getOrDefault(node.index(), node.zone())))
                        .toList())
                .withSequencerChange(sequencerChange)
                .withRepair(new RepairState(isPaused, drainedNodes, substitutes))
                .withClusterVersion(in.readVarintAsInt());
    }

    /** Decodes the fields that every layout has, which is the whole encoding of formats 1 to 3. */
    public static Layout decodePrefix(ByteReader in) {
        return new Layout(
                in.readVarint(),
                decodeList(in, _ -> in.readString()),
                decodeList(in, index -> decodeNode(in, index)),
                decodeIndexes(in),
                decodeList(in, _ -> new Move(in.readVarintAsInt(), in.readVarintAsInt(), in.readVarintAsInt())));
    }

    private static boolean isSameNode(NodeConfig earlier, NodeConfig later) {
        return earlier.id().equals(later.id())
                && earlier.site() == later.site()
                && (earlier.role() == Role.SPARE || (earlier.role() == later.role() && earlier.zone() == later.zone()));
    }

    private static void encodeIndexes(List<Integer> indexes, ByteWriter out) {
        out.writeVarint(indexes.size());
        indexes.forEach(out::writeVarint);
    }

    private static List<Integer> decodeIndexes(ByteReader in) {
        return decodeList(in, _ -> in.readVarintAsInt());
    }

    private static SortedMap<Integer, Integer> decodeIndexMap(ByteReader in) {
        var values = new TreeMap<Integer, Integer>();
        decodeList(in, _ -> Map.entry(in.readVarintAsInt(), in.readVarintAsInt()))
                .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
        return values;
    }

    private static NodeConfig decodeNode(ByteReader in, int index) {
        try {
            return new NodeConfig(
                    index,
                    in.readString(),
                    Role.parse(in.readString()),
                    in.readVarintAsInt(),
                    in.readString(),
                    in.readVarintAsInt(),
                    in.readVarintAsInt(),
                    in.readVarintAsInt(),
                    decodeIndexes(in));
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException("node index=" + index + ": " + e.getMessage());
        }
    }

    private static <T> List<T> decodeList(ByteReader in, IntFunction<T> decodeElement) {
        int count = in.readCount();
        if (count > MAX_NODE_COUNT) {
            throw new MalformedDataException("a layout's list has count=" + count + " above " + MAX_NODE_COUNT);
        }
        return IntStream.range(0, count).mapToObj(decodeElement).toList();
    }
}
