package com.hexmoor.server.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequencerPlacementTest {
    @Test
    void replacementIsPromotedBeforeItsSourceIsRemoved() {
        assertThat(listSteps(replaceSequencer(createLayout(3), "sequencer-1", "new")))
                .containsExactly("+new", "-sequencer-1");
    }

    @Test
    void concurrentReplacementsChangeOneVoterAtATime() {
        Layout layout = replaceSequencer(replaceSequencer(createLayout(5), "sequencer-1", "a"), "sequencer-0", "b");
        assertThat(listSteps(layout)).containsExactly("+a", "-sequencer-1", "+b", "-sequencer-0");
    }

    @Test
    void fourthSequencerStaysALearnerUntilThereIsAFifth() {
        Layout four = addSequencer(createLayout(3), "a", 0);
        assertThat(listSteps(four)).isEmpty();
        assertThat(listSteps(replaceSequencer(four, "sequencer-0", "b"))).containsExactly("+a", "-sequencer-0");
        assertThat(listSteps(addSequencer(four, "b", 2))).containsExactly("+a", "+b");
    }

    @Test
    void learnerCanBeReplacedOrRemoved() {
        Layout layout = replaceSequencer(createLayout(3), "sequencer-1", "a");
        assertThat(listSteps(replaceSequencer(layout, "a", "b"))).containsExactly("+b", "-sequencer-1");
        assertThat(LayoutChanges.removeNode(layout, "a").sequencerChange()).isEqualTo(SequencerChange.NONE);
    }

    @Test
    void repeatedReplacementChangesNothing() {
        Layout layout = replaceSequencer(createLayout(3), "sequencer-1", "a");
        assertThat(replaceSequencer(layout, "sequencer-1", "a")).isSameAs(layout);
        assertThatThrownBy(() -> replaceSequencer(layout, "sequencer-1", "b"))
                .hasMessageContaining("already has a replacement");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void promotionRemovesAVoterOfItsOwnZone(int clusterVersion) {
        Layout layout = replaceSequencer(createLayout(5).withClusterVersion(clusterVersion), "sequencer-0", "a");
        assertThat(findSurplusAfterPromotion(replaceSequencer(layout, "sequencer-2", "b"), "b"))
                .isEqualTo("sequencer-2");
    }

    @Test
    void eachOfTwoLearnersInAZoneReplacesItsOwnVoter() {
        Layout layout = replaceSequencer(replaceBothOfZoneZero(5), "b", "c");
        assertThat(findSurplusAfterPromotion(layout, "a")).isEqualTo("sequencer-0");
        assertThat(findSurplusAfterPromotion(layout, "c")).isEqualTo("sequencer-3");
        assertThat(listSteps(LayoutChanges.removeNode(layout, "c"))).containsExactly("+a", "-sequencer-0");
        assertThat(listSteps(LayoutChanges.removeNode(layout, "a"))).containsExactly("+c", "-sequencer-3");
        assertThat(listSteps(RepairChanges.reinstateNode(layout, "sequencer-3")))
                .containsExactly("+a", "-sequencer-0");
    }

    @Test
    void ambiguousCancellationIsRefusedAtVersionFour() {
        Layout layout = replaceBothOfZoneZero(4);
        assertThat(layout.repair()).isEqualTo(RepairState.NONE);
        assertThatThrownBy(() -> LayoutChanges.removeNode(layout, "b")).hasMessageContaining("does not tell");
        assertThatThrownBy(() -> RepairChanges.reinstateNode(layout, "sequencer-3"))
                .hasMessageContaining("does not tell");
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void cancelledDrainKeepsTheSequencerOrFails(int clusterVersion) {
        Layout drained = RepairChanges.drainNode(
                LayoutChanges.addNode(
                        createLayout(3).withClusterVersion(clusterVersion), "spare", Role.SPARE, 1, "spare", 1000),
                "sequencer-1");
        Layout replacing = RepairChanges.replaceNode(drained, drained.getNode("sequencer-1"), drained.getNode("spare"));

        Layout cancelled = RepairChanges.reinstateNode(replacing, "sequencer-1");
        assertThat(cancelled.findSequencers()).isEqualTo(drained.findSequencers());
        assertThat(cancelled.sequencerChange()).isEqualTo(SequencerChange.NONE);
        assertThat(cancelled.repair()).isEqualTo(RepairState.NONE);

        Layout promoted = LayoutChanges.advanceSequencerChange(
                replacing, replacing.getNode("spare").index());
        assertThatThrownBy(() -> RepairChanges.reinstateNode(promoted, "sequencer-1"))
                .hasMessageContaining("already votes");
    }

    @Test
    void zoneNeverGetsAMajority() {
        assertThatThrownBy(() -> addSequencer(addSequencer(createLayout(3), "a", 0), "b", 0))
                .hasMessageContaining("zones [0, 0, 0, 1, 2]");
        assertThatThrownBy(() -> addSequencer(createLayout(5), "a", 2)).hasMessageContaining("3 or 5 sequencers");
        assertThatThrownBy(() -> createLayout(4)).hasMessageContaining("must be 3 or 5");
    }

    /** Visits every state that commands and the leader's steps reach, in any order. */
    @Test
    void noOrderOfChangesGivesAZoneAMajorityOrStopsAChange() {
        var visitedStates = new HashSet<List<String>>();
        var queue = new ArrayDeque<>(List.of(createLayout(3), createLayout(5)));
        while (!queue.isEmpty()) {
            Layout layout = queue.poll();
            List<String> state = describeSequencers(layout);
            if (!visitedStates.add(state)) {
                continue;
            }
            List<NodeConfig> voters = layout.findVoters();
            assertThat(voters.stream().collect(groupingBy(NodeConfig::zone, counting())))
                    .as("voters by zone in %s", state)
                    .allSatisfy((_, count) -> assertThat(2 * count).isLessThanOrEqualTo(voters.size()));
            assertThat(SequencerPlacement.predictVoters(layout))
                    .as("final voters of %s", state)
                    .noneMatch(voter -> layout.sequencerChange().leaving().contains(voter.index()))
                    .size()
                    .as("final voter count of %s", state)
                    .isIn(3, 5);
            assertThat(SequencerPlacement.findNextPromotion(layout, _ -> true).isPresent())
                    .as("a promotion in %s", state)
                    .isEqualTo(
                            !SequencerPlacement.findPromotableLearners(layout).isEmpty());
            queue.addAll(listSuccessors(layout));
        }
        assertThat(visitedStates).hasSizeGreaterThan(500);
    }

    private static List<Layout> listSuccessors(Layout layout) {
        String id = "node-" + layout.nodes().size();
        var changes = new ArrayList<Supplier<Layout>>();
        Stream.concat(
                        SequencerPlacement.findSurplusSequencer(layout).stream(),
                        SequencerPlacement.findPromotableLearners(layout).stream())
                .forEach(node -> changes.add(() -> LayoutChanges.advanceSequencerChange(layout, node.index())));
        for (NodeConfig node : layout.findSequencers()) {
            changes.add(() -> LayoutChanges.removeNode(layout, node.id()));
            changes.add(() -> RepairChanges.reinstateNode(layout, node.id()));
            // Commands can follow each other without limit before the leader has removed a leaving learner.
            if (layout.findSequencers().size() < 9) {
                changes.add(() -> addSequencer(layout, id, node.zone()));
                changes.add(() -> replaceSequencer(layout, node.id(), id));
            }
        }
        var successors = new ArrayList<Layout>();
        for (Supplier<Layout> change : changes) {
            try {
                successors.add(change.get());
            } catch (IllegalArgumentException refusal) {
                assertThat(refusal).hasMessageContaining("sequencer");
            }
        }
        return successors;
    }

    private static List<String> describeSequencers(Layout layout) {
        SequencerChange change = layout.sequencerChange();
        return layout.findSequencers().stream()
                .map(node -> node.zone()
                        + (change.learners().contains(node.index()) ? " learner" : " voter")
                        + (change.leaving().contains(node.index()) ? " leaving" : ""))
                .sorted()
                .toList();
    }

    /** Returns the leader's steps, each as the id of a promoted (+) or removed (-) sequencer. */
    private static List<String> listSteps(Layout start) {
        var steps = new ArrayList<String>();
        for (Layout layout = start; ; ) {
            Optional<NodeConfig> surplus = SequencerPlacement.findSurplusSequencer(layout);
            List<NodeConfig> learners = SequencerPlacement.findPromotableLearners(layout);
            if (surplus.isEmpty() && learners.isEmpty()) {
                return steps;
            }
            NodeConfig node = surplus.orElseGet(learners::getFirst);
            int voterCount = layout.findVoters().size();
            layout = LayoutChanges.advanceSequencerChange(layout, node.index());
            assertThat(layout.findVoters())
                    .hasSize(voterCount + (layout.isRemoved(node.index()) ? 0 : surplus.isPresent() ? -1 : 1));
            if (surplus.isEmpty() || layout.isRemoved(node.index())) {
                steps.add((surplus.isPresent() ? "-" : "+") + node.id());
            }
            ClusterValidator.validateLayout(layout);
        }
    }

    private static Layout replaceBothOfZoneZero(int clusterVersion) {
        Layout layout = createLayout(5).withClusterVersion(clusterVersion);
        return replaceSequencer(replaceSequencer(layout, "sequencer-0", "a"), "sequencer-3", "b");
    }

    private static String findSurplusAfterPromotion(Layout layout, String learnerId) {
        return SequencerPlacement.findSurplusSequencer(LayoutChanges.advanceSequencerChange(
                        layout, layout.getNode(learnerId).index()))
                .orElseThrow()
                .id();
    }

    private static Layout createLayout(int sequencerCount) {
        return new Topology(List.of("USD"), 1, 1, 0)
                .withSequencerCount(sequencerCount)
                .createCluster(new UUID(0, 1), "hash", new Settings(Map.of()))
                .layout();
    }

    private static Layout addSequencer(Layout layout, String id, int zone) {
        return LayoutChanges.addNode(layout, id, Role.SEQUENCER, zone, id, 1000);
    }

    private static Layout replaceSequencer(Layout layout, String sourceId, String id) {
        return LayoutChanges.replaceSequencer(layout, sourceId, id, id, 1000);
    }
}
