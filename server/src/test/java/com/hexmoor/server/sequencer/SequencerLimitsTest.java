package com.hexmoor.server.sequencer;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.Scope;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Placement;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.SubscribeBatches;
import com.hexmoor.server.sequencer.state.SessionTable;
import com.hexmoor.server.sequencer.state.TestGateway;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SequencerLimitsTest {
    @Test
    void deadGatewaysDoNotGrowTheStartState() {
        var sessions = new SessionTable();
        for (long session = 1; session <= 1000; session++) {
            for (long number = 1; number <= 512; number++) {
                sessions.addPlacement(session, new Placement(number, 1L << 40, 1L << 40), 1);
            }
        }
        var out = new ByteWriter();
        sessions.encode(out);

        assertThat(out.getLength()).isLessThan(1 << 20);
        assertThat(sessions.findPlacement(1000, 1)).isNotNull();
    }

    @Test
    void stateLargerThanOneMessageReachesGatewaysAndEmptySequencer() {
        var group = new SequencerGroup(1, Map.of());
        group.cluster.getNetwork().setMaxMessageBytes(8 << 10);
        var scope = new Scope(Collections.nCopies(FrameLimits.MAX_SCOPE_RANGES, new ScopeRange(0, 1L << 62, 1L << 62)));
        for (String hash : List.of("01", "02", "03")) {
            var creation = new TokenCommand.Create(hash, "member", TokenRole.READ, scope);
            group.runOnGateway(
                    0,
                    gateway -> gateway.client.changeTokens(
                            TestGateway.ADMIN_TOKEN_ID,
                            creation,
                            refusal -> assertThat(refusal).isNull()));
        }
        group.commitChunks(SequencerGroup.USD, 100);
        int leader = group.findLeader();
        group.getMachine(leader).crash();
        group.getMachine(leader).setDisk(new SimulatedDisk(group.scheduler.getRandom()));
        group.start(leader);
        group.waitUntilReady();

        group.checkAcknowledgements();
        group.checkSlices(leader, SequencerGroup.USD, LogCursor.START);
        assertThat(group.gateways
                        .getLast()
                        .client
                        .getTokenTable()
                        .findValidToken("03")
                        .scope())
                .isEqualTo(scope);
    }

    @Test
    void rotationsOfAdminTokensKeepOnlyTheConfiguredOne() {
        var group = new SequencerGroup(1, Map.of());

        rotateAdminTokens(group, TokenTable.RETAINED_REVOCATION_COUNT + 100);
        group.getMachine(group.findLeader()).crash();
        group.scheduler.runFor(2 * SECOND);

        TokenTable table = group.gateways.getFirst().client.getTokenTable();
        assertThat(table.getTokens()).hasSize(TokenTable.RETAINED_REVOCATION_COUNT + 2);
        assertThat(table.findByHash(SequencerGroup.ADMIN_HASH).revoked()).isTrue();
    }

    @Test
    void earlierAdminTokenHashDoesNotRecreateItsEvictedToken() {
        var group = new SequencerGroup(1, Map.of());
        String earlierHash = "e1".repeat(32);
        evictConfiguredToken(group, earlierHash);

        restartWithAdminHash(group, earlierHash);

        assertThat(group.gateways.getFirst().client.getTokenTable().findValidToken(earlierHash))
                .isNull();
    }

    /** As after an upgrade, the table has more revoked admin tokens than it retains, and no list names the configured ones. */
    @Test
    void adminTokenHashFromBeforeTheListDoesNotRecreateItsEvictedToken() {
        var group = new SequencerGroup(1, Map.of("archive_url", "file:/archive"));
        TokenTable table = TokenTable.EMPTY;
        for (int id = 1; id <= TokenTable.RETAINED_REVOCATION_COUNT + 10; id++) {
            table = new TokenCommand.Create("%064x".formatted(id), "admin", TokenRole.ADMIN, Scope.UNRESTRICTED)
                    .applyTo(table);
            table = new TokenCommand.Revoke(id).applyTo(table);
        }
        String earlierHash = "%064x".formatted(2);
        restoreSequencers(group, table, List.of());
        restartWithAdminHash(group, SequencerGroup.ADMIN_HASH);
        SequencerClient client = group.gateways.getFirst().client;
        assertThat(client.getTokenTable().getRevocationCount()).isEqualTo(table.getRevocationCount());
        assertThat(client.getTokenTable().findByHash(earlierHash)).isNull();

        restartWithAdminHash(group, earlierHash);

        assertThat(client.getTokenTable().findValidToken(earlierHash)).isNull();
    }

    @Test
    void adminTokenHashFromBeforeARestoreDoesNotRecreateItsEvictedToken() {
        var group = new SequencerGroup(1, Map.of("archive_url", "file:/archive"));
        String earlierHash = "e1".repeat(32);
        evictConfiguredToken(group, earlierHash);
        group.scheduler.runFor(30 * SECOND);
        Manifest archived = ManifestStore.findHead(group.cluster.getArchive()).manifest();

        restoreSequencers(group, Manifests.decodeTokens(archived), archived.getAdminTokenHashesList());
        restartWithAdminHash(group, earlierHash);

        assertThat(group.gateways.getFirst().client.getTokenTable().findValidToken(earlierHash))
                .isNull();
    }

    @Test
    void gatewayGetsOnlyTheChangesOfTheTableAlsoFromANewLeader() {
        var group = new SequencerGroup(1, Map.of());
        rotateAdminTokens(group, 2);
        SequencerClient client = group.gateways.getFirst().client;
        Token valid = client.getTokenTable().findValidToken("hash2");

        group.getMachine(group.findLeader()).crash();
        var creation = new TokenCommand.Create("later", "reader", TokenRole.READ, Scope.UNRESTRICTED);
        group.runOnGateway(0, _ -> client.changeTokens(valid.id(), creation, _ -> {}));
        group.waitUntil("the token exists", () -> client.getTokenTable().findByHash("later") != null);

        // A decoded table would have its own copy.
        assertThat(client.getTokenTable().findValidToken("hash2")).isSameAs(valid);
    }

    @Test
    void reportsOnlyRevokedTokensAsRevoked() {
        var group = new SequencerGroup(1, Map.of());

        rotateAdminTokens(group, 2);

        Node leader = group.getMachine(group.findLeader()).getRunningProcess().getNode();
        assertThat(List.of("hash1", "hash2", "unknown"))
                .filteredOn(leader::isTokenRevoked)
                .containsExactly("hash1");
    }

    @Test
    void commandsWithoutBatchesDoNotGrowTheLog() {
        var group = SequencerGroup.createWithoutLoggedLayout(Map.of());
        group.checkAcknowledgements();
        LogCursor end = group.publishedLog.getEnd();
        group.reportDurable(SequencerGroup.USD, end.position(), 3);
        group.reportDurable(SequencerGroup.EUR, end.position(), 3);

        for (int count = 0; count < 300; count++) {
            long cutoffMillis = SimulatedProcess.getTrueEpochMillis(group.scheduler) - 100;
            group.runOnGateway(
                    0,
                    gateway -> gateway.client.advanceTimePast(
                            cutoffMillis, refusal -> assertThat(refusal).isNull()));
            group.scheduler.runFor(2 * SECOND);
        }

        assertThat(group.listSegments(0).stream()
                        .mapToInt(group.getMachine(0).getDisk()::getSize)
                        .sum())
                .isLessThan(8000);
        assertThat(fetchNewestBatch(group).end()).isEqualTo(end);
        group.commitChunks(SequencerGroup.USD, 1);
        group.checkAcknowledgements();
        group.checkSlices(0, SequencerGroup.USD, end);
    }

    @Test
    void admitsNothingWhileNeededSegmentsExceedTheIndexLimit() {
        var group = new SequencerGroup(1, Map.of("log_index_bytes", "4000"));
        TestGateway gateway = group.gateways.getFirst();
        for (int count = 0; count < 400; count++) {
            group.runOnGateway(0, _ -> gateway.appendTransfers(SequencerGroup.USD, 1));
            group.scheduler.runFor(SECOND / 100);
        }
        assertThat(gateway.client.isAcceptingChunks()).isFalse();
        assertThat(group.getStatus(0).problems()).anyMatch(problem -> problem.contains("log_index_bytes=4000"));

        group.reportDurable(SequencerGroup.USD, group.publishedLog.getEnd().position(), 2);

        group.checkAcknowledgements();
        assertThat(group.getStatus(0).problems()).singleElement().asString().contains("slowest replica of USD");
    }

    @Test
    void backlogOfSmallChunksCountsWithItsObjects() {
        var group = new SequencerGroup(1, Map.of());
        TestGateway gateway = group.gateways.getFirst();

        IntStream.range(0, 2000).forEach(_ -> gateway.appendTransfers(SequencerGroup.USD, 1));
        assertThat(gateway.client.getUnplacedBytes()).isGreaterThan(1 << 20);

        group.waitUntilPlaced();
        assertThat(gateway.client.getUnplacedBytes()).isZero();
    }

    /** Each new token revokes its predecessor. */
    private static void rotateAdminTokens(SequencerGroup group, int rotationCount) {
        group.runOnGateway(0, gateway -> {
            for (long id = 1; id <= rotationCount; id++) {
                var creation = new TokenCommand.Create("hash" + id, "admin", TokenRole.ADMIN, Scope.UNRESTRICTED);
                gateway.client.changeTokens(
                        id, creation, refusal -> assertThat(refusal).isNull());
            }
            for (long id = 1; id <= rotationCount; id++) {
                gateway.client.changeTokens(
                        id + 1,
                        new TokenCommand.Revoke(id),
                        refusal -> assertThat(refusal).isNull());
            }
        });
        group.waitUntil("every revocation has committed", () -> {
            TokenTable table = group.gateways.getFirst().client.getTokenTable();
            return table != null && table.getRevocationCount() == rotationCount;
        });
    }

    /** Makes earlierHash the admin_token_hash for one term, then revokes its token and as many others as evict it. */
    private static void evictConfiguredToken(SequencerGroup group, String earlierHash) {
        group.reportDurable(SequencerGroup.USD, 2, 3);
        group.scheduler.runFor(SECOND);
        restartWithAdminHash(group, earlierHash);
        restartWithAdminHash(group, SequencerGroup.ADMIN_HASH);
        SequencerClient client = group.gateways.getFirst().client;
        assertThat(client.getTokenTable().findValidToken(earlierHash).id()).isEqualTo(2);
        for (long id = 2; client.getTokenTable().findByHash(earlierHash) != null; id++) {
            var revocation = new TokenCommand.Revoke(id);
            var creation = new TokenCommand.Create("hash" + id, "reader", TokenRole.READ, Scope.UNRESTRICTED);
            group.runOnGateway(0, _ -> {
                client.changeTokens(1, revocation, _ -> {});
                client.changeTokens(1, creation, _ -> {});
            });
            group.waitUntil("the token exists", () -> client.getTokenTable().findByHash(creation.hash()) != null);
        }
    }

    /** Starts all nodes but the relays on empty disks, from an archive that has only what restore writes for them. */
    private static void restoreSequencers(SequencerGroup group, TokenTable tokens, List<String> adminTokenHashes) {
        for (SimulatedMachine machine : group.cluster.getMachines()) {
            ClusterConfig config = machine.getFileConfig();
            machine.crash();
            machine.setDisk(new SimulatedDisk(group.scheduler.getRandom()));
            machine.setFileConfig(
                    config.withSettings(config.settings().withOverrides(Map.of("restored_position", "2"))));
        }
        group.cluster.getArchive().getObjects().clear();
        ManifestStore.publish(
                group.cluster.getArchive(),
                Manifests.createBuilder(group.cluster.getConfig(), tokens, adminTokenHashes)
                        .setNumber(Manifests.FIRST_NUMBER)
                        .setPosition(2)
                        .build());
        group.startNodes(group.cluster.getMachines().stream()
                .filter(machine -> machine.getConfig().role() != Role.RELAY)
                .toList());
        group.scheduler.runFor(5 * SECOND);
        group.reportDurable(SequencerGroup.USD, 2, 3);
        group.waitUntilReady();
    }

    private static void restartWithAdminHash(SequencerGroup group, String hash) {
        IntStream.range(0, 3).mapToObj(group::getMachine).forEach(machine -> {
            ClusterConfig config = machine.getFileConfig();
            machine.crash();
            machine.setFileConfig(new ClusterConfig(config.clusterId(), config.layout(), hash, config.settings()));
        });
        IntStream.range(0, 3).forEach(group::start);
        group.waitUntilReady();
        group.scheduler.runFor(SECOND);
    }

    /** Replaces the first relay with one that has no position yet. */
    private static Batch fetchNewestBatch(SequencerGroup group) {
        var replies = new ArrayList<ByteReader>();
        SimulatedMachine relay = group.cluster.getMachine(3);
        relay.crash();
        relay.start(runtime -> {
            runtime.connect(0)
                    .send(SchemaMessages.encodeMessage(
                            SubscribeBatches.newBuilder().setAfterPosition(-1).build()));
            return new ScriptedNode((_, reply) -> replies.add(reply));
        });
        group.waitUntil("the sequencer replies", () -> !replies.isEmpty());
        ByteReader reply = replies.getFirst();
        assertThat(MessageType.read(reply)).isEqualTo(MessageType.BATCHES);
        reply.readVarint();
        return Batch.decode(reply);
    }
}
