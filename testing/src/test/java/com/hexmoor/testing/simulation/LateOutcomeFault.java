package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedDisk;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.List;
import java.util.function.Consumer;

/**
 * On an idle cluster, damages a replica whose last writes have added outcomes but no position, so that only those
 * outcomes tell its earlier files from the current ones. Random traffic almost never leaves a replica in that state.
 */
final class LateOutcomeFault {
    /** Covers a sync of the history, and is below the admin's timeout, after which a retry would add a position. */
    private static final long SYNC_DELAY_NANOS = 2500 * MILLISECOND;

    private final SimulationContext context;
    private final Workload workload;
    private final RandomChoices random;

    LateOutcomeFault(SimulationContext context, Workload workload, RandomChoices random) {
        this.context = context;
        this.workload = workload;
        this.random = random;
    }

    /** Stalls a transfer between machine's ledger and otherLedger, and later passes the disk of that time to damage. */
    void runFault(SimulatedMachine machine, int ledger, int otherLedger, Consumer<SimulatedDisk> damage) {
        SimulatedNetwork network = context.getCluster().getNetwork();
        for (SimulatedMachine host : context.findMachines(node -> node.ledgers().contains(otherLedger))) {
            context.getCluster()
                    .getMachines()
                    .forEach(source -> network.block(
                            source.getConfig().index(), host.getConfig().index()));
        }
        String code = context.getLedgers().getCode(ledger);
        workload.submitOperations(
                workload.getAdmin(),
                List.of(workload.getGenerator()
                        .createPairTransfer(
                                List.of(code, context.getLedgers().getCode(otherLedger)),
                                AccountUniverse.FUNDED_ACCOUNTS)));
        context.getScheduler().runFor(SYNC_DELAY_NANOS);
        SimulatedDisk earlier = machine.getDisk().copy();
        network.heal();
        context.getScheduler().runFor(random.drawInt(500, 5000) * MILLISECOND);
        damage.accept(earlier);
        context.requireProgress(
                "a damaged replica recovers",
                60 * SECOND,
                () -> workload.isFinished()
                        && machine.isActive()
                        && machine.getStatus().ready(),
                () -> machine.getConfig().id());
        long decidedPosition = machine.getStatus().replicas().stream()
                .filter(replica -> replica.ledger().equals(code))
                .mapToLong(NodeStatus.Replica::position)
                .sum();
        context.getScheduler().runFor(SYNC_DELAY_NANOS);
        requireStoredOutcomes(machine, "ledgers/" + code, decidedPosition);
    }

    /** Reads the history on a copy of the disk, because few queries would reach this replica and these records. */
    private void requireStoredOutcomes(SimulatedMachine machine, String root, long decidedPosition) {
        SimulatedMachine clone = new SimulatedCluster(0, context.getCluster().getConfig())
                .getMachine(machine.getConfig().index());
        clone.setDisk(machine.getDisk().copy());
        clone.start(_ -> new ScriptedNode((_, _) -> {}));
        int generation = clone.getDisk().list(root).stream()
                .filter(name -> name.startsWith("generation-"))
                .mapToInt(marker -> Integer.parseInt(marker.replace("generation-", "")))
                .max()
                .orElseThrow();
        byte[] records;
        try {
            var history = new History(clone.getRunningProcess(), root + "/history-" + generation, 0);
            records = history.readForReplay(history.getLocalPosition(), Integer.MAX_VALUE / 2);
        } catch (CorruptDataException latentDamage) {
            // Every reader detects this damage.
            return;
        }
        var record = new HistoryRecord();
        for (int offset = 0; offset < records.length; ) {
            offset = record.parse(records, offset);
            PromiseViolation.require(
                    record.isMark() || record.position > decidedPosition || record.outcome != Outcome.UNDECIDED,
                    "a ready replica's history has every outcome",
                    () -> machine.getConfig().id() + " lacks that of position=" + record.position + " in " + root);
        }
    }
}
