package com.hexmoor.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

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

    @Test
    void zoneNeverGetsAMajority() {
        assertThatThrownBy(() -> addSequencer(addSequencer(createLayout(3), "a", 0), "b", 0))
                .hasMessageContaining("zones [0, 0, 0, 1, 2]");
        assertThatThrownBy(() -> addSequencer(createLayout(5), "a", 2)).hasMessageContaining("3 or 5 sequencers");
        assertThatThrownBy(() -> createLayout(4)).hasMessageContaining("must be 3 or 5");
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
