package com.hexmoor.server.sequencer.repair;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.cluster.RepairState;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.sequencer.repair.NodeHealth.Liveness;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Computes the next step of repair from a view of the cluster. It has no other input, and no effect. */
final class RepairPlanner {
    /** The order in which roles get scarce spares. Leaf relays come last. */
    private static final List<Role> PRIORITIES =
            List.of(Role.SEQUENCER, Role.LEDGER, Role.RELAY, Role.GATEWAY, Role.STANDBY);

    record Step(String description, Layout next) {}

    private final ClusterView view;
    private final Layout layout;
    private final TargetSelector targets;
    private final List<NodeConfig> roots;

    RepairPlanner(ClusterView view) {
        this.view = view;
        layout = view.layout();
        targets = new TargetSelector(view);
        roots = RelayTree.findRoots(layout.findNodes(Role.RELAY), NodeConfig::zone);
    }

    Optional<Step> findNextStep() {
        return cancelStuckMove()
                .or(this::restoreMajority)
                .or(this::replaceDueNode)
                .or(this::continueEvacuation)
                .or(this::returnDisplacedNode);
    }

    /** Returns the failed and drained nodes for whose work there is no capacity. */
    List<NodeConfig> findBlockedNodes() {
        return view.streamNodes()
                .filter(node -> isDue(node) && view.hasWork(node))
                .filter(node -> view.isReplaced(node)
                        ? listUnmovedLedgers(node).stream()
                                .anyMatch(ledger -> !isSubstituteStarting(node, ledger)
                                        && evacuateReplica(node, ledger).isEmpty())
                        : replaceNode(node).isEmpty())
                .toList();
    }

    private Optional<Step> cancelStuckMove() {
        return layout.moves().stream()
                .filter(move -> mayRepair(view.getNode(move.source())) && isStuck(move))
                .findFirst()
                .map(move -> {
                    String code = layout.ledgers().get(move.ledger());
                    String sourceId = view.getNode(move.source()).id();
                    String targetId = view.getNode(move.target()).id();
                    return new Step(
                            "cancel the move of " + code + " to " + targetId,
                            LayoutChanges.moveReplica(
                                    layout, code, /* sourceId= */ targetId, /* targetId= */ sourceId));
                });
    }

    /** A cancellation deletes the target's copy, so it needs another that is live, or else the archive. */
    private boolean isStuck(Layout.Move move) {
        NodeHealth target = view.getHealth(view.getNode(move.target()));
        List<NodeConfig> copies = view.findCopies(move.ledger());
        if (copies.stream().noneMatch(copy -> view.getHealth(copy).isLive())) {
            return target.isFailed() && view.hasArchive();
        }
        // The move's zone counts as durable only as far as its target, so with another replica down, the ledger pins
        // the log.
        boolean pinsLog = copies.stream()
                .anyMatch(copy -> copy.role() == Role.LEDGER
                        && copy.index() != move.source()
                        && view.getHealth(copy).isSilent());
        return target.isFailed()
                || (target.isSilent() && pinsLog)
                || (target.lacksCapacity() && view.isReplaced(view.getNode(move.source())));
    }

    /** This uses only nodes without work, because a short outage of one ledger must not load the others. */
    private Optional<Step> restoreMajority() {
        return findFirstStep(view.streamNodes()
                .filter(node -> !layout.repair().isPaused()
                        && node.role() == Role.LEDGER
                        && view.getHealth(node).isSilent()
                        && !view.isReplaced(node)
                        && view.listEstablishedLedgers(node).stream().anyMatch(this::needsCopyAtOnce))
                .sorted(Comparator.comparing(
                        node -> targets.findUnusedNode(node, isInHomeSite(node)).isEmpty()))
                .map(node -> replaceWithUnusedNode(node, isInHomeSite(node))
                        .or(() -> replaceWithUnusedNode(node, _ -> true))));
    }

    private boolean needsCopyAtOnce(int ledger) {
        return !view.hasMajority(ledger, copy -> !view.getHealth(copy).isSilent() || view.isReplaced(copy));
    }

    /** Nodes that stop together fail up to a probe's interval apart, so a node waits for one of a higher priority. */
    private Optional<Step> replaceDueNode() {
        List<NodeConfig> working = view.streamNodes()
                .filter(node -> view.hasWork(node) && !view.isReplaced(node))
                .toList();
        int lowestPriority = working.stream()
                .filter(node -> mayRepair(node) && view.getHealth(node).liveness() == Liveness.FAILING)
                .mapToInt(this::getPriority)
                .min()
                .orElse(Integer.MAX_VALUE);
        return findFirstStep(working.stream()
                .filter(node -> isDue(node) && getPriority(node) <= lowestPriority)
                .filter(node -> view.getHealth(node).isSilent() || mayInterrupt(node))
                .sorted(Comparator.comparingInt(this::getPriority))
                .map(this::replaceNode));
    }

    private Optional<Step> replaceNode(NodeConfig node) {
        return replaceWithUnusedNode(node, isInHomeSite(node))
                .or(() -> shareWork(node, isInHomeSite(node)))
                .or(() -> replaceWithUnusedNode(node, _ -> true))
                .or(() -> shareWork(node, _ -> true));
    }

    private Optional<Step> replaceWithUnusedNode(NodeConfig node, Predicate<NodeConfig> filter) {
        return targets.findUnusedNode(node, filter).map(target -> createReplacement(node, target));
    }

    private Step createReplacement(NodeConfig node, NodeConfig target) {
        return new Step(
                "replace " + node.id() + " with " + target.id(), RepairChanges.replaceNode(layout, node, target));
    }

    /** A failed leaf or gateway stays in service without a substitute, because it does no harm and may return. */
    private Optional<Step> shareWork(NodeConfig node, Predicate<NodeConfig> filter) {
        boolean hasCapacity = node.role().hostsReplicas()
                ? view.listEstablishedLedgers(node).stream()
                        .anyMatch(ledger ->
                                targets.findFreeCapacity(node, ledger, filter).isPresent())
                : node.role() != Role.SEQUENCER
                        && (roots.contains(node) || view.isDrained(node))
                        && targets.hasLivePeer(node, filter);
        Layout next = hasCapacity ? RepairChanges.shareWork(layout, node) : layout;
        return next.equals(layout)
                ? Optional.empty()
                : Optional.of(new Step("share the work of " + node.id() + " among its peers", next));
    }

    /** Starts with the ledgers that have the fewest live copies. */
    private Optional<Step> continueEvacuation() {
        record Replica(NodeConfig node, int ledger, long liveCopyCount) {}
        boolean hasMoveSlot = layout.moves().size() < view.maxMoveCount();
        return findFirstStep(view.streamNodes()
                .filter(node -> view.isReplaced(node) && mayRepair(node))
                .flatMap(node -> listUnmovedLedgers(node).stream()
                        .filter(ledger -> hasMoveSlot || !view.hasMajority(ledger))
                        .map(ledger -> new Replica(node, ledger, countLiveCopies(ledger))))
                .sorted(Comparator.comparingLong(Replica::liveCopyCount)
                        .thenComparingInt(replica -> getPriority(replica.node)))
                .filter(replica -> !isSubstituteStarting(replica.node, replica.ledger))
                .map(replica -> evacuateReplica(replica.node, replica.ledger)));
    }

    private Optional<Step> evacuateReplica(NodeConfig node, int ledger) {
        Optional<NodeConfig> substitute = findSubstitute(node, ledger);
        if (substitute.isPresent() && targets.canHost(substitute.get(), node, ledger)) {
            return Optional.of(moveReplica(ledger, node, substitute.get()));
        }
        if (!view.isDrained(node) && view.getHealth(node).isLive()) {
            return Optional.of(
                    new Step("return " + node.id() + " to service", RepairChanges.reinstateNode(layout, node.id())));
        }
        boolean isShared = layout.repair().getSubstitute(node.index()) == RepairState.NO_SUBSTITUTE;
        if (!isShared && substitute.isEmpty()) {
            return isDue(node) ? replaceNode(node) : replaceWithUnusedNode(node, _ -> true);
        }
        // A substitute that is too small takes no further spare, since a spare keeps its role and all may be that
        // small.
        return targets.findFreeCapacity(node, ledger, _ -> isDue(node))
                .map(target -> moveReplica(ledger, node, target))
                .or(() -> isShared ? replaceWithUnusedNode(node, _ -> true) : Optional.empty());
    }

    /** Returns node's substitute, unless ledger should not wait for it any longer. */
    private Optional<NodeConfig> findSubstitute(NodeConfig node, int ledger) {
        return Optional.of(layout.repair().getSubstitute(node.index()))
                .filter(index -> index != RepairState.NO_SUBSTITUTE && !layout.isRemoved(index))
                .map(view::getNode)
                .filter(substitute -> !view.isReplaced(substitute)
                        && !view.isDrained(substitute)
                        && !view.getHealth(substitute).isFailed()
                        && (!view.getHealth(substitute).isSilent() || view.hasMajority(ledger)));
    }

    private boolean isSubstituteStarting(NodeConfig node, int ledger) {
        return findSubstitute(node, ledger)
                .filter(substitute -> !view.getHealth(substitute).isLive() || targets.isQuotaUnknown(substitute))
                .isPresent();
    }

    private Step moveReplica(int ledger, NodeConfig source, NodeConfig target) {
        String code = layout.ledgers().get(ledger);
        return new Step(
                "move " + code + " from " + source.id() + " to " + target.id(),
                LayoutChanges.moveReplica(layout, code, source.id(), target.id()));
    }

    /** The target must have been live for a whole delay, so that a site that flaps gets nothing back. */
    private Optional<Step> returnDisplacedNode() {
        return findFirstStep(view.streamNodes()
                .filter(node -> (node.site() != node.zone() || node.role() == Role.GATEWAY)
                        && !layout.repair().isPaused())
                .filter(node -> view.hasWork(node)
                        && !view.isReplaced(node)
                        && view.getHealth(node).isLive())
                .filter(node ->
                        mayInterrupt(node) && view.listEstablishedLedgers(node).equals(node.ledgers()))
                .sorted(Comparator.comparingInt(this::getPriority))
                .map(node -> targets.findHomeNode(node).map(target -> createReplacement(node, target))));
    }

    /** Returns whether a running node may be replaced. A root or gateway stops before its substitute has started. */
    private boolean mayInterrupt(NodeConfig node) {
        return switch (node.role()) {
            case SEQUENCER ->
                view.isDrained(node) || layout.sequencerChange().leaving().isEmpty();
            case RELAY ->
                roots.stream()
                        .allMatch(root ->
                                root.equals(node) || view.getHealth(root).isLive());
            // A drained gateway serves until it is replaced.
            case GATEWAY -> {
                List<NodeConfig> gateways = layout.findNodes(Role.GATEWAY);
                yield gateways.size() == 1
                        || gateways.stream()
                                .anyMatch(other -> !other.equals(node)
                                        && view.getHealth(other).isLive());
            }
            case LEDGER, STANDBY, SPARE -> true;
        };
    }

    private boolean mayRepair(NodeConfig node) {
        return !layout.repair().isPaused() || view.isDrained(node);
    }

    private boolean isDue(NodeConfig node) {
        return view.isDrained(node) || (mayRepair(node) && view.getHealth(node).isFailed());
    }

    private List<Integer> listUnmovedLedgers(NodeConfig node) {
        return node.ledgers().stream()
                .filter(ledger -> layout.findMove(ledger).isEmpty())
                .toList();
    }

    private long countLiveCopies(int ledger) {
        return view.findCopies(ledger).stream()
                .filter(copy -> view.getHealth(copy).isLive())
                .count();
    }

    /** Returns a lower number for a node that matters more. */
    private int getPriority(NodeConfig node) {
        return node.role() == Role.RELAY && !roots.contains(node) ? PRIORITIES.size() : PRIORITIES.indexOf(node.role());
    }

    private static Predicate<NodeConfig> isInHomeSite(NodeConfig source) {
        return target -> target.site() == source.zone();
    }

    private static Optional<Step> findFirstStep(Stream<Optional<Step>> steps) {
        return steps.flatMap(Optional::stream).findFirst();
    }
}
