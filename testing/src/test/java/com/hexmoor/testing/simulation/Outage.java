package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.List;

/** Takes a fixed set of nodes down under load, and requires the promised progress before any of them returns. */
final class Outage {
    private static final long PROGRESS_TIMEOUT_NANOS = 15 * SECOND;
    /** Time for gateways to learn that a ledger has lost its majority; it exceeds the links' silence timeout. */
    private static final long DETECTION_NANOS = 4 * SECOND;
    /** Time for replicas to sync and report, and for the sequencers to drop segments. */
    private static final long TRUNCATION_NANOS = 3 * SECOND;

    /** Time for evictions, a pass over their batches, and a checkpoint. */
    private static final long MAX_CHECKPOINT_NANOS = 12 * SECOND;

    private static final String PROMISE = "transfers that avoid the failure keep committing";

    private final SimulationContext context;
    private final RandomChoices random;
    private final Scenario scenario;
    private final Workload workload;
    private final Supervisor supervisor;
    private final DiskDamage damage;
    private final int lostLedger;
    private final String lostCode;

    Outage(SimulationContext context, Supervisor supervisor, Workload workload) {
        damage = new DiskDamage(context, supervisor, _ -> {});
        this.context = context;
        this.supervisor = supervisor;
        scenario = context.getScenario();
        this.workload = workload;
        random = context.getRandom();
        lostLedger = random.drawInt(0, context.getLedgers().getCodes().size() - 1);
        lostCode = context.getLedgers().getCode(lostLedger);
    }

    /** Runs until the outage's checks have passed, with traffic scheduled for trafficNanos. The nodes stay down. */
    void runOutage(long trafficNanos) {
        List<SimulatedMachine> targets = pickTargets();
        long startNanos = random.source().nextLong(trafficNanos);
        long spreadNanos = random.drawLogUniform(1, 200 * MILLISECOND);
        for (SimulatedMachine target : targets) {
            context.getScheduler()
                    .schedule(startNanos + random.source().nextLong(spreadNanos), () -> stopMachine(target));
        }
        SimulatedMachine sequencer = random.pickElement(context.findMachines(node -> node.role() == Role.SEQUENCER));
        context.getScheduler()
                .schedule(
                        random.source().nextLong(trafficNanos),
                        () -> context.getClockCheck().injectClockJump(sequencer));
        context.getScheduler().runFor(Math.max(trafficNanos, startNanos + spreadNanos) + 1);
        if (scenario != Scenario.LEDGER_LOST) {
            requireFinished(workload.getCalls().stream()
                    .filter(call -> !losesMajority()
                            || !context.findParticipants(call.getOperation()).contains(lostLedger))
                    .toList());
        }
        probeOtherLedgers();
        if (losesMajority() && random.drawChance(0.3)) {
            requireRefusal();
        }
        if (scenario == Scenario.TWO_REPLICAS_LOST && random.drawChance(0.5)) {
            eraseSurvivors(targets);
        }
        if (scenario == Scenario.LEDGER_LOST && random.drawChance(0.5)) {
            restartSurvivors(targets);
        }
    }

    /** The other ledgers' copies restart from checkpoints with waiting operations, which may be evicted. */
    private void restartSurvivors(List<SimulatedMachine> targets) {
        long delayNanos = random.source().nextLong(MAX_CHECKPOINT_NANOS);
        workload.scheduleProbes(delayNanos + 1);
        context.getScheduler().runFor(delayNanos);
        for (SimulatedMachine host : context.findMachines(node -> node.role().hostsReplicas())) {
            if (!targets.contains(host) && random.drawChance(0.7)) {
                host.losePower();
                supervisor.scheduleStart(host, random.drawLogUniform(1, SECOND));
            }
        }
        probeOtherLedgers();
    }

    private boolean losesMajority() {
        return scenario != Scenario.ONE_REPLICA_PER_ZONE_LOST && scenario != Scenario.MINORITY_LOST;
    }

    private List<SimulatedMachine> pickTargets() {
        List<Integer> zones = random.shuffleElements(List.of(0, 1, 2));
        int sequencerZone = random.drawInt(0, 2);
        int relayZone = random.drawInt(0, 2);
        List<SimulatedMachine> relays =
                context.findMachines(node -> node.role() == Role.RELAY && node.zone() == relayZone);
        // No draw without leaves, so that such a seed keeps its later draws.
        SimulatedMachine lostRelay = relays.size() == 1 ? relays.getFirst() : random.pickElement(relays);
        int ledgerCount = context.getLedgers().getCodes().size();
        return context.findMachines(node -> {
            boolean hostsLostLedger = node.ledgers().contains(lostLedger);
            boolean isReplica = node.role() == Role.LEDGER;
            return switch (scenario) {
                case TWO_REPLICAS_LOST -> hostsLostLedger && isReplica && node.zone() != zones.getFirst();
                case THREE_REPLICAS_LOST -> hostsLostLedger && isReplica;
                case LEDGER_LOST -> hostsLostLedger;
                case ONE_REPLICA_PER_ZONE_LOST ->
                    isReplica && node.ledgers().contains((lostLedger + zones.get(node.zone())) % ledgerCount);
                case MINORITY_LOST ->
                    (isReplica && node.zone() == zones.get(node.ledgers().getFirst() % 3))
                            || (node.role() == Role.SEQUENCER && node.zone() == sequencerZone)
                            || node.index() == lostRelay.getConfig().index();
                case NO_FAULTS, DIVERGED_REPLICA, RANDOM_FAULTS -> false;
            };
        });
    }

    private void stopMachine(SimulatedMachine machine) {
        switch (random.drawInt(0, 3)) {
            case 0 -> machine.crash();
            case 1 -> machine.losePower();
            case 2 -> machine.pause();
            default ->
                context.getCluster().getNetwork().isolate(machine.getConfig().index());
        }
    }

    /**
     * Transfers on the other ledgers must commit even while transfers on the same accounts wait for the lost ledger,
     * provided that bounds settle their checks. With plain locks, only untouched accounts can proceed.
     */
    private void probeOtherLedgers() {
        List<String> ledgers = context.getLedgers().getCodes().stream()
                .filter(code -> !losesMajority() || !code.equals(lostCode))
                .toList();
        var probes = new ArrayList<LedgerOperation>();
        for (int count = 1; count <= ledgers.size(); count++) {
            probes.add(workload.getGenerator()
                    .createPairTransfer(
                            random.shuffleElements(ledgers).subList(0, count),
                            context.usesLocks() ? AccountUniverse.PROBE_ACCOUNTS : AccountUniverse.FUNDED_ACCOUNTS));
        }
        List<SimulatedClient.Call> calls = workload.submitOperations(workload.getAdmin(), probes);
        requireFinished(calls);
        calls.forEach(call -> PromiseViolation.require(call.getLastResult().isCommitted(), PROMISE, call::toString));
    }

    /** Leaves the log as the only copy of what the two lost replicas missed, after time for it to be truncated. */
    private void eraseSurvivors(List<SimulatedMachine> targets) {
        workload.scheduleProbes(TRUNCATION_NANOS);
        context.getScheduler().runFor(TRUNCATION_NANOS);
        for (SimulatedMachine host : context.findMachines(node -> node.ledgers().contains(lostLedger))) {
            if (!targets.contains(host)) {
                damage.replaceDisk(host, new SimulatedDisk(random.source()));
            }
        }
    }

    private void requireRefusal() {
        context.getScheduler().runFor(DETECTION_NANOS);
        Transfer transfer =
                workload.getGenerator().createPairTransfer(List.of(lostCode), AccountUniverse.PROBE_ACCOUNTS);
        SimulatedClient.Call call = workload.submitOperations(workload.getAdmin(), List.of(transfer))
                .getFirst();
        String promise = "a ledger without a majority refuses transfers";
        context.requireProgress(promise, PROGRESS_TIMEOUT_NANOS, () -> call.getLastResult() != null, call::toString);
        PromiseViolation.require(call.getLastResult().code() == ResultCode.LEDGER_UNAVAILABLE, promise, call::toString);
    }

    private void requireFinished(List<SimulatedClient.Call> calls) {
        for (SimulatedClient.Call call : calls) {
            context.requireProgress(PROMISE, PROGRESS_TIMEOUT_NANOS, call::isFinished, call::toString);
        }
    }
}
