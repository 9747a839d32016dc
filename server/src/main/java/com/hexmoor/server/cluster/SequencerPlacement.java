package com.hexmoor.server.cluster;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;
import static com.hexmoor.server.cluster.ClusterValidator.require;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The rules for the sequencers of a layout, and the order of the steps of a {@link SequencerChange}. A group has three or five
 * voters, with one or two in each zone, so that no zone has a majority. A fourth sequencer stays a learner until there is a fifth.
 */
public final class SequencerPlacement {
    public static final int SMALL_GROUP_SIZE = 3;
    public static final int LARGE_GROUP_SIZE = 5;

    /** From this cluster version on, the layout names the learner that replaces each leaving voter. */
    private static final int SUBSTITUTES_VERSION = 5;

    private SequencerPlacement() {}

    public static void validateGroupSize(int sequencerCount) {
        require(
                sequencerCount == SMALL_GROUP_SIZE || sequencerCount == LARGE_GROUP_SIZE,
                "the sequencer count is %d but must be 3 or 5",
                sequencerCount);
    }

    /** Returns the leaving sequencer that can take its next step: a learner, or a voter if the group has more than it keeps. */
    public static Optional<NodeConfig> findSurplusSequencer(Layout layout) {
        return layout.sequencerChange().leaving().stream()
                .filter(layout.sequencerChange().learners()::contains)
                .map(layout.nodes()::get)
                .findFirst()
                .or(() -> findSurplusVoter(layout));
    }

    /** Prefers the voter whose replacement has become a voter, so that none leaves before its own has caught up. */
    private static Optional<NodeConfig> findSurplusVoter(Layout layout) {
        List<NodeConfig> voters = layout.findVoters();
        List<NodeConfig> remaining = excludeLeaving(layout, voters);
        return voters.stream()
                .filter(_ -> voters.size() > computeFinalSize(layout))
                .filter(voter -> !remaining.contains(voter))
                .max(Comparator.<NodeConfig>comparingLong(voter -> countInZone(voters, voter.zone()))
                        .thenComparingLong(voter -> listLeavingVoters(layout, voter.zone())
                                        .size()
                                - listJoiningLearners(layout, voter.zone()).size())
                        .thenComparing(voter ->
                                listIndexes(voters).contains(layout.repair().getSubstitute(voter.index())))
                        .thenComparingLong(voter -> countInZone(remaining, voter.zone())));
    }

    /** Returns the learners of which one may become a voter next. None of them would give its zone a majority. */
    public static List<NodeConfig> findPromotableLearners(Layout layout) {
        List<NodeConfig> voters = layout.findVoters();
        List<NodeConfig> remaining = excludeLeaving(layout, voters);
        return layout.sequencerChange().learners().stream()
                .filter(_ -> findSurplusSequencer(layout).isEmpty())
                .map(layout.nodes()::get)
                .filter(learner ->
                        computeFinalSize(layout) == LARGE_GROUP_SIZE || countInZone(remaining, learner.zone()) == 0)
                .filter(learner -> 2 * (countInZone(voters, learner.zone()) + 1) <= voters.size() + 1)
                .toList();
    }

    /**
     * Returns a learner to promote now, among those that pass isCaughtUp. A group of four or six can have half of its voters in one
     * zone, and then stops without it. So a promotion that creates one waits until the step that ends it is possible too.
     */
    public static Optional<NodeConfig> findNextPromotion(Layout layout, Predicate<NodeConfig> isCaughtUp) {
        return findPromotableLearners(layout).stream()
                .filter(isCaughtUp)
                .filter(learner -> {
                    Layout next = LayoutChanges.advanceSequencerChange(layout, learner.index());
                    return next.findVoters().size() % 2 == 1
                            || findSurplusVoter(next).isPresent()
                            || findPromotableLearners(next).stream().anyMatch(isCaughtUp);
                })
                .findFirst();
    }

    /** Returns the sequencers that are voters once the layout's change has ended. */
    public static List<NodeConfig> predictVoters(Layout layout) {
        return findSurplusSequencer(layout)
                .or(() -> findPromotableLearners(layout).stream().findFirst())
                .map(node -> predictVoters(LayoutChanges.advanceSequencerChange(layout, node.index())))
                .orElseGet(layout::findVoters);
    }

    /**
     * Returns the node indexes of the voters of each site that has any. It omits the voter that the next step makes a learner, because
     * an entry that only its copy takes to a second site would then be in one.
     */
    public static List<List<Integer>> groupVotersBySite(Layout layout) {
        Optional<NodeConfig> surplus = findSurplusVoter(layout);
        return IntStream.range(0, ZONE_COUNT)
                .mapToObj(site -> listIndexes(layout.findVoters().stream()
                        .filter(voter -> voter.site() == site && !surplus.equals(Optional.of(voter)))
                        .toList()))
                .filter(voters -> !voters.isEmpty())
                .toList();
    }

    /** Returns the voters in the order in which a node of zone reads the log from them: its own zone's first. */
    public static List<NodeConfig> rankVoters(Layout layout, int zone) {
        return layout.findVoters().stream()
                .sorted(Comparator.<NodeConfig>comparingInt(voter -> Math.floorMod(voter.zone() - zone, ZONE_COUNT))
                        .thenComparing(
                                voter -> layout.sequencerChange().leaving().contains(voter.index())))
                .toList();
    }

    static boolean mayHaveSubstitute(Layout layout, NodeConfig sequencer) {
        return layout.clusterVersion() >= SUBSTITUTES_VERSION
                && layout.sequencerChange().leaving().contains(sequencer.index());
    }

    /** Returns repair with the learner target in place of source, which is a voter or another voter's substitute. */
    static RepairState recordSubstitute(Layout layout, RepairState repair, NodeConfig source, int target) {
        if (layout.clusterVersion() < SUBSTITUTES_VERSION) {
            return repair;
        }
        Optional<NodeConfig> voter =
                layout.findVoters().contains(source) ? Optional.of(source) : findRecordedSource(layout, source);
        return voter.map(node -> repair.withSubstitute(node.index(), target)).orElse(repair);
    }

    /** Returns the voter that learner replaces, if any. Throws IllegalArgumentException if the layout does not tell which. */
    static Optional<NodeConfig> findReplacedVoter(Layout layout, NodeConfig learner) {
        return findRecordedSource(layout, learner)
                .or(() -> requireUnambiguous(
                        learner,
                        listLeavingVoters(layout, learner.zone()).stream()
                                .filter(voter -> !layout.repair().isReplaced(voter.index()))
                                .toList()));
    }

    /** Returns the learner that replaces the leaving sequencer. Throws IllegalArgumentException if it is too late, or ambiguous. */
    static NodeConfig getReplacingLearner(Layout layout, NodeConfig leaving) {
        int substitute = layout.repair().getSubstitute(leaving.index());
        List<NodeConfig> learners = listJoiningLearners(layout, leaving.zone()).stream()
                .filter(learner -> substitute == RepairState.NO_SUBSTITUTE || substitute == learner.index())
                .filter(_ -> layout.findVoters().contains(leaving)
                        && !findSurplusVoter(layout).equals(Optional.of(leaving)))
                .toList();
        return requireUnambiguous(leaving, learners)
                .orElseThrow(() -> new IllegalArgumentException(
                        "sequencer " + leaving.id() + " is being removed, because its replacement already votes"));
    }

    private static Optional<NodeConfig> requireUnambiguous(NodeConfig node, List<NodeConfig> counterparts) {
        require(
                counterparts.size() <= 1,
                "zone %d has two changes of its sequencers that began before cluster version %d, so the layout does not tell"
                        + " which one includes %s; let one of them finish",
                node.zone(),
                SUBSTITUTES_VERSION,
                node.id());
        return counterparts.stream().findFirst();
    }

    private static Optional<NodeConfig> findRecordedSource(Layout layout, NodeConfig learner) {
        return listLeavingVoters(layout, learner.zone()).stream()
                .filter(voter -> layout.repair().getSubstitute(voter.index()) == learner.index())
                .findFirst();
    }

    private static List<NodeConfig> listLeavingVoters(Layout layout, int zone) {
        return layout.findVoters().stream()
                .filter(voter -> voter.zone() == zone
                        && layout.sequencerChange().leaving().contains(voter.index()))
                .toList();
    }

    private static List<NodeConfig> listJoiningLearners(Layout layout, int zone) {
        return excludeLeaving(layout, layout.findSequencers()).stream()
                .filter(node -> node.zone() == zone
                        && layout.sequencerChange().learners().contains(node.index()))
                .toList();
    }

    /** Throws IllegalArgumentException if next takes the last voter from a second site. */
    static void validateSites(Layout current, Layout next) {
        require(
                countPredictedSites(next) >= Math.min(2, countPredictedSites(current)),
                "all voting sequencers would be in one site, but a commit needs two");
    }

    private static long countPredictedSites(Layout layout) {
        return predictVoters(layout).stream().map(NodeConfig::site).distinct().count();
    }

    static void validateSequencers(Layout layout) {
        SequencerChange change = layout.sequencerChange();
        require(
                listIndexes(layout.findSequencers()).containsAll(change.learners())
                        && listIndexes(layout.findSequencers()).containsAll(change.leaving()),
                "only a sequencer can be a learner or be leaving");
        List<NodeConfig> remaining = excludeLeaving(layout, layout.findSequencers());
        require(
                remaining.size() <= LARGE_GROUP_SIZE
                        && excludeLeaving(layout, layout.findVoters()).size() <= computeFinalSize(layout)
                        && IntStream.range(0, ZONE_COUNT)
                                .mapToLong(zone -> countInZone(remaining, zone))
                                .allMatch(count -> count == 1 || count == 2),
                "a cluster needs 3 or 5 sequencers, with one or two in each zone, but they would be in zones %s",
                remaining.stream().map(NodeConfig::zone).sorted().toList());
        List<NodeConfig> keptVoters = excludeLeaving(layout, layout.findVoters());
        require(
                computeFinalSize(layout) == LARGE_GROUP_SIZE
                        || keptVoters.stream().allMatch(voter -> countInZone(keptVoters, voter.zone()) == 1),
                "a group of 3 sequencers needs a voter in each zone, but it would keep voters in zones %s",
                keptVoters.stream().map(NodeConfig::zone).sorted().toList());
        require(
                layout.findVoters().size() >= SMALL_GROUP_SIZE,
                "a cluster needs at least 3 sequencers that are not learners");
    }

    private static int computeFinalSize(Layout layout) {
        return excludeLeaving(layout, layout.findSequencers()).size() < LARGE_GROUP_SIZE
                ? SMALL_GROUP_SIZE
                : LARGE_GROUP_SIZE;
    }

    private static List<NodeConfig> excludeLeaving(Layout layout, List<NodeConfig> sequencers) {
        return sequencers.stream()
                .filter(node -> !layout.sequencerChange().leaving().contains(node.index()))
                .toList();
    }

    private static long countInZone(List<NodeConfig> nodes, int zone) {
        return nodes.stream().filter(node -> node.zone() == zone).count();
    }

    static List<Integer> listIndexes(List<NodeConfig> nodes) {
        return nodes.stream().map(NodeConfig::index).toList();
    }
}
