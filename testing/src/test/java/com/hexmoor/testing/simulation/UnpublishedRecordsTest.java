package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.backup.Backup;
import com.hexmoor.server.backup.Restore;
import com.hexmoor.server.backup.RestoreLimit;
import com.hexmoor.server.backup.RestorePoint;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.tokens.TokenSecrets;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore takes the records that the replicas have archived after the last manifest, as far as they continue its log. */
class UnpublishedRecordsTest {
    private final DamageCluster cluster = new DamageCluster(1, RestoredBackupTest.SETTINGS);
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();

    @Test
    void restoreReachesThePositionThatOnlyTheStandbyHasArchived() {
        cluster.commitTransfers("USD", 1200);
        archive.setFailureProbability(1);
        cluster.started.submitTransfers(50);
        cluster.commitTransfers("USD", 400);
        List<LogEntry> expected = new FinalAudit(cluster.context, cluster.started.workload.getAdmin()).readLog();
        archiveWithOnlyTheStandby();
        assertThat(SimulatedRestores.readBackup(archive).manifest().getPosition())
                .isLessThan(expected.size());

        SimulationContext restored = SimulatedRestores.restoreCluster(cluster.context, archive);
        restored.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));

        assertThat(new FinalAudit(restored, new Workload(restored).getAdmin()).readLog())
                .isEqualTo(expected);
    }

    /** The restored cluster would give that principal's number, and so its ids, to the next new principal. */
    @Test
    void restoreEndsBeforeAnOperationOfAPrincipalThatTheManifestLacks() {
        long expectedPosition = commitDuringOutage();
        Workload workload = cluster.started.workload;
        workload.getAdmin()
                .sendRequestWithRetries(
                        new Request.CreateToken("later", TokenRole.ADMIN, List.of()),
                        reply -> workload.submitOperations(
                                new SimulatedClient(
                                        cluster.context, "later", ((Reply.CreatedToken) reply).secret(), 3000),
                                RestoredBackupTest.createTransfers(1, () -> TransferId.of(1))));

        requireRestoreAt(expectedPosition, "a principal");
    }

    @Test
    void restoreEndsBeforeTheCreationOfALedgerThatTheManifestLacks() {
        long expectedPosition = commitDuringOutage();
        new Reconfiguration(cluster.context, cluster.started.workload, 1)
                .changeLayout(layout -> LayoutChanges.addLedger(layout, "CHF", List.of()), () -> {});

        requireRestoreAt(expectedPosition, "a ledger");
    }

    @Test
    void proposalsOfAnotherBranchAreIgnored() {
        cluster.commitTransfers("USD", 10);
        long expectedPosition = cluster.started.getDecidedPosition();
        long branch = SimulatedRestores.readBackup(archive).manifest().getBranchId();
        List<LedgerTree> published =
                List.of(SimulatedRestores.loadTree(archive, 0), SimulatedRestores.loadTree(archive, 1));
        SimulatedArchive store = commitExchangesWithoutRoots();
        for (int ledger = 0; ledger < 2; ledger++) {
            writeProposal(store, SimulatedRestores.loadTree(archive, ledger), branch + 1, published.get(ledger));
        }
        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(expectedPosition);

        for (int ledger = 0; ledger < 2; ledger++) {
            writeProposal(store, SimulatedRestores.loadTree(archive, ledger), branch, published.get(ledger));
        }
        assertThat(SimulatedRestores.findPosition(store)).isEqualTo(expectedPosition + 10);
    }

    @Test
    void proposalThatOmitsALegNeedsConsent() {
        cluster.commitTransfers("USD", 10);
        long expectedPosition = cluster.started.getDecidedPosition();
        long branch = SimulatedRestores.readBackup(archive).manifest().getBranchId();
        LedgerTree publishedUsd = SimulatedRestores.loadTree(archive, 0);
        LedgerTree publishedEur = SimulatedRestores.loadTree(archive, 1);
        SimulatedArchive store = commitExchangesWithoutRoots();
        writeProposal(store, SimulatedRestores.loadTree(archive, 0), branch, publishedUsd);
        TreeEntry emptyTail = TailObjects.storeTail(
                store, "EUR", publishedEur.getEnd().position(), expectedPosition + 10, new byte[0]);
        writeProposal(
                store,
                publishedEur.toBuilder().put(emptyTail).build(publishedEur.getEnd(), branch, publishedEur),
                branch,
                publishedEur);

        assertThatThrownBy(() -> SimulatedRestores.findPosition(store))
                .hasMessageContainingAll("differ", "--accept-data-loss to restore position " + expectedPosition);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tokenThatWasRevokedAfterTheManifestIsNotValid(boolean isRevoked) {
        SimulatedClient admin = cluster.started.workload.getAdmin();
        var created = new ArrayList<Reply.CreatedToken>();
        admin.sendRequestWithRetries(
                new Request.CreateToken("member", TokenRole.TRANSFER, List.of()),
                reply -> created.add((Reply.CreatedToken) reply));
        commitDuringOutage();
        if (isRevoked) {
            admin.sendRequestWithRetries(
                    new Request.RevokeToken(created.getFirst().token().id()), _ -> {});
        }
        cluster.runFor(1);
        cluster.commitTransfers("USD", 10);
        long expectedPosition = cluster.started.getDecidedPosition();
        archiveWithOnlyTheStandby();

        Backup backup = SimulatedRestores.readBackup(archive);
        Manifest restored = SimulatedRestores.readBackup(SimulatedRestores.restoreCluster(cluster.context, archive)
                        .getCluster()
                        .getArchive())
                .manifest();
        String hash = TokenSecrets.hashSecret(created.getFirst().secret());
        assertThat(Manifests.decodeTokens(backup.manifest()).findValidToken(hash))
                .isNotNull();
        assertThat(restored.getPosition()).isEqualTo(expectedPosition);
        assertThat(Manifests.decodeTokens(restored).findValidToken(hash) == null)
                .isEqualTo(isRevoked);
        assertThat(Manifests.decodeTokens(restored).findPrincipalNumber("member"))
                .isEqualTo(2);
        RestorePoint kept = Restore.copyStartObjects(
                backup,
                new SimulatedArchive(new SplittableRandom(1)),
                SimulatedRestores.createOptions(false, true, 4096));
        assertThat(kept.tokens().findValidToken(hash)).isNotNull();

        var limit = new RestoreLimit(backup.manifest().getPosition(), Long.MAX_VALUE);
        RestorePoint earlier = Restore.copyStartObjects(
                backup,
                new SimulatedArchive(new SplittableRandom(1)),
                SimulatedRestores.createOptions(false, false, limit, 4096));
        assertThat(earlier.position()).isEqualTo(limit.position());
        assertThat(earlier.tokens().findValidToken(hash) == null).isEqualTo(isRevoked);
    }

    /** Returns a store that has the objects of ten more FX transfers, but none of their roots and manifests. */
    private SimulatedArchive commitExchangesWithoutRoots() {
        var store = new SimulatedArchive(new SplittableRandom(1));
        store.getObjects().putAll(archive.getObjects());
        cluster.started.submitTransfers(10);
        cluster.runFor(5);
        archive.getObjects().forEach((key, bytes) -> {
            if (key.startsWith("ledgers/") && !key.contains("/roots/")) {
                store.getObjects().put(key, bytes);
            }
        });
        return store;
    }

    private void writeProposal(Archive store, LedgerTree entries, long branch, LedgerTree parent) {
        LogCursor end = SimulatedRestores.loadTree(archive, 0)
                .getEnd()
                .withInputHash(entries.getEnd().inputHash());
        entries.toBuilder().build(end, branch, parent).writeNodes(store);
    }

    private long commitDuringOutage() {
        cluster.commitTransfers("USD", 10);
        archive.setFailureProbability(1);
        cluster.commitTransfers("USD", 10);
        return cluster.started.getDecidedPosition();
    }

    private void requireRestoreAt(long expectedPosition, String expectedCause) {
        cluster.runFor(5);
        cluster.commitTransfers("USD", 10);
        archiveWithOnlyTheStandby();

        RestorePoint point = SimulatedRestores.findPoint(SimulatedRestores.readBackup(archive));
        assertThat(point.position()).isEqualTo(expectedPosition);
        assertThat(point.notes()).anyMatch(note -> note.contains("the next operation is of " + expectedCause));
    }

    private void archiveWithOnlyTheStandby() {
        cluster.context.findMachines(node -> node.role() != Role.STANDBY).forEach(SimulatedMachine::crash);
        archive.setFailureProbability(0);
        cluster.runFor(30);
    }
}
