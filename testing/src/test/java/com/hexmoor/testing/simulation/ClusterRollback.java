package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Returns every disk to a copy that is older than the archive, and continues as an operator who abandons that archive. */
final class ClusterRollback {
    /** Longer than any client's timeout, so that no read of the abandoned log is pending. */
    private static final long DRAIN_NANOS = 6 * SECOND;

    /** The supervisor resumes a paused node within 500 ms, which is longer than a gateway waits before it asks a standby. */
    private static final long PAUSE_INTERVAL_NANOS = 50 * MILLISECOND;

    private final ClusterRun run;
    private final SimulationContext context;
    private final RandomChoices random;
    private final List<SimulatedMachine> machines;
    private final Map<SimulatedMachine, SimulatedDisk> diskCopies = new LinkedHashMap<>();
    private final Map<SimulatedMachine, SimulatedDisk> abandonedDisks = new LinkedHashMap<>();
    private int acknowledgedPositionAtCopy;

    ClusterRollback(ClusterRun run) {
        this.run = run;
        context = run.context;
        random = context.getRandom();
        machines = context.getCluster().getMachines();
    }

    void rollBackDisks() {
        List<LogEntry> abandonedLog = runAbandonedLog();
        diskCopies.forEach((machine, disk) -> {
            machine.losePower();
            if (machine.getConfig().role() == Role.STANDBY) {
                abandonedDisks.put(machine, machine.getDisk());
            }
            machine.setDisk(disk);
        });
        run.stores.abandonCurrent();
        run.replaceClients();
        run.submitRetries(abandonedLog);
        if (random.drawChance(0.5)) {
            requireNoAdmission();
        }
        if (random.drawChance(0.3)) {
            continueDuringOutage();
        }
        run.stores.setCurrentUrl(run.stores.createStore());
        restartAll("archive_url", run.stores.getCurrentUrl());
        run.runTrafficUnderFaults(run.drawTrafficNanos());

        List<LogEntry> log = run.auditCluster("operations finish after a rollback");
        PromiseViolation.requireEqual(
                abandonedLog.subList(0, acknowledgedPositionAtCopy),
                log.stream().limit(acknowledgedPositionAtCopy).toList(),
                "copies of the disks have what was acknowledged before",
                () -> "position=" + acknowledgedPositionAtCopy);
        run.requireBackup(log);
        if (!abandonedDisks.isEmpty()) {
            returnStaleCopies(abandonedLog, log.size());
        }
        if (random.drawChance(0.6)) {
            StoreChange.returnToAbandonedStore(run);
        }
    }

    /** Copies the disks at a random moment, and returns the published order once the archive has later operations. */
    private List<LogEntry> runAbandonedLog() {
        long trafficNanos = run.drawTrafficNanos();
        run.scheduleWithin(trafficNanos, this::copyDisks);
        run.runTrafficUnderFaults(trafficNanos);
        run.submitNewTransfer();
        run.requireFinished("a healed cluster finishes every operation");
        context.getScheduler().runFor(DRAIN_NANOS);
        List<LogEntry> log = run.auditCluster("a healed cluster finishes every operation");
        run.requireBackup(log);
        return log;
    }

    private void copyDisks() {
        acknowledgedPositionAtCopy = Math.toIntExact(context.getHistory().getObservedPosition());
        for (SimulatedMachine machine : machines) {
            SimulatedDisk disk = machine.getDisk().copy();
            disk.losePower();
            diskCopies.put(machine, disk);
        }
        run.getDiskDamage().pinDamagedZones();
    }

    /** The standbys run on their disks of the abandoned log while two zones' replicas pause. The operator then returns their current disks. */
    private void returnStaleCopies(List<LogEntry> abandonedLog, long logEndPosition) {
        run.recordFault("STALE_COPY");
        // A copy that is past the log's end would stop the admission.
        for (long position = logEndPosition; position <= abandonedLog.size(); position++) {
            run.submitNewTransfer();
        }
        run.requireFinished("operations finish after a rollback");
        long startNanos = context.getScheduler().getNowNanos();
        swapStandbyDisks();
        context.getScheduler().runFor(random.drawLogUniform(100, 3000) * MILLISECOND);
        int runningZone = random.drawInt(0, ClusterConfig.ZONE_COUNT - 1);
        List<SimulatedMachine> paused =
                context.findMachines(node -> node.role() == Role.LEDGER && node.zone() != runningZone);
        long trafficNanos = run.drawTrafficNanos();
        for (long delayNanos = 0; delayNanos < trafficNanos; delayNanos += PAUSE_INTERVAL_NANOS) {
            context.getScheduler()
                    .schedule(
                            delayNanos,
                            () -> paused.stream()
                                    .filter(SimulatedMachine::isActive)
                                    .forEach(SimulatedMachine::pause));
        }
        run.submitRetries(abandonedLog);
        run.getWorkload().scheduleTraffic((int) random.drawLogUniform(50, 400), trafficNanos);
        context.findHoldTraffic().ifPresent(holds -> holds.scheduleFurtherTraffic(trafficNanos));
        context.getScheduler().runFor(trafficNanos);
        abandonedDisks.keySet().forEach(machine -> run.supervisor.markStalePeriod(machine, startNanos));
        swapStandbyDisks();
        run.requireBackup(run.auditCluster("operations finish beside stale copies"));
    }

    private void swapStandbyDisks() {
        abandonedDisks.replaceAll((machine, disk) -> {
            machine.losePower();
            SimulatedDisk previous = machine.getDisk();
            machine.setDisk(disk);
            run.supervisor.scheduleStart(machine, random.drawLogUniform(1, 300) * MILLISECOND);
            return previous;
        });
    }

    private void requireNoAdmission() {
        context.getScheduler().runFor(random.drawLogUniform(1000, 5000) * MILLISECOND);
        for (SimulatedClient.Call call : run.getWorkload().getCalls()) {
            Result result = call.getLastResult();
            PromiseViolation.require(
                    result == null || !result.status().isFinal() || result.duplicate(),
                    "a cluster that is behind its archive admits nothing",
                    call::toString);
        }
    }

    /** The operator overrides the rollback check while the store is down. The log then forks, and the store returns. */
    private void continueDuringOutage() {
        run.recordFault("ROLLBACK_DURING_OUTAGE");
        SimulatedArchive store = run.stores.getCurrentStore();
        store.setFailureProbability(1);
        List<SimulatedMachine> sequencers = context.findMachines(node -> node.role() == Role.SEQUENCER
                && !context.getCluster().getConfig().layout().isRemoved(node.index()));
        // Trust in a damaged disk can lose operations that were acknowledged before the copy.
        if (sequencers.stream().noneMatch(run.supervisor::isDamaged)) {
            restartAll(
                    "trusted_sequencers",
                    sequencers.stream().map(machine -> machine.getConfig().id()).collect(Collectors.joining(",")));
        }
        long trafficNanos = run.drawTrafficNanos();
        run.getWorkload().scheduleTraffic((int) random.drawLogUniform(20, 800), trafficNanos);
        context.getScheduler().runFor(trafficNanos);
        store.setFailureProbability(0);
        context.getScheduler().runFor(3 * SECOND);
        restartAll("trusted_sequencers", "");
    }

    private void restartAll(String settingName, String value) {
        machines.forEach(machine -> run.restartWithSetting(machine, settingName, value));
    }
}
