package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** An operator who adds ledgers and nodes, moves replicas and removes nodes, and uses each new ledger. */
final class Reconfiguration {
    private static final long SEED_SALT = 29L << 40;
    private static final int TIMEOUT_MILLIS = 3000;
    private static final List<Role> ADDED_ROLES =
            List.of(Role.LEDGER, Role.LEDGER, Role.STANDBY, Role.GATEWAY, Role.RELAY);

    private final SimulationContext context;
    private final Workload workload;
    private final RandomChoices random;
    private final SimulatedClient operator;
    private int pendingCount;

    Reconfiguration(SimulationContext context, Workload workload, long seed) {
        this.context = context;
        this.workload = workload;
        random = new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
        operator = createClient();
    }

    /** In a third of the runs, schedules random changes within durationNanos. They may overlap. */
    void scheduleChanges(long durationNanos) {
        for (long remaining = random.drawChance(1 / 3.0) ? random.drawLogUniform(1, 20) : 0;
                remaining > 0;
                remaining--) {
            String name = "NEW" + remaining;
            context.getScheduler().schedule(random.source().nextLong(durationNanos), () -> startRandomChange(name));
        }
    }

    /** Makes change as the commands do, and then runs onDone, unless it is refused. */
    void changeLayout(UnaryOperator<Layout> change, Runnable onDone) {
        pendingCount++;
        sendProposal(new byte[0], change, onDone);
    }

    void requireFinished() {
        context.requireProgress(
                "a healed cluster finishes its changes",
                60 * SECOND,
                () -> pendingCount == 0 && getLayout().moves().isEmpty(),
                () -> "pendingCount=" + pendingCount + " moves=" + getLayout().moves());
        context.getStatistics().addCount("layout.changes", getLayout().version());
    }

    /** Opens accounts in the new ledger with code, and submits transfers between it and the first ledger. */
    List<SimulatedClient.Call> useLedger(String code) {
        var operations = new ArrayList<LedgerOperation>();
        AccountUniverse.FUNDED_ACCOUNTS.forEach(
                account -> operations.add(new AccountOpening(code, account, 1L << 50, 0)));
        for (int remaining = random.drawInt(1, 20); remaining > 0; remaining--) {
            operations.add(workload.getGenerator()
                    .createPairTransfer(
                            List.of(context.getLedgers().getCode(0), code), AccountUniverse.FUNDED_ACCOUNTS));
        }
        return workload.submitOperations(createClient(), operations);
    }

    /** A gateway that is cut off from the cluster answers unknown_ledger, and a client cannot learn the code from it. */
    private void useLedgerWhenKnown(String code) {
        boolean isKnown = context.findMachines(node -> node.role() == Role.GATEWAY).stream()
                .map(SimulatedMachine::getProcess)
                .allMatch(process ->
                        process == null || process.getCluster().ledgers().contains(code));
        if (isKnown) {
            useLedger(code);
            return;
        }
        pendingCount++;
        context.getScheduler().schedule(10 * MILLISECOND, () -> {
            pendingCount--;
            useLedgerWhenKnown(code);
        });
    }

    private void startRandomChange(String name) {
        switch (random.drawInt(0, 5)) {
            case 0 ->
                changeLayout(
                        layout -> LayoutChanges.addLedger(layout, name, List.of()), () -> useLedgerWhenKnown(name));
            case 1, 2 -> {
                Role role = random.pickElement(ADDED_ROLES);
                int zone = random.drawInt(0, 2);
                String id = role.getName() + "-" + name;
                changeLayout(
                        layout -> LayoutChanges.addNode(layout, id, role, zone, id, 7400), () -> moveRandomReplica(id));
            }
            case 3, 4 ->
                moveRandomReplica(pickNode(node -> node.role().hostsReplicas()).id());
            default -> {
                // The first gateway stays, because a client may know no other.
                String id = pickNode(node -> node.ledgers().isEmpty()
                                && node.role() != Role.SEQUENCER
                                && !node.id().equals("gateway-0"))
                        .id();
                changeLayout(
                        layout -> LayoutChanges.removeNode(layout, id),
                        () -> context.getStatistics().addCount("layout.removals", 1));
            }
        }
    }

    /** Moves a replica to targetId, which cancels a move from there. */
    private void moveRandomReplica(String targetId) {
        NodeConfig target = getLayout().findNode(targetId).orElseThrow();
        List<NodeConfig> sources = getLayout().nodes().stream()
                .filter(node -> !node.equals(target)
                        && !node.ledgers().isEmpty()
                        && node.role() == target.role()
                        && node.getReplicaSlot() == target.getReplicaSlot())
                .toList();
        if (!sources.isEmpty()) {
            NodeConfig source = random.pickElement(sources);
            String code = getLayout().ledgers().get(random.pickElement(source.ledgers()));
            changeLayout(
                    layout -> LayoutChanges.moveReplica(layout, code, source.id(), targetId),
                    () -> context.getStatistics().addCount("layout.moves", 1));
        }
    }

    private void sendProposal(byte[] proposal, UnaryOperator<Layout> change, Runnable onDone) {
        operator.sendRequestWithRetries(new Request.ChangeLayout(proposal), reply -> {
            Layout current = Layout.decode(new ByteReader(((Reply.CurrentLayout) reply).layout()));
            Layout next;
            try {
                next = change.apply(current);
            } catch (IllegalArgumentException refusal) {
                pendingCount--;
                return;
            }
            if (next.equals(current)) {
                pendingCount--;
                onDone.run();
            } else {
                sendProposal(next.toBytes(), change, onDone);
            }
        });
    }

    private NodeConfig pickNode(Predicate<NodeConfig> filter) {
        return random.pickElement(context.findMachines(filter)).getConfig();
    }

    private Layout getLayout() {
        return context.getCluster().getConfig().layout();
    }

    private SimulatedClient createClient() {
        return new SimulatedClient(context, "admin", ClusterGenerator.ADMIN_TOKEN, TIMEOUT_MILLIS);
    }
}
