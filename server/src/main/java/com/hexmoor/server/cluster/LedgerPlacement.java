package com.hexmoor.server.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Spreads ledgers over nodes, assuming that load falls with a ledger's index as it does across currencies. */
public final class LedgerPlacement {
    private static final double LOAD_EXPONENT = -1.3;

    private LedgerPlacement() {}

    public static List<Integer> listLedgers(int ledgerCount) {
        return IntStream.range(0, ledgerCount).boxed().toList();
    }

    /** Returns the fraction of a cluster's accounts and traffic that hosted is expected to have. */
    public static double estimateShare(List<Integer> hosted, int ledgerCount) {
        return sumLoads(hosted) / sumLoads(listLedgers(ledgerCount));
    }

    /** Returns the expected load of ledger as a fraction of that of the busiest in hosted. */
    public static double estimateRelativeLoad(int ledger, List<Integer> hosted) {
        return estimateLoad(ledger) / estimateLoad(hosted.stream().reduce(ledger, Math::min));
    }

    /**
     * Returns the ledgers of each node. Every node gets one before any gets two, the largest node first; each further
     * ledger goes where the load per core stays lowest.
     *
     * @param ledgers ascending ledger indexes
     */
    public static List<List<Integer>> place(List<Integer> ledgers, List<Integer> coreCounts) {
        List<List<Integer>> groups = new ArrayList<>();
        coreCounts.forEach(_ -> groups.add(new ArrayList<>()));
        double[] loads = new double[coreCounts.size()];
        for (int rank = 0; rank < ledgers.size(); rank++) {
            double load = estimateLoad(ledgers.get(rank));
            int bestNode = -1;
            double bestLoadPerCore = Double.MAX_VALUE;
            for (int node = 0; node < loads.length; node++) {
                double loadPerCore = (loads[node] + load) / coreCounts.get(node);
                if (loadPerCore < bestLoadPerCore && (rank >= loads.length || loads[node] == 0)) {
                    bestNode = node;
                    bestLoadPerCore = loadPerCore;
                }
            }
            loads[bestNode] += load;
            groups.get(bestNode).add(ledgers.get(rank));
        }
        return groups.stream().map(List::copyOf).toList();
    }

    /**
     * Gives each of ledgers that has exactly one standby a second one, on the least loaded standby node of another zone.
     *
     * @param nodes all nodes, by index
     * @param getCoreCount gives the cores of the node with an index, or 0 if it may get no further ledger
     */
    public static List<NodeConfig> addSecondStandbys(
            List<NodeConfig> nodes, List<Integer> ledgers, IntUnaryOperator getCoreCount) {
        List<NodeConfig> placed = new ArrayList<>(nodes);
        for (int ledger : ledgers) {
            List<NodeConfig> standbyNodes =
                    placed.stream().filter(node -> node.role() == Role.STANDBY).toList();
            List<NodeConfig> hosts = standbyNodes.stream()
                    .filter(node -> node.ledgers().contains(ledger))
                    .toList();
            standbyNodes.stream()
                    .filter(node -> hosts.size() == 1
                            && node.zone() != hosts.getFirst().zone()
                            && getCoreCount.applyAsInt(node.index()) > 0)
                    .min(Comparator.comparingDouble(node ->
                            (sumLoads(node.ledgers()) + estimateLoad(ledger)) / getCoreCount.applyAsInt(node.index())))
                    .ifPresent(node -> placed.set(
                            node.index(),
                            node.withLedgers(Stream.concat(node.ledgers().stream(), Stream.of(ledger))
                                    .sorted()
                                    .toList())));
        }
        return List.copyOf(placed);
    }

    private static double sumLoads(List<Integer> ledgers) {
        return ledgers.stream().mapToDouble(LedgerPlacement::estimateLoad).sum();
    }

    static double estimateLoad(int ledger) {
        return StrictMath.pow(ledger + 1, LOAD_EXPONENT);
    }
}
