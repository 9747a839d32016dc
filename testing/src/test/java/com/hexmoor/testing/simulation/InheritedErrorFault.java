package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Gives one replica of an idle cluster an error that has valid checksums, stops its siblings, and restarts one of them with an empty
 * disk. The replica is then the only source of that copy and of its own shadow. If either inherits the error, two computations agree
 * on a wrong answer to the reads and the retry that follow.
 */
final class InheritedErrorFault {
    enum Kind {
        /** An amount moves between two accounts in memory, before the next checkpoint. */
        BALANCE,
        /** The history gets another outcome than the replica has computed. */
        OUTCOME,
        /** The id in a stored record changes. */
        RECORD,
        /** The keys in the id runs change. */
        ID_FILE
    }

    private static final long SEED_SALT = 0x1E44_17EDL << 24;
    private static final long TIMEOUT_NANOS = 60 * SECOND;
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();

    private final SimulationContext context;
    private final Supervisor supervisor;
    private final Workload workload;
    private final RandomChoices random;
    private final int ledger;
    private final String ledgerCode;
    private final SimulatedMachine source;
    private final List<SimulatedMachine> siblings;
    private final Transfer transfer;

    /** It has a random source of its own, which leaves the other draws of a run unchanged. */
    InheritedErrorFault(SimulationContext context, Supervisor supervisor, Workload workload, long seed) {
        this.context = context;
        this.supervisor = supervisor;
        this.workload = workload;
        random = new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
        ledger = random.drawInt(0, context.getLedgers().getCodes().size() - 1);
        ledgerCode = context.getLedgers().getCode(ledger);
        List<SimulatedMachine> copies = random.shuffleElements(
                context.findMachines(node -> node.ledgers().contains(ledger)));
        source = copies.getFirst();
        siblings = copies.subList(1, copies.size());
        transfer = Transfer.of(
                new TransferId(random.source().nextLong(), random.source().nextLong()), ledgerCode, PAYER, PAYEE, 1);
    }

    void runRandomFault() {
        runFault(random.pickElement(List.of(Kind.values())));
    }

    /** Ends with every node running, and the reads answered. The caller checks the clients' history. */
    void runFault(Kind kind) {
        supervisor.markDamaged(source);
        if (source.getConfig().role() == Role.LEDGER) {
            // A replica accepts results from its own zone.
            context.findMachines(node -> node.role() == Role.LEDGER
                            && node.zone() == source.getConfig().zone())
                    .forEach(supervisor::markDamaged);
        }
        if (injectError(kind)) {
            context.getStatistics().addCount("fault.INHERITED_" + kind, 1);
        }
        context.getScheduler()
                .trace(() -> "fault INHERITED_" + kind + " of ledger=" + ledger + " on "
                        + source.getConfig().id());
        waitForCheckpoint();

        SimulatedMachine copy = siblings.getFirst();
        supervisor.markDamaged(copy);
        copy.setDisk(new SimulatedDisk(random.source()));
        ArchivedConfigurationTest.editSettings(copy, Map.of("snapshot_min_lag_bytes", "1"));
        supervisor.scheduleStart(copy, 0);
        context.getScheduler().runFor(random.drawLogUniform(2000, 6000) * MILLISECOND);

        var answeredCount = new AtomicInteger();
        List<Request> reads = List.of(
                new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(ledger, PAYEE))),
                new Request.LookupTransfer(
                        Request.LATEST,
                        ledger,
                        transfer.id().high(),
                        transfer.id().low(),
                        ""));
        reads.forEach(read -> workload.getAdmin().sendRequestWithRetries(read, _ -> answeredCount.incrementAndGet()));
        workload.submitOperations(workload.getAdmin(), List.of(transfer));
        context.getScheduler().runFor(random.drawLogUniform(500, 3000) * MILLISECOND);

        siblings.forEach(sibling -> supervisor.scheduleStart(sibling, 0));
        context.requireProgress(
                "a ledger answers once its correct replica returns",
                TIMEOUT_NANOS,
                () -> workload.isFinished() && answeredCount.get() == reads.size(),
                workload::describeUnfinished);
    }

    /** Also stops the siblings. Returns whether it has changed anything. */
    private boolean injectError(Kind kind) {
        if (kind == Kind.BALANCE || kind == Kind.OUTCOME) {
            commitOtherTransfers();
            long position = commitOperations(List.of(transfer)).getLastResult().position();
            context.requireProgress(
                    "every replica executes an acknowledged transfer",
                    TIMEOUT_NANOS,
                    () -> ReplicaMemory.findReplica(source, ledger)
                            .filter(memory -> memory.replica().getDecidedPosition() >= position)
                            .isPresent(),
                    () -> "position=" + position);
            siblings.forEach(SimulatedMachine::crash);
            ReplicaMemory memory = ReplicaMemory.findReplica(source, ledger).orElseThrow();
            if (kind == Kind.BALANCE) {
                return memory.moveAmount(PAYER, PAYEE, 7);
            }
            memory.replica().getHistory().setOutcomeAt(position, Outcome.EXPIRED);
            return true;
        }
        commitOperations(List.of(transfer));
        commitOtherTransfers();
        waitForCheckpoint();
        siblings.forEach(SimulatedMachine::crash);
        source.crash();
        supervisor.scheduleStart(source, 0);
        return kind == Kind.RECORD
                ? AlteredFiles.alterRecordId(source.getDisk(), ledgerCode, transfer.id())
                : AlteredFiles.alterIdRuns(source.getDisk(), ledgerCode);
    }

    /** They make a snapshot faster than executing the history. */
    private void commitOtherTransfers() {
        for (int batch = 0; batch < 8; batch++) {
            commitOperations(Stream.<LedgerOperation>generate(() -> workload.getGenerator()
                            .createPairTransfer(List.of(ledgerCode), AccountUniverse.FUNDED_ACCOUNTS))
                    .limit(50)
                    .toList());
        }
    }

    private SimulatedClient.Call commitOperations(List<LedgerOperation> operations) {
        SimulatedClient.Call last =
                workload.submitOperations(workload.getAdmin(), operations).getLast();
        context.requireProgress(
                "a healthy cluster commits", TIMEOUT_NANOS, workload::isFinished, workload::describeUnfinished);
        return last;
    }

    private void waitForCheckpoint() {
        context.getScheduler()
                .runFor(2
                        * MILLISECOND
                        * context.getCluster().getConfig().settings().get(SettingKeys.CHECKPOINT_INTERVAL_MILLIS));
    }
}
