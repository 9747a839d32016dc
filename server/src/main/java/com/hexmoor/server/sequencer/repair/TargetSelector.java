package com.hexmoor.server.sequencer.repair;

import com.hexmoor.server.cluster.LedgerPlacement;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerPlacement;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Chooses the node that takes another's work. It is live, has the heap, and gives no machine a second vote. */
record TargetSelector(ClusterView view) {
    /** Returns the best spare, or node of source's role and slot that has no work, among those that pass filter. */
    Optional<NodeConfig> findUnusedNode(NodeConfig source, Predicate<NodeConfig> filter) {
        return streamUnusedNodes(source)
                .filter(filter)
                .min(Comparator.comparing(
                                (NodeConfig node) -> !view.getHealth(node).isStable())
                        .thenComparingLong(node -> countPeersInSite(source, node.site()))
                        .thenComparing(preferPredecessor(source)));
    }

    /**
     * Returns the node in the site of source's zone that should take its work, once that node has been live for a whole delay.
     * If source is in that site itself, only an older gateway should, whose address clients and load balancers know.
     */
    Optional<NodeConfig> findHomeNode(NodeConfig source) {
        return streamUnusedNodes(source)
                .filter(node -> node.site() == source.zone())
                .filter(node -> source.site() != source.zone()
                        || (node.role() == Role.GATEWAY && node.index() < source.index()))
                .min(preferPredecessor(source))
                .filter(node -> view.getHealth(node).isStable());
    }

    /** Returns the least loaded node of source's slot that can host ledger too, among those that pass filter. */
    Optional<NodeConfig> findFreeCapacity(NodeConfig source, int ledger, Predicate<NodeConfig> filter) {
        int ledgerCount = view.layout().ledgers().size();
        return streamCandidates(source)
                .filter(node -> isPeer(node, source) && (!view.isReplaced(node) || isUnused(node)))
                .filter(filter)
                .filter(node -> canHost(node, source, ledger))
                .min(Comparator.comparing((NodeConfig node) -> node.site() != source.zone())
                        .thenComparingDouble(node -> LedgerPlacement.estimateShare(node.ledgers(), ledgerCount)));
    }

    /** Returns whether another relay of source's zone, or another gateway, passes filter and can do source's work too. */
    boolean hasLivePeer(NodeConfig source, Predicate<NodeConfig> filter) {
        return streamCandidates(source)
                .filter(node -> node.role() == source.role() && !view.isReplaced(node))
                .filter(node -> node.role() == Role.GATEWAY || node.zone() == source.zone())
                .anyMatch(filter);
    }

    boolean canHost(NodeConfig node, NodeConfig source, int ledger) {
        return !node.ledgers().contains(ledger)
                && !view.getHealth(node).lacksCapacity()
                && !isQuotaUnknown(node)
                && hasHeap(node, List.of(ledger))
                && isIndependent(node, source, List.of(ledger));
    }

    /** A node reports its quota once it runs as a ledger or standby node. */
    boolean isQuotaUnknown(NodeConfig node) {
        return view.quotas().getQuota(node.index()) == 0;
    }

    private Stream<NodeConfig> streamUnusedNodes(NodeConfig source) {
        List<NodeConfig> unused = streamCandidates(source)
                .filter(node -> node.role() == Role.SPARE || (isPeer(node, source) && isUnused(node)))
                .filter(node -> isIndependent(node, source, source.ledgers())
                        && (isQuotaUnknown(node) || hasHeap(node, source.ledgers())))
                .toList();
        return source.role() == Role.SEQUENCER ? selectSequencerHosts(unused, source) : unused.stream();
    }

    /**
     * Returns the spares that may take the slot of the sequencer source. The log stops without a site that has a majority of the
     * voters, so a site gains one only if no other has a spare and source is silent, or between regions its whole region. No site
     * gets all voters, since a commit needs two.
     */
    private Stream<NodeConfig> selectSequencerHosts(List<NodeConfig> spares, NodeConfig source) {
        List<NodeConfig> voters = SequencerPlacement.predictVoters(view.layout());
        ToLongFunction<NodeConfig> countOtherVoters = spare -> voters.stream()
                .filter(voter -> voter.site() == spare.site() && voter.index() != source.index())
                .count();
        List<NodeConfig> balanced = spares.stream()
                .filter(spare -> countOtherVoters.applyAsLong(spare) < voters.size() / 2)
                .toList();
        boolean mayGainMajority = view.hasRegions()
                ? view.isSiteDown(source.site())
                : view.getHealth(source).isSilent();
        return balanced.isEmpty()
                ? spares.stream()
                        .filter(spare -> spare.site() == source.site()
                                || (mayGainMajority && countOtherVoters.applyAsLong(spare) < voters.size() - 1))
                : balanced.stream();
    }

    /** Puts the node that source has replaced first, and spares last, because only they can take any role. */
    private Comparator<NodeConfig> preferPredecessor(NodeConfig source) {
        return Comparator.comparing(
                        (NodeConfig node) -> view.layout().repair().getSubstitute(node.index()) != source.index())
                .thenComparing(node -> node.role() == Role.SPARE);
    }

    private Stream<NodeConfig> streamCandidates(NodeConfig source) {
        return view.streamNodes()
                .filter(node -> node.index() != source.index()
                        && !view.isDrained(node)
                        && view.getHealth(node).isLive()
                        && !view.getHealth(node).lacksCapacity());
    }

    private static boolean isPeer(NodeConfig node, NodeConfig source) {
        return node.role() == source.role() && node.getReplicaSlot() == source.getReplicaSlot();
    }

    private boolean isUnused(NodeConfig node) {
        return view.layout().isIdle(node.index())
                && view.layout().repair().substitutes().entrySet().stream()
                        .noneMatch(entry -> entry.getValue() == node.index()
                                && !view.getNode(entry.getKey()).ledgers().isEmpty());
    }

    private boolean hasHeap(NodeConfig node, List<Integer> addedLedgers) {
        return Stream.concat(node.ledgers().stream(), addedLedgers.stream())
                        .mapToLong(view.quotas()::getAccountCount)
                        .sum()
                <= view.quotas().getQuota(node.index());
    }

    private long countPeersInSite(NodeConfig source, int site) {
        return view.streamNodes()
                .filter(node -> node.role() == source.role() && node.site() == site && !view.isReplaced(node))
                .count();
    }

    /** Returns whether node may take source's work on ledgers. Each node of a local cluster counts as a machine. */
    private boolean isIndependent(NodeConfig node, NodeConfig source, List<Integer> ledgers) {
        return node.isLoopback()
                || view.streamNodes()
                        .filter(other -> other.host().equals(node.host())
                                && other.index() != node.index()
                                && other.index() != source.index())
                        .noneMatch(other -> isSecondVote(other, source, ledgers));
    }

    private boolean isSecondVote(NodeConfig other, NodeConfig source, List<Integer> ledgers) {
        if (source.role() == Role.SEQUENCER) {
            return other.role() == Role.SEQUENCER;
        }
        return other.ledgers().stream().anyMatch(ledgers::contains)
                || (computesZone(source) && computesZone(other) && other.zone() != source.zone());
    }

    /** A relay combines the verdicts of its zone's replicas, so both are part of that zone's vote. */
    private static boolean computesZone(NodeConfig node) {
        return node.role() == Role.LEDGER || node.role() == Role.RELAY;
    }
}
