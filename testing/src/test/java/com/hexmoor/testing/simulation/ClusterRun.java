package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** One cluster with an archive, and its current clients, as the subject of {@link RecoveryProcedures}. */
final class ClusterRun {
    static final long PROGRESS_TIMEOUT_NANOS = 60 * SECOND;
    private static final int RETRY_BATCH_SIZE = 50;

    final SimulationContext context;
    final Supervisor supervisor;
    final IdGenerator ids;
    final SimulatedStores stores;
    private final RandomChoices random;
    private Workload workload;
    private FaultInjector faults;
    private ArchiveFaults archiveFaults;

    ClusterRun(
            SimulationContext context,
            Supervisor supervisor,
            Workload workload,
            FaultInjector faults,
            IdGenerator ids) {
        this.context = context;
        this.supervisor = supervisor;
        this.workload = workload;
        this.faults = faults;
        this.ids = ids;
        random = context.getRandom();
        stores = new SimulatedStores(context.getCluster());
        archiveFaults = new ArchiveFaults(context, stores.getCurrentStore(), random);
    }

    /** Starts the nodes of context, and restarts each that stops. */
    static ClusterRun startCluster(SimulationContext context, IdGenerator ids) {
        var supervisor = new Supervisor(context);
        var workload = new Workload(context, ids::createId);
        supervisor.restoreAll();
        workload.startSetup();
        context.findHoldTraffic().ifPresent(holds -> holds.continueOnPrefix(context, workload));
        return new ClusterRun(context, supervisor, workload, new FaultInjector(context, supervisor, workload), ids);
    }

    Workload getWorkload() {
        return workload;
    }

    DiskDamage getDiskDamage() {
        return faults.getDamage();
    }

    /** Replaces the clients with ones that have seen no result. */
    void replaceClients() {
        context.discardObservations();
        workload = new Workload(context, ids::createId);
        workload.startSetup();
        context.findHoldTraffic().ifPresent(holds -> holds.continueOnPrefix(context, workload));
    }

    void recordFault(String name) {
        context.getStatistics().addCount("fault." + name, 1);
        context.getScheduler().trace(() -> "fault " + name);
    }

    long drawTrafficNanos() {
        return random.drawLogUniform(500, 4000) * MILLISECOND;
    }

    /** Runs action at a random time within durationNanos. */
    void scheduleWithin(long durationNanos, Runnable action) {
        context.getScheduler().schedule(random.source().nextLong(durationNanos), action);
    }

    /** Runs traffic and faults for durationNanos, and heals the faults. Operations may still be pending. */
    void runTrafficUnderFaults(long durationNanos) {
        faults = faults.createSuccessor(workload);
        archiveFaults = new ArchiveFaults(context, stores.getCurrentStore(), random);
        workload.scheduleTraffic((int) random.drawLogUniform(20, 400), durationNanos);
        context.findHoldTraffic().ifPresent(holds -> holds.scheduleFurtherTraffic(durationNanos));
        faults.scheduleFaults(durationNanos);
        faults.scheduleDivergence(durationNanos, random.source().nextLong());
        if (!stores.isCurrentAbandoned()) {
            archiveFaults.scheduleFaults(durationNanos);
        }
        context.getScheduler().runFor(durationNanos);
        faults.healFaults();
        archiveFaults.healFaults();
        context.getCluster().getNetwork().heal();
    }

    SimulatedClient.Call submitNewTransfer() {
        Transfer transfer = Transfer.of(
                new TransferId(random.source().nextLong(), random.source().nextLong()),
                context.getLedgers().getCode(0),
                AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                1);
        return workload.submitOperations(workload.getAdmin(), List.of(transfer)).getFirst();
    }

    /** See {@link ArchiveFaults#copyUndamagedObjects}. */
    Map<String, byte[]> copyUndamagedObjects() {
        return archiveFaults.copyUndamagedObjects();
    }

    /** Submits a sample of the operations of log again. The audit's serial execution fails if one executes twice. */
    void submitRetries(List<LogEntry> log) {
        random.shuffleElements(log).stream()
                .filter(entry -> !(entry.operation() instanceof LedgerCreation))
                .filter(entry -> !(entry.submittedOperation() instanceof HoldResolution))
                // A restore to an earlier point lacks the ledgers that were added later.
                .filter(entry -> context.getLedgers()
                        .getCodes()
                        .containsAll(OperationMapper.listLedgerCodes(entry.submittedOperation())))
                .limit(random.drawLogUniform(20, 500))
                .map(LogEntry::submittedOperation)
                .gather(Gatherers.windowFixed(RETRY_BATCH_SIZE))
                .forEach(batch -> workload.submitOperations(workload.getAdmin(), batch));
    }

    /** Changes the cluster.toml of machine, and restarts its node. */
    void restartWithSetting(SimulatedMachine machine, String name, String value) {
        ArchivedConfigurationTest.editSettings(machine, Map.of(name, value));
        machine.crash();
        supervisor.scheduleStart(machine, random.drawLogUniform(1, 300) * MILLISECOND);
    }

    void requireFinished(String promise) {
        context.requireProgress(promise, PROGRESS_TIMEOUT_NANOS, workload::isFinished, workload::describeUnfinished);
    }

    /** Waits for every operation, checks the clients' history, and returns the published order. */
    List<LogEntry> auditCluster(String progressPromise) {
        try {
            requireFinished(progressPromise);
            resumeRestoreIfAsked();
            context.findHoldTraffic().ifPresent(HoldTraffic::requireFinished);
            List<LogEntry> log = new FinalAudit(context, workload.getAdmin()).auditCluster();
            context.findHoldTraffic().ifPresent(holds -> holds.checkLog(log));
            return log;
        } finally {
            stores.requireAbandonedUnchanged();
            supervisor.checkRebuilds();
        }
    }

    /** Repeats restore --resume while the current store lacks an object that only the replicas can supply. */
    void resumeRestore(SimulatedArchive source) {
        long deadlineNanos = context.getScheduler().getNowNanos() + PROGRESS_TIMEOUT_NANOS;
        while (true) {
            List<String> lostKeys = SimulatedRestores.copyHistory(source, stores.getCurrentStore());
            if (lostKeys.isEmpty()) {
                return;
            }
            PromiseViolation.require(
                    context.getScheduler().getNowNanos() < deadlineNanos
                            && lostKeys.stream().noneMatch(source.getObjects()::containsKey),
                    "a manifest's objects are in its store",
                    lostKeys::toString);
            context.getScheduler().runFor(SECOND);
        }
    }

    /** A rollback or a store change can lose the record that a restore has ended. The operator then resumes it, without the old store. */
    private void resumeRestoreIfAsked() {
        boolean isAsked = context.getCluster().getMachines().stream()
                .filter(SimulatedMachine::isActive)
                .flatMap(machine -> machine.getStatus().warnings().stream())
                .anyMatch(warning -> warning.contains("restore --resume"));
        if (isAsked) {
            recordFault("RESUME_WITHOUT_OLD_STORE");
            // The nodes publish their manifest and their trees to a new store meanwhile.
            context.getScheduler().runFor(10 * SECOND);
            resumeRestore(new SimulatedArchive(random.source()));
        }
    }

    /** Waits until the current store alone holds log. */
    void requireBackup(List<LogEntry> log) {
        new ArchiveCheck(context, supervisor, stores.getCurrentStore()).requireHistories(log);
    }
}
