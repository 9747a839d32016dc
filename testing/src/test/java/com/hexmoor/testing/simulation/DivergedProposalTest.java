package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.TailObjects;
import com.hexmoor.server.objects.tree.EntryKind;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.ProposedRoots;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore takes no record of the only surviving copy that a second computation does not confirm. */
class DivergedProposalTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final long UNFUNDED_AMOUNT = Long.MAX_VALUE / 2;
    private static final List<String> USD = List.of("USD");
    private static final List<String> BOTH = List.of("USD", "EUR");
    private static final int NO_FUNDS = Outcome.encodeLegFailure(Outcome.INSUFFICIENT_FUNDS, 0);

    private final DamageCluster cluster = new DamageCluster(1, RestoredBackupTest.SETTINGS);
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();

    @ParameterizedTest
    @ValueSource(ints = {0, 2200})
    void correctRecordsOfEveryKindAreRestored(int olderCount) {
        Transfer old = createTransfer(1, 1, USD);
        commitOperations(List.of(old));
        cluster.commitTransfers("USD", olderCount);
        Transfer conflict = createTransfer(1, 1, BOTH);
        long lastPosition = commitAfterManifest(
                createTransfer(2, UNFUNDED_AMOUNT, BOTH),
                createTransfer(3, UNFUNDED_AMOUNT, USD),
                old,
                conflict,
                conflict,
                createTransfer(4, 1, BOTH));

        assertThat(SimulatedRestores.findPosition(archive)).isEqualTo(lastPosition);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, false", "0, 1, true", "0, 2, false", "0, 2, true", "2200, 1, false", "2200, 2, true"})
    void wrongVerdictEndsTheRestore(int olderCount, int ledgerCount, boolean isFunded) {
        cluster.commitTransfers("USD", olderCount);
        long position = commitAfterManifest(
                createTransfer(1, 1, BOTH),
                createTransfer(2, isFunded ? 1 : UNFUNDED_AMOUNT, BOTH.subList(0, ledgerCount)));

        alterProposals(position, record -> record.outcome = isFunded ? NO_FUNDS : Outcome.COMMITTED);

        requireEndAt(position - 1);
    }

    /** Neither ledger's checks exclude these outcomes, since another ledger could be their cause. */
    @ParameterizedTest
    @ValueSource(ints = {Outcome.ID_CONFLICT, Outcome.EXPIRED, Outcome.REPEAT})
    void rejectionWithoutACauseEndsTheRestore(int outcome) {
        long position = commitAfterManifest(createTransfer(1, 1, BOTH), createTransfer(2, 1, BOTH));

        alterProposals(position, record -> record.outcome = outcome);

        requireEndAt(position - 1);
    }

    /** The id of the original is in no memory of a replica that starts from the snapshot. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void secondPaymentOfAnOldIdEndsTheRestore(int ledgerCount) {
        Transfer old = createTransfer(1, 1, BOTH.subList(0, ledgerCount));
        commitOperations(List.of(old));
        cluster.commitTransfers("USD", 2200);
        long position = commitAfterManifest(createTransfer(2, 1, BOTH), old);

        alterProposals(position, record -> record.outcome = Outcome.COMMITTED);

        requireEndAt(position - 1);
    }

    @Test
    void alteredOperationEndsTheRestore() {
        long position = commitAfterManifest(createTransfer(1, 1, BOTH), createTransfer(2, 1, USD));

        alterProposals(position, record -> {
            var operation = new Operation();
            var payload = new ByteWriter().writeVarint(record.decodeOperation(operation));
            operation.legAmounts[0] *= 2;
            operation.legAmounts[1] *= 2;
            OperationCodec.encode(operation, payload);
            record.bytes = payload.toByteArray();
            record.payloadOffset = 0;
            record.payloadLength = payload.getLength();
        });

        requireEndAt(position - 2);
    }

    private static Transfer createTransfer(long id, long amount, List<String> ledgers) {
        List<Leg> legs = ledgers.stream()
                .flatMap(code -> Stream.of(new Leg(code, PAYER, -amount), new Leg(code, PAYEE, amount)))
                .toList();
        return new Transfer(TransferId.of(1_000_000 + id), legs, List.of(), null, null);
    }

    private void commitOperations(List<LedgerOperation> operations) {
        for (LedgerOperation operation : operations) {
            cluster.started.workload.submitOperations(cluster.started.workload.getAdmin(), List.of(operation));
            cluster.started.requireFinished(10 * SECOND);
        }
        cluster.runFor(5);
    }

    /** Returns the last position, through which only the standby's proposals reach. */
    private long commitAfterManifest(LedgerOperation... operations) {
        long manifestPosition = cluster.started.getDecidedPosition();
        archive.setFailureProbability(1);
        commitOperations(List.of(operations));
        long lastPosition = cluster.started.getDecidedPosition();
        assertThat(lastPosition).isEqualTo(manifestPosition + operations.length);
        cluster.context.findMachines(node -> node.role() != Role.STANDBY).forEach(SimulatedMachine::crash);
        archive.setFailureProbability(0);
        cluster.runFor(30);
        assertThat(SimulatedRestores.readBackup(archive).manifest().getPosition())
                .isEqualTo(manifestPosition);
        return lastPosition;
    }

    /** Replaces each ledger's proposals with one that has valid hashes, and in which the record at position is altered. */
    private void alterProposals(long position, Consumer<HistoryRecord> alteration) {
        long branch = SimulatedRestores.readBackup(archive).manifest().getBranchId();
        for (int ledger = 0; ledger < BOTH.size(); ledger++) {
            LedgerTree parent = SimulatedRestores.loadTree(archive, ledger);
            List<LedgerTree> proposals =
                    ProposedRoots.findDescendants(archive, parent, Set.of(branch), (cause, _) -> fail(cause));
            LedgerTree proposal = proposals.getLast();
            TreeEntry tail = Objects.requireNonNull(proposal.findLast(EntryKind.TAIL));
            byte[] records = archive.readAll(tail.objects().getFirst().key());
            var altered = new ByteWriter();
            var record = new HistoryRecord();
            for (int offset = 0; offset < records.length; ) {
                offset = record.parse(records, offset);
                if (record.position != position) {
                    record.encode(altered);
                } else if (!record.isMark()) {
                    alteration.accept(record);
                    record.encodeWithIdResult(altered);
                }
            }
            TreeEntry alteredTail = TailObjects.storeTail(
                    archive, BOTH.get(ledger), tail.afterPosition(), tail.lastPosition(), altered.toByteArray());
            LedgerTree replacement = proposal.toBuilder().put(alteredTail).build(proposal.getEnd(), branch, parent);
            proposals.forEach(old -> archive.getObjects()
                    .keySet()
                    .removeIf(key -> key.startsWith(old.getRoot().key())));
            replacement.writeNodes(archive);
        }
    }

    private void requireEndAt(long expectedPosition) {
        assertThatThrownBy(() -> SimulatedRestores.findPosition(archive))
                .hasMessageContaining("--accept-data-loss to restore position " + expectedPosition);

        SimulationContext restored = SimulatedRestores.restoreCluster(cluster.context, archive, true);
        restored.getCluster().getMachines().forEach(machine -> machine.start(NodeFactory::createNode));
        assertThat(new FinalAudit(restored, new Workload(restored).getAdmin()).readLog())
                .hasSize((int) expectedPosition);
    }
}
