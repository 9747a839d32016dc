package com.hexmoor.server.sequencer.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SequencerChange;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.sequencer.repair.NodeHealth.Liveness;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The planner's choices in a cluster of four ledgers on two nodes a zone, each on its own host. Each ledger has 100 accounts. */
class RepairPlannerTest {
    private static final NodeHealth STABLE = new NodeHealth(Liveness.LIVE, true, false);
    private static final String REPAIR_PROMISE = "a spare takes the replica of a failed node";
    private static final String RETURN_PROMISE = "a returning gateway gets its own work back";

    private final ClusterConfig cluster = new Topology(List.of("USD", "EUR", "GBP", "JPY"), 2, 3, 1, 0)
            .createCluster(new UUID(0, 1), "hash", new Settings(Map.of()));
    private final Map<String, NodeHealth> healthById = new HashMap<>();
    private final Map<String, Long> quotasById = new HashMap<>();
    private Layout layout = cluster.layout()
            .withNodes(cluster.nodes().stream()
                    .map(node -> node.withAddress(node.id(), 7400))
                    .toList());
    private boolean hasArchive = true;
    private boolean hasRegions;
    private int maxMoveCount = 8;

    @Test
    void ownSitesSpareComesBeforeItsFreeCapacityAndThatBeforeAnotherSite() {
        addSpare("away", 0);
        setLiveness(Liveness.FAILED, "ledger-0-1");
        Layout initial = layout;
        assertThat(planSteps())
                .containsExactly(
                        "share the work of ledger-0-1 among its peers", "move USD from ledger-0-1 to ledger-1-1");
        layout = initial;
        addSpare("home", 1);
        assertThat(planSteps()).containsExactly("replace ledger-0-1 with home");
        assertThat(planSteps()).containsExactly("move USD from ledger-0-1 to home");
    }

    @Test
    void movesAreLimitedExceptForALedgerWithoutAMajority() {
        maxMoveCount = 1;
        addSpare("spare", 1);
        setLiveness(Liveness.FAILED, "ledger-1-1");
        planSteps();
        assertThat(planSteps()).containsExactly("move EUR from ledger-1-1 to spare");
        setLiveness(Liveness.SILENT, "ledger-1-2");
        assertThat(planSteps()).hasSize(2);
    }

    @Test
    void ledgerWithoutAMajorityTakesASpareAtOnceButNoSharedNode() {
        setLiveness(Liveness.SILENT, "ledger-0-1", "ledger-0-2");
        assertThat(planSteps()).isEmpty();
        addSpare("first", 2);
        addSpare("second", 2);
        assertThat(planSteps()).containsExactly("replace ledger-0-2 with first");
    }

    @Test
    void scarceSpareWaitsForASequencerThatStoppedWithAGateway() {
        addSpare("spare", 0);
        setLiveness(Liveness.FAILED, "gateway-2");
        setLiveness(Liveness.FAILING, "sequencer-2");
        assertThat(planSteps()).isEmpty();
        setLiveness(Liveness.FAILED, "sequencer-2");
        assertThat(planSteps()).containsExactly("replace sequencer-2 with spare");
    }

    @Test
    void noHostGetsASecondVote() {
        for (String host : List.of("sequencer-0", "relay-0", "standby-0")) {
            layout = LayoutChanges.addNode(layout, "on-" + host, Role.SPARE, 0, host, 8000);
        }
        setLiveness(Liveness.FAILED, "ledger-0-2", "ledger-1-2");
        assertThat(planSteps()).containsExactly("replace ledger-0-2 with on-sequencer-0");
        layout = LayoutChanges.addNode(layout, "on-sequencer-1", Role.SPARE, 1, "sequencer-1", 8000);
        layout = RepairChanges.drainNode(RepairChanges.drainNode(layout, "on-relay-0"), "on-standby-0");
        setLiveness(Liveness.FAILED, "sequencer-2");
        assertThat(planSteps()).noneMatch(step -> step.startsWith("replace sequencer-2"));
    }

    @Test
    void regionGetsAMajorityOfTheSequencersOnlyWhileAnotherIsDown() {
        hasRegions = true;
        addSpare("away", 0);
        setLiveness(Liveness.FAILED, "sequencer-2");
        assertThat(planSteps()).isEmpty();
        String[] otherIds = layout.nodes().stream()
                .filter(node -> node.site() == 2 && node.role() != Role.SEQUENCER)
                .map(NodeConfig::id)
                .toArray(String[]::new);
        for (Liveness liveness : List.of(Liveness.UNCONFIRMED, Liveness.SILENT)) {
            setLiveness(liveness, otherIds);
            assertThat(planSteps()).isEmpty();
        }
        setLiveness(Liveness.FAILING, otherIds);
        assertThat(planSteps()).contains("replace sequencer-2 with away");
    }

    @Test
    void sequencerOfFiveMovesToTheRegionThatHasOne() {
        hasRegions = true;
        for (int zone = 0; zone < 2; zone++) {
            layout = LayoutChanges.addNode(layout, "added-" + zone, Role.SEQUENCER, zone, "added-" + zone, 7400);
        }
        layout = layout.withSequencerChange(SequencerChange.NONE);
        addSpare("beside-two", 1);
        setLiveness(Liveness.FAILED, "sequencer-0");
        assertThat(planSteps()).isEmpty();
        addSpare("beside-one", 2);
        assertThat(planSteps()).containsExactly("replace sequencer-0 with beside-one");
    }

    @Test
    void drainOfARunningSequencerGivesNoSiteAMajority() {
        addSpare("away", 0);
        layout = RepairChanges.drainNode(layout, "sequencer-2");
        assertThat(planSteps()).isEmpty();
        addSpare("home", 2);
        assertThat(planSteps()).containsExactly("replace sequencer-2 with home");
    }

    @Test
    void slotDoesNotReturnToASiteThatWouldGainAMajority() {
        swapSitesOfTwoSequencers();
        addSpare("home", 0);
        assertThat(planSteps()).isEmpty();
    }

    @Test
    void failedSequencerPrefersTheSiteWithoutAVoterToItsZonesSite() {
        swapSitesOfTwoSequencers();
        addSpare("home", 0);
        addSpare("vacant", 1);
        setLiveness(Liveness.FAILED, "in-site-1");
        assertThat(planSteps()).containsExactly("replace in-site-1 with vacant");
    }

    @Test
    void noSiteGetsAllSequencers() {
        replaceFailedSequencer("sequencer-1", "second", 0);
        addSpare("third", 0);
        setLiveness(Liveness.FAILED, "sequencer-2");
        assertThat(planSteps()).isEmpty();
        assertThatThrownBy(
                        () -> RepairChanges.replaceNode(layout, layout.getNode("sequencer-2"), layout.getNode("third")))
                .hasMessageContaining("would be in one site");
    }

    @Test
    void nodeWithoutHeapGetsNoReplica() {
        quotasById.put("ledger-1-1", 399L);
        setLiveness(Liveness.FAILED, "ledger-0-1");
        assertThat(planSteps()).isEmpty();
        assertThat(new RepairPlanner(createView()).findBlockedNodes())
                .extracting(NodeConfig::id)
                .containsExactly("ledger-0-1");
    }

    @Test
    void moveToAFullNodeIsCancelledAndNotRepeated() {
        setLiveness(Liveness.FAILED, "ledger-0-1");
        planSteps();
        healthById.put("ledger-1-1", new NodeHealth(Liveness.LIVE, true, true));
        assertThat(planSteps()).containsExactly("cancel the move of USD to ledger-1-1");
    }

    @Test
    void moveToTheOnlyPossibleCopyIsKeptWithoutAnArchive() {
        layout = LayoutChanges.moveReplica(layout, "USD", "ledger-0-1", "ledger-1-1");
        setLiveness(Liveness.FAILED, "ledger-0-0", "ledger-0-1", "ledger-0-2", "standby-0", "ledger-1-1");
        hasArchive = false;
        assertThat(planSteps()).noneMatch(step -> step.startsWith("cancel"));
        hasArchive = true;
        assertThat(planSteps()).contains("cancel the move of USD to ledger-1-1");
    }

    @Test
    void slotReturnsOnlyToAStableNodeAndWhileTheOtherRootsAreLive() {
        addSpare("away", 0);
        setLiveness(Liveness.FAILED, "relay-2");
        assertThat(planSteps()).containsExactly("replace relay-2 with away");
        setLiveness(Liveness.LIVE, "relay-2");
        assertThat(planSteps()).isEmpty();
        healthById.clear();
        setLiveness(Liveness.SILENT, "relay-1");
        assertThat(planSteps()).isEmpty();
        healthById.clear();
        assertThat(planSteps()).containsExactly("replace away with relay-2");
        assertThat(planSteps()).isEmpty();
    }

    @Test
    void drainContinuesWhileRepairIsPaused() {
        layout = RepairChanges.drainNode(RepairChanges.setPaused(layout, true), "gateway-1");
        setLiveness(Liveness.FAILED, "ledger-0-1");
        assertThat(planSteps()).containsExactly("share the work of gateway-1 among its peers");
    }

    @Test
    void drainedRootsAreReplacedOneAtATime() {
        for (int zone = 0; zone < 3; zone++) {
            layout = LayoutChanges.addNode(layout, "leaf-" + zone, Role.RELAY, zone, "leaf-" + zone, 7400);
            layout = RepairChanges.drainNode(layout, "relay-" + zone);
        }
        for (int zone = 0; zone < 3; zone++) {
            assertThat(planSteps()).containsExactly("share the work of relay-" + zone + " among its peers");
        }
    }

    @Test
    void drainOfAllGatewaysKeepsOneRunningAndEnds() {
        for (int zone = 0; zone < 3; zone++) {
            addSpare("spare-" + zone, zone);
            layout = RepairChanges.drainNode(layout, "gateway-" + zone);
        }
        assertThat(planSteps()).containsExactly("replace gateway-0 with spare-0", "replace gateway-1 with spare-1");
        assertThat(planSteps()).containsExactly("replace gateway-2 with spare-2");
    }

    @Test
    void sparesOnTwoHostsReplaceALedgerNodeAndAStandbyOfOneHost() {
        assertSharedHostIsReplaced("second-host");
    }

    @Test
    @ExpectedFailure(REPAIR_PROMISE)
    void sparesOnOneHostReplaceALedgerNodeAndAStandbyOfOneHost() {
        assertSharedHostIsReplaced("first-host");
    }

    @Test
    void addedSpareTakesAReplicaThatFitsNoOtherNode() {
        failNodeWithoutFreeCapacity();
        assertAddedSpareTakesTheReplica();
    }

    @Test
    @ExpectedFailure(REPAIR_PROMISE)
    void addedSpareTakesAReplicaThatDoesNotFitTheSubstitute() {
        failNodeWithoutFreeCapacity();
        addSpare("small", 1);
        quotasById.put("small", 99L);
        assertThat(planSteps()).containsExactly("replace ledger-0-1 with small");
        assertAddedSpareTakesTheReplica();
    }

    @Test
    void returningGatewayReplacesItsSubstitute() {
        addSpare("spare", 0);
        assertGatewayReplacesItsSubstitute("gateway-0");
    }

    @Test
    @ExpectedFailure(RETURN_PROMISE)
    void returningGatewayDoesNotReplaceAnotherGatewayOfItsZone() {
        layout = LayoutChanges.addNode(layout, "second", Role.GATEWAY, 0, "second", 7400);
        addSpare("spare", 0);
        assertGatewayReplacesItsSubstitute("gateway-0");
    }

    @Test
    @ExpectedFailure(RETURN_PROMISE)
    void returningGatewayReplacesASubstituteWithALowerIndex() {
        addSpare("spare", 0);
        layout = LayoutChanges.addNode(layout, "added", Role.GATEWAY, 0, "added", 7400);
        assertGatewayReplacesItsSubstitute("added");
    }

    @Test
    void repairedLayoutSurvivesItsEncodings() {
        addSpare("away", 0);
        addSpare("unused", 0);
        layout = RepairChanges.drainNode(layout, "unused");
        setLiveness(Liveness.FAILED, "relay-2", "ledger-0-1");
        assertThat(planSteps()).hasSize(3);
        layout = RepairChanges.setPaused(layout, true);
        assertThat(Layout.decode(new ByteReader(layout.toBytes()))).isEqualTo(layout);
        assertThat(ClusterToml.parse(ClusterToml.format(cluster.withLayout(layout)), "test")
                        .layout())
                .isEqualTo(layout);
    }

    /** With three machines, init puts a ledger node and a standby of the same ledgers on each. */
    private void assertSharedHostIsReplaced(String secondSpareHost) {
        int site = layout.getNode("standby-0").site();
        String ledgerNodeId = "ledger-0-" + site;
        layout = layout.withNodes(layout.nodes().stream()
                .map(node -> node.id().equals("standby-0") ? node.withAddress(ledgerNodeId, 8000) : node)
                .toList());
        layout = LayoutChanges.addNode(layout, "first", Role.SPARE, site, "first-host", 7400);
        layout = LayoutChanges.addNode(layout, "second", Role.SPARE, site, secondSpareHost, 8000);
        setLiveness(Liveness.FAILED, ledgerNodeId, "standby-0");
        planSteps();
        planSteps();
        assertThat(layout.getNode("first").ledgers()).containsExactly(0);
        assertThat(layout.getNode("second").ledgers()).isNotEmpty();
        completeMoves();
        planSteps();
        assertThat(layout.getNode("second").ledgers()).as(REPAIR_PROMISE).contains(0);
    }

    private void completeMoves() {
        for (Layout.Move move : layout.moves()) {
            layout = LayoutChanges.finishMove(layout, move);
        }
    }

    private void failNodeWithoutFreeCapacity() {
        quotasById.put("ledger-1-1", 399L);
        setLiveness(Liveness.FAILED, "ledger-0-1");
    }

    private void assertAddedSpareTakesTheReplica() {
        assertThat(planSteps()).isEmpty();
        addSpare("large", 1);
        planSteps();
        assertThat(planSteps()).as(REPAIR_PROMISE).containsExactly("move USD from ledger-0-1 to large");
    }

    private void assertGatewayReplacesItsSubstitute(String gatewayId) {
        setLiveness(Liveness.FAILED, gatewayId);
        assertThat(planSteps()).containsExactly("replace " + gatewayId + " with spare");
        healthById.clear();
        assertThat(planSteps()).as(RETURN_PROMISE).containsExactly("replace spare with " + gatewayId);
        assertThat(planSteps()).isEmpty();
    }

    private void swapSitesOfTwoSequencers() {
        replaceFailedSequencer("sequencer-0", "in-site-1", 1);
        replaceFailedSequencer("sequencer-1", "in-site-0", 0);
    }

    private void replaceFailedSequencer(String id, String spareId, int site) {
        addSpare(spareId, site);
        setLiveness(Liveness.FAILED, id);
        assertThat(planSteps()).containsExactly("replace " + id + " with " + spareId);
        for (String changedId : List.of(spareId, id, id)) {
            layout = LayoutChanges.advanceSequencerChange(
                    layout, layout.getNode(changedId).index());
        }
    }

    private void addSpare(String id, int zone) {
        layout = LayoutChanges.addNode(layout, id, Role.SPARE, zone, id, 7400);
    }

    private void setLiveness(Liveness liveness, String... ids) {
        for (String id : ids) {
            healthById.put(layout.getNode(id).id(), new NodeHealth(liveness, false, false));
        }
    }

    private ClusterView createView() {
        return new ClusterView(
                layout,
                layout.nodes().stream()
                        .map(node -> healthById.getOrDefault(node.id(), STABLE))
                        .toList(),
                new AccountQuotas(
                        layout.nodes().stream()
                                .map(node ->
                                        node.role().hostsReplicas() ? quotasById.getOrDefault(node.id(), 1000L) : 0)
                                .toList(),
                        Collections.nCopies(layout.ledgers().size(), 100L)),
                hasArchive,
                maxMoveCount,
                hasRegions);
    }

    /** Applies steps until the next must wait for a node or a move, and returns their descriptions. */
    private List<String> planSteps() {
        var descriptions = new ArrayList<String>();
        ClusterView view = createView();
        Optional<RepairPlanner.Step> step = new RepairPlanner(view).findNextStep();
        while (step.isPresent()) {
            descriptions.add(step.get().description());
            assertThat(descriptions).doesNotHaveDuplicates();
            view = view.withLayout(step.get().next());
            step = new RepairPlanner(view).findNextStep();
        }
        layout = view.layout();
        return descriptions;
    }
}
