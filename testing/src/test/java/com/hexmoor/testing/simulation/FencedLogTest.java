package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.objects.manifest.FenceObjects;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.schema.FenceAcknowledgement;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored cluster has taken the next manifest number of its source. */
class FencedLogTest {
    private static final UUID SUCCESSOR = new UUID(7, 7);

    enum Restart {
        LEADER,
        ALL_SEQUENCERS,
        ALL_BEFORE_FENCE
    }

    private final DamageCluster cluster =
            new DamageCluster(Map.of("archive_url", "file:/archive", "archive_interval_millis", "1500"));
    private final SimulatedArchive store = cluster.context.getCluster().getArchive();
    private final List<SimulatedMachine> sequencers =
            cluster.context.findMachines(node -> node.role() == Role.SEQUENCER);

    @ParameterizedTest
    @ValueSource(strings = {"", "sequencer-0,sequencer-1,sequencer-2"})
    void restartedSourceAdmitsNothing(String trustedSequencers) {
        sequencers.forEach(SimulatedMachine::crash);
        ManifestStore.writeFence(store, SUCCESSOR);

        for (SimulatedMachine sequencer : sequencers) {
            ArchivedConfigurationTest.editSettings(sequencer, Map.of("trusted_sequencers", trustedSequencers));
            sequencer.start(NodeFactory::createNode);
        }

        requireNoAdmission(SUCCESSOR.toString());
    }

    @Test
    void runningSourceStopsAndStaysStoppedThroughARollingRestartInAnOutage() {
        ManifestStore.writeFence(store, SUCCESSOR);
        cluster.context.getScheduler().runFor(SECOND * 6 / 10);
        requireNoAdmission(SUCCESSOR.toString());

        store.setFailureProbability(1);
        for (SimulatedMachine sequencer : sequencers) {
            cluster.restartMachine(sequencer, _ -> {});
            cluster.runFor(3);
        }

        requireNoAdmission(SUCCESSOR.toString());
    }

    /** A whole poll takes over 15 s here. One read may be in progress, and miss the fence. */
    @Test
    void slowStoreDelaysTheStopByTwoCallsAtMost() {
        store.setCallNanos(3 * SECOND);
        cluster.runFor(4);
        ManifestStore.writeFence(store, SUCCESSOR);
        cluster.context.getScheduler().runFor(6 * SECOND + SECOND / 10);

        requireNoCommit(SUCCESSOR.toString());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acknowledgedFenceOutlastsTheStoresObjects(boolean hasNotice) {
        ManifestStore.writeFence(store, SUCCESSOR);
        if (!hasNotice) {
            store.delete(FenceObjects.NOTICE_KEY);
        }
        cluster.runFor(1);
        sequencers.forEach(SimulatedMachine::losePower);
        store.getObjects().clear();
        cluster.runFor(1);
        sequencers.forEach(sequencer -> sequencer.start(NodeFactory::createNode));

        requireNoAdmission(SUCCESSOR.toString());
    }

    @Test
    void acknowledgementNeedsAMajorityAndHasTheLastPosition() {
        cluster.commitTransfers("USD", 10);
        SimulatedMachine leader = sequencers.stream()
                .filter(machine -> machine.getStatus().leader())
                .findFirst()
                .orElseThrow();
        List<SimulatedMachine> followers =
                sequencers.stream().filter(machine -> !machine.equals(leader)).toList();
        followers.forEach(SimulatedMachine::pause);
        ManifestStore.writeFence(store, SUCCESSOR);
        cluster.runFor(3);
        assertThat(FenceObjects.readAcknowledgement(store)).isNull();

        followers.getFirst().resume();
        cluster.runFor(5);

        assertThat(FenceObjects.readAcknowledgement(store))
                .extracting(FenceAcknowledgement::getPosition)
                .isEqualTo(cluster.started.getDecidedPosition());
    }

    /** The restart starts a branch, and the idle cluster commits no manifest in it, so the fence has the previous one. */
    @Test
    void restartedIdleSourceArchivesWhatItHasAcknowledged() {
        cluster.runFor(10);
        sequencers.forEach(SimulatedMachine::crash);
        sequencers.forEach(sequencer -> sequencer.start(NodeFactory::createNode));
        cluster.runFor(10);
        long restoredPosition = SimulatedRestores.findPosition(store);
        ManifestStore.writeFence(store, SUCCESSOR);
        store.setFailureProbability(1);
        cluster.commitTransfers("USD", 10);
        store.setFailureProbability(0);
        cluster.runFor(10);

        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(restoredPosition + 10);
    }

    @Test
    void leaderWithoutItsStoreLearnsTheFenceFromAFollower() {
        var unreachable = new SimulatedArchive(cluster.context.getRandom().source());
        unreachable.setFailureProbability(1);
        SimulatedMachine leader = sequencers.getFirst();
        cluster.context.getCluster().setNodeArchive(leader.getConfig().index(), unreachable);
        cluster.restartMachine(leader, _ -> {});
        SequencerElections.electLeader(cluster.context, leader);

        ManifestStore.writeFence(store, SUCCESSOR);
        cluster.runFor(1);

        requireNoAdmission(SUCCESSOR.toString());
    }

    @Test
    void damagedFenceStillStopsTheSource() {
        String key = ManifestStore.formatKey(
                ManifestStore.writeFence(store, SUCCESSOR).getNumber());
        store.getObjects().put(key, new byte[3]);
        store.delete(ManifestStore.HINT_KEY);
        store.getObjects().put(FenceObjects.NOTICE_KEY, new byte[3]);
        cluster.runFor(1);

        requireNoAdmission(key);
    }

    /** The fence follows the transfers within one interval, so only an upload after it has them. */
    @Test
    void runningSourceArchivesWhatItHasAcknowledged() {
        cluster.started.submitTransfers(20);
        cluster.started.requireFinished(SECOND);
        long archivedPosition = SimulatedRestores.findPosition(store);
        ManifestStore.writeFence(store, SUCCESSOR);
        cluster.runFor(3);

        assertThat(SimulatedRestores.findPosition(store))
                .isGreaterThan(archivedPosition)
                .isEqualTo(cluster.started.getDecidedPosition());
    }

    /** The leader and every replica restart before the last upload. fenceDelayMillis shifts the fence within the upload interval. */
    @ParameterizedTest
    @CsvSource({
        "LEADER,0",
        "LEADER,700",
        "ALL_SEQUENCERS,0",
        "ALL_SEQUENCERS,350",
        "ALL_SEQUENCERS,700",
        "ALL_BEFORE_FENCE,0"
    })
    void restartedSourceArchivesWhatItHasAcknowledged(Restart restart, int fenceDelayMillis) {
        cluster.submitTransfers("USD", 20);
        cluster.context.getScheduler().runFor(fenceDelayMillis * SECOND / 1000);
        List<SimulatedMachine> hosts = cluster.context.findMachines(node -> node.role() == Role.LEDGER);
        if (restart != Restart.ALL_BEFORE_FENCE) {
            ManifestStore.writeFence(store, SUCCESSOR);
        }
        store.setFailureProbability(1);
        cluster.started.submitTransfers(20);
        cluster.started.requireFinished(SECOND);
        long acknowledgedPosition = sequencers.stream()
                .mapToLong(sequencer -> sequencer.getStatus().position())
                .max()
                .orElseThrow();
        hosts.forEach(SimulatedMachine::crash);
        if (restart == Restart.ALL_BEFORE_FENCE) {
            sequencers.forEach(SimulatedMachine::crash);
            store.setFailureProbability(0);
            ManifestStore.writeFence(store, SUCCESSOR);
            sequencers.forEach(sequencer -> sequencer.start(NodeFactory::createNode));
        } else {
            cluster.runFor(2);
            store.setFailureProbability(0);
            cluster.waitUntil("the fence is acknowledged", () -> FenceObjects.readAcknowledgement(store) != null);
            sequencers.stream()
                    .filter(sequencer ->
                            restart != Restart.LEADER || sequencer.getStatus().leader())
                    .toList()
                    .forEach(sequencer -> cluster.restartMachine(sequencer, _ -> {}));
        }
        assertThat(SimulatedRestores.findPosition(store)).isLessThan(acknowledgedPosition);

        hosts.forEach(host -> host.start(NodeFactory::createNode));
        cluster.runFor(20);

        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(acknowledgedPosition);
        requireNoAdmission(SUCCESSOR.toString());
    }

    /** It cannot tell the restore from an outage of its archive, in which it must keep committing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void isolatedSourceStopsWhenItRestartsOrReachesItsStore(boolean restarts) {
        long restoredPosition = SimulatedRestores.findPosition(store);
        ManifestStore.writeFence(store, SUCCESSOR);
        store.setFailureProbability(1);
        cluster.commitTransfers("USD", 10);
        assertThat(sequencers)
                .flatMap(sequencer -> sequencer.getStatus().problems())
                .anyMatch(problem -> problem.contains("Cannot use the archive"));

        if (restarts) {
            sequencers.forEach(SimulatedMachine::crash);
            sequencers.forEach(sequencer -> sequencer.start(NodeFactory::createNode));
            requireNoAdmission("until the archive has answered");
        } else {
            store.setFailureProbability(0);
            cluster.runFor(1);
            requireNoCommit(SUCCESSOR.toString());
            // A rehearsal from the old store shows the operator what the source has paid meanwhile.
            assertThat(SimulatedRestores.findPosition(store)).isEqualTo(restoredPosition + 10);
        }
    }

    @Test
    void lastTransferOfANewPrincipalIsRestored() {
        requireCompleteRestore(commitBeforeReadingFence(true));
    }

    @Test
    void lastTransferOfAnArchivedPrincipalIsRestored() {
        requireCompleteRestore(commitBeforeReadingFence(false));
    }

    /** Replicas that restart ask for their roots after the leader has read the fence, as those of a very recent ledger do. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ledgerAddedAfterTheLastManifestIsRestored(boolean restartsReplicas) {
        cluster.runFor(10);
        ManifestStore.writeFence(store, SUCCESSOR);
        store.setFailureProbability(1);
        var reconfiguration = new Reconfiguration(cluster.context, cluster.started.workload, 1);
        reconfiguration.changeLayout(layout -> LayoutChanges.addLedger(layout, "CHF", List.of()), () -> {});
        reconfiguration.requireFinished();
        cluster.runFor(5);
        List<SimulatedClient.Call> calls = reconfiguration.useLedger("CHF");
        cluster.waitUntil("the calls finish", () -> calls.stream().allMatch(SimulatedClient.Call::isFinished));
        List<SimulatedMachine> hosts = cluster.context.findMachines(node -> node.role() == Role.LEDGER);
        if (restartsReplicas) {
            hosts.forEach(SimulatedMachine::crash);
        }
        store.setFailureProbability(0);
        cluster.runFor(10);
        if (restartsReplicas) {
            hosts.forEach(host -> host.start(NodeFactory::createNode));
            cluster.runFor(20);
        }

        requireCompleteRestore(cluster);
        SimulationContext restored = SimulatedRestores.restoreCluster(cluster.context, store);
        new Supervisor(restored).restoreAll();
        restored.getScheduler().runFor(10 * SECOND);
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        assertThat(new BlockingClient(restored, ClusterGenerator.ADMIN_TOKEN)
                        .submitOperation(
                                Transfer.of(new TransferId(7, 8), "CHF", accounts.getFirst(), accounts.getLast(), 1)))
                .matches(result -> result.isCommitted() && result.position() > cluster.started.getDecidedPosition());
    }

    @Test
    void revocationAfterTheLastManifestEndsOnlyThatToken() {
        long account = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        ApprovalRestoreTest.createToken(cluster.context, "kept", account);
        ApprovalRestoreTest.createToken(cluster.context, "revoked", account);
        cluster.runFor(10);
        TokenTable archived = Manifests.decodeTokens(ManifestStore.writeFence(store, SUCCESSOR));
        long revokedId = archived.getValidTokens(archived.findPrincipalNumber("revoked"))
                .getFirst()
                .id();
        store.setFailureProbability(1);
        new BlockingClient(cluster.context, ClusterGenerator.ADMIN_TOKEN)
                .sendRequest(new Request.RevokeToken(Long.toString(revokedId)));
        store.setFailureProbability(0);
        cluster.runFor(10);

        assertThat(SimulatedRestores.findPoint(SimulatedRestores.readBackup(store))
                        .tokens()
                        .streamValidTokens(0))
                .map(Token::principal)
                .contains("kept")
                .doesNotContain("revoked");
    }

    @Test
    void finalStateOfALogWithoutTheLastManifestIsIgnored() {
        SimulatedArchive archive =
                commitBeforeReadingFence(true).context.getCluster().getArchive();
        FenceAcknowledgement.Builder acknowledgement = removeAcknowledgement(archive);
        Manifest expected = SimulatedRestores.readBackup(archive).manifest();
        acknowledgement.setFinalState(acknowledgement.getFinalState().toBuilder()
                .clearManifestHashes()
                .addManifestHashes(ByteString.copyFromUtf8("other")));
        FenceObjects.writeAcknowledgement(archive, acknowledgement.build());

        assertThat(SimulatedRestores.readBackup(archive).manifest()).isEqualTo(expected);
    }

    static FenceAcknowledgement.Builder removeAcknowledgement(SimulatedArchive archive) {
        FenceAcknowledgement acknowledgement = Objects.requireNonNull(FenceObjects.readAcknowledgement(archive));
        archive.delete(FenceObjects.ACKNOWLEDGEMENT_KEY);
        return acknowledgement.toBuilder();
    }

    private static void requireCompleteRestore(DamageCluster source) {
        assertThat(SimulatedRestores.findPosition(source.context.getCluster().getArchive()))
                .as("the restored position")
                .isEqualTo(source.started.getDecidedPosition());
    }

    /** Returns a cluster that has committed a transfer after its fence was written, and has then uploaded everything. */
    static DamageCluster commitBeforeReadingFence(boolean hasNewPrincipal) {
        var source = new DamageCluster(Map.of("archive_url", "file:/archive", "archive_interval_millis", "1500"));
        SimulatedArchive archive = source.context.getCluster().getArchive();
        source.runFor(10);
        ManifestStore.writeFence(archive, SUCCESSOR);
        archive.setFailureProbability(1);
        long debtor = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        String token = hasNewPrincipal
                ? ApprovalRestoreTest.createToken(source.context, "member", debtor)
                : ClusterGenerator.ADMIN_TOKEN;
        Transfer transfer =
                Transfer.of(new TransferId(7, 7), "USD", debtor, AccountUniverse.FUNDED_ACCOUNTS.getLast(), 1);
        assertThat(new BlockingClient(source.context, token)
                        .submitOperation(transfer)
                        .isCommitted())
                .isTrue();
        archive.setFailureProbability(0);
        source.runFor(10);
        return source;
    }

    private void requireNoAdmission(String expectedProblem) {
        Map<String, byte[]> expectedObjects = copyObjectsWithoutAcknowledgement();
        requireNoCommit(expectedProblem);
        assertThat(copyObjectsWithoutAcknowledgement()).isEqualTo(expectedObjects);
    }

    private Map<String, byte[]> copyObjectsWithoutAcknowledgement() {
        var objects = new TreeMap<>(store.getObjects());
        objects.remove(FenceObjects.ACKNOWLEDGEMENT_KEY);
        return objects;
    }

    private void requireNoCommit(String expectedProblem) {
        long expectedPosition = cluster.started.getDecidedPosition();
        cluster.started.submitTransfers(5);
        cluster.runFor(15);

        assertThat(cluster.started.workload.isFinished()).isFalse();
        assertThat(sequencers).allMatch(sequencer -> sequencer.getStatus().position() == expectedPosition);
        assertThat(sequencers)
                .flatMap(sequencer -> sequencer.getStatus().problems())
                .anyMatch(problem -> problem.contains(expectedProblem));
    }
}
