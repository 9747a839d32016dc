package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Congests links: they deliver late, and their senders find the send queues above their limits. */
final class CongestionFaults {
    /** Exceeds every sender's queue limit. */
    static final long MAX_BACKLOG_BYTES = 128 << 20;

    /** With this value, no regression seed of {@link SimulationTest} up to 10045103 draws random congestion. */
    private static final long SEED_SALT = 149L << 40;

    private static final long FIRST_ACCOUNT = 4_000_000;
    private static final int ACCOUNT_COUNT = 6;
    private static final long STEP_NANOS = 100 * MILLISECOND;

    private final SimulationContext context;
    private final Workload workload;
    private final SimulatedNetwork network;
    private final RandomChoices random;
    private final boolean hasRandomFaults;
    /** Later ledgers lack the funded accounts, and the clients' connections may not know them. */
    private final int initialLedgerCount;

    private long nextId = 1L << 41;
    private int stepCount;

    CongestionFaults(SimulationContext context, Workload workload, long seed) {
        this.context = context;
        this.workload = workload;
        network = context.getCluster().getNetwork();
        random = new RandomChoices(new SplittableRandom(seed ^ SEED_SALT).split());
        initialLedgerCount = context.getLedgers().getCodes().size();
        hasRandomFaults = random.drawChance(0.25);
    }

    /** In a quarter of the runs, congests random routes for periods that end within durationNanos. */
    void scheduleFaults(long durationNanos) {
        for (long remaining = hasRandomFaults ? random.drawLogUniform(1, 30) : 0; remaining > 0; remaining--) {
            boolean affectsPublication = random.drawChance(0.6);
            int source = pickNode(node -> !affectsPublication || !node.ledgers().isEmpty())
                    .index();
            Role targetRole =
                    affectsPublication ? Role.RELAY : pickNode(_ -> true).role();
            int excludedZone = random.drawInt(0, 5);
            Predicate<NodeConfig> isTarget = node -> node.role() == targetRole && node.zone() != excludedZone;
            long delayNanos = random.drawLogUniform(1, 2500) * MILLISECOND;
            long backlogBytes = random.drawLogUniform(64 << 10, MAX_BACKLOG_BYTES);
            long startNanos = random.source().nextLong(durationNanos - 1);
            long endNanos = Math.min(durationNanos - 1, startNanos + random.drawLogUniform(50, 5000) * MILLISECOND);
            context.getScheduler()
                    .schedule(startNanos, () -> setCongestion(source, isTarget, delayNanos, backlogBytes));
            context.getScheduler().schedule(endNanos, () -> setCongestion(source, isTarget, 0, 0));
            context.getStatistics().addCount("fault.CONGESTION", 1);
        }
    }

    /** Calls {@link #runPublisherChanges} in a tenth of the runs in which a ledger node lacks some ledger. */
    void runPublisherChangesIfDrawn() {
        NodeConfig publisher = pickNode(node -> !listInitialLedgers(node).isEmpty());
        int otherLedger = random.drawInt(0, initialLedgerCount - 1);
        if (random.drawChance(0.1) && !publisher.ledgers().contains(otherLedger)) {
            runPublisherChanges(publisher, otherLedger);
        }
    }

    /**
     * Makes the relays of publisher's zone turn its publishing on, off and on within one delay of its links, while its chains
     * start and end. otherLedger, which publisher must not host, is then cut off, so that those relays answer first if they can.
     */
    void runPublisherChanges(NodeConfig publisher, int otherLedger) {
        context.getStatistics().addCount("fault.CONGESTED_PUBLISHER_CHANGES", 1);
        int ledger = random.pickElement(listInitialLedgers(publisher));
        String code = context.getLedgers().getCode(ledger);
        String otherCode = context.getLedgers().getCode(otherLedger);
        Predicate<NodeConfig> isRelay = node -> node.role() == Role.RELAY && node.zone() == publisher.zone();
        Predicate<NodeConfig> isSibling = node -> node.ledgers().contains(ledger) && node.index() != publisher.index();
        List<SimulatedMachine> otherHosts =
                context.findMachines(node -> node.ledgers().contains(otherLedger));
        long delayNanos = random.drawInt(1800, 3000) * MILLISECOND;
        workload.submitOperations(
                workload.getAdmin(),
                LongStream.range(FIRST_ACCOUNT, FIRST_ACCOUNT + ACCOUNT_COUNT)
                        .<LedgerOperation>mapToObj(account -> new AccountOpening(code, account, 100, 0))
                        .toList());
        // A chain lasts until the other ledger answers.
        otherHosts.forEach(host -> network.setExtraLatencyNanos(host.getConfig().index(), STEP_NANOS));
        setCongestion(publisher.index(), isRelay, delayNanos, 0);
        submitDebits(code, otherCode, delayNanos + 3 * STEP_NANOS);

        forEachRoute(isSibling, isRelay, network::block);
        submitDebits(code, otherCode, random.drawInt(700, 900) * MILLISECOND);
        forEachRoute(isSibling, isRelay, network::unblock);
        submitDebits(code, otherCode, random.drawInt(700, 1300) * MILLISECOND);
        forEachRoute(isSibling, isRelay, network::block);
        setCongestion(publisher.index(), isRelay, delayNanos, MAX_BACKLOG_BYTES);
        submitDebits(code, otherCode, random.drawInt(500, 700) * MILLISECOND);

        otherHosts.forEach(host -> network.isolate(host.getConfig().index()));
        submitDebits(code, otherCode, ACCOUNT_COUNT * STEP_NANOS);
        setCongestion(publisher.index(), isRelay, 0, 0);
        context.getScheduler().runFor(delayNanos);
        otherHosts.forEach(host -> network.setExtraLatencyNanos(host.getConfig().index(), 0));
        network.heal();
    }

    /** No fault excuses a gap: a link delivers a prefix, and a replica that skips a publication must restart. */
    void requireUnbrokenPublications() {
        context.getCluster()
                .getLogEvents()
                .forEach(event -> PromiseViolation.require(
                        !event.name().equals("publication_gap"),
                        "a publication continues only its predecessor",
                        event::toString));
    }

    /** In each step, submits an FX debit, a second debit that fails only if the first commits, and a refund. */
    private void submitDebits(String code, String otherCode, long durationNanos) {
        long funded = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += STEP_NANOS) {
            long account = FIRST_ACCOUNT + stepCount++ % ACCOUNT_COUNT;
            workload.submitOperations(
                    workload.getAdmin(),
                    List.of(
                            Transfer.of(
                                    TransferId.of(nextId++),
                                    new Leg(code, account, -60),
                                    new Leg(code, funded, 60),
                                    new Leg(otherCode, funded, -1),
                                    new Leg(otherCode, funded + 1, 1)),
                            Transfer.of(TransferId.of(nextId++), code, account, funded, 60),
                            Transfer.of(TransferId.of(nextId++), code, funded, account, 60)));
            context.getScheduler().runFor(STEP_NANOS);
        }
    }

    private void setCongestion(int sourceIndex, Predicate<NodeConfig> isTarget, long delayNanos, long backlogBytes) {
        forEachRoute(node -> node.index() == sourceIndex, isTarget, (source, target) -> {
            network.setRouteDelayNanos(source, target, delayNanos);
            network.setRouteBacklogBytes(source, target, backlogBytes);
        });
    }

    private void forEachRoute(
            Predicate<NodeConfig> isSource, Predicate<NodeConfig> isTarget, BiConsumer<Integer, Integer> action) {
        for (SimulatedMachine source : context.findMachines(isSource)) {
            for (SimulatedMachine target : context.findMachines(isTarget)) {
                action.accept(source.getConfig().index(), target.getConfig().index());
            }
        }
    }

    private List<Integer> listInitialLedgers(NodeConfig node) {
        return node.ledgers().stream()
                .filter(ledger -> ledger < initialLedgerCount)
                .toList();
    }

    private NodeConfig pickNode(Predicate<NodeConfig> isCandidate) {
        return random.pickElement(context.findMachines(isCandidate)).getConfig();
    }
}
