package com.hexmoor.testing.simulation;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.StatementEntry;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.testing.history.ClientHistory;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the clients, the faults and the checks of one run share. */
final class SimulationContext {
    private final SimulatedCluster cluster;
    private final RandomChoices random;
    private LedgerCodes ledgers;
    private final Scenario scenario;
    private final boolean usesClientLibrary;
    private ClientHistory history;
    private Statistics statistics = new Statistics();
    private final ClockCheck clockCheck = new ClockCheck(this);
    private final Map<Trigger, List<Consumer<@Nullable SimulatedMachine>>> triggeredActions =
            new EnumMap<>(Trigger.class);
    private final Map<String, List<StatementEntry>> entriesBeforeCursor = new HashMap<>();
    private long connectionCount;
    private @Nullable HoldTraffic holdTraffic;
    private @Nullable String forcedDivergence;

    SimulationContext(SimulatedCluster cluster, Scenario scenario, RandomChoices random) {
        this(cluster, scenario, random, random.drawChance(0.2));
    }

    private SimulationContext(
            SimulatedCluster cluster, Scenario scenario, RandomChoices random, boolean usesClientLibrary) {
        this.cluster = cluster;
        this.scenario = scenario;
        this.random = random;
        ledgers = new LedgerCodes(cluster.getConfig().ledgers());
        this.usesClientLibrary = usesClientLibrary;
        history = new ClientHistory(usesClientLibrary);
        cluster.setLogListener(event -> fireTrigger(Trigger.LOG_EVENT, cluster.getMachine(event.nodeIndex())));
    }

    /** Returns the context of restoredCluster, whose log continues a prefix of this one. */
    SimulationContext createContinuation(SimulatedCluster restoredCluster) {
        var continuation = new SimulationContext(restoredCluster, Scenario.RANDOM_FAULTS, random, usesClientLibrary);
        continuation.history = history.createContinuation();
        continuation.statistics = statistics;
        continuation.forcedDivergence = forcedDivergence;
        continuation.holdTraffic = holdTraffic;
        return continuation;
    }

    /** Discards what the clients have observed, after a rollback of the log. No call may be pending. */
    void discardObservations() {
        history = history.createContinuation();
        entriesBeforeCursor.clear();
        triggeredActions.clear();
    }

    /** Returns the run's holds, if it has drawn any. */
    Optional<HoldTraffic> findHoldTraffic() {
        return Optional.ofNullable(holdTraffic);
    }

    void setHoldTraffic(HoldTraffic traffic) {
        holdTraffic = traffic;
    }

    Scenario getScenario() {
        return scenario;
    }

    /** Returns the value of {@link DivergenceFaults#KINDS_OVERRIDE}, or null. */
    @Nullable
    String getForcedDivergence() {
        return forcedDivergence;
    }

    void setForcedDivergence(@Nullable String forcedDivergence) {
        this.forcedDivergence = forcedDivergence;
    }

    boolean usesClientLibrary() {
        return usesClientLibrary;
    }

    boolean usesLocks() {
        return cluster.getConfig().settings().get(SettingKeys.SCHEDULING).equals("locks");
    }

    SimulatedCluster getCluster() {
        return cluster;
    }

    Scheduler getScheduler() {
        return cluster.getScheduler();
    }

    RandomChoices getRandom() {
        return random;
    }

    LedgerCodes getLedgers() {
        if (ledgers.getCodes().size() < cluster.getConfig().ledgers().size()) {
            ledgers = new LedgerCodes(cluster.getConfig().ledgers());
        }
        return ledgers;
    }

    ClientHistory getHistory() {
        return history;
    }

    ClockCheck getClockCheck() {
        return clockCheck;
    }

    Statistics getStatistics() {
        return statistics;
    }

    /** Returns, for each statement cursor seen so far, the entries of the pages before it. */
    Map<String, List<StatementEntry>> getEntriesBeforeCursor() {
        return entriesBeforeCursor;
    }

    long createConnectionId() {
        return connectionCount++;
    }

    Set<Integer> findParticipants(LedgerOperation operation) {
        var encoded = new Operation();
        OperationMapper.fillOperation(
                operation instanceof HoldResolution resolution ? resolution.hold() : operation, getLedgers(), encoded);
        encoded.collectParticipants();
        return Arrays.stream(encoded.participants, 0, encoded.participantCount)
                .boxed()
                .collect(Collectors.toSet());
    }

    List<SimulatedMachine> findMachines(Predicate<NodeConfig> filter) {
        return cluster.getMachines().stream()
                .filter(machine -> filter.test(machine.getConfig()))
                .toList();
    }

    /** Runs action once, right after the next occurrence of trigger, with the machine that caused it, if any. */
    void runOnTrigger(Trigger trigger, Consumer<@Nullable SimulatedMachine> action) {
        triggeredActions.computeIfAbsent(trigger, _ -> new ArrayList<>()).add(action);
    }

    void fireTrigger(Trigger trigger, @Nullable SimulatedMachine source) {
        var actions = triggeredActions.remove(trigger);
        if (actions != null) {
            actions.forEach(action -> getScheduler().schedule(0, () -> action.accept(source)));
        }
    }

    /** Runs until condition holds; if timeoutNanos pass first, fails with detail and every node's status. */
    void requireProgress(String promise, long timeoutNanos, BooleanSupplier condition, Supplier<String> detail) {
        if (!getScheduler().runUntil(condition, timeoutNanos)) {
            throw createViolation(promise, detail.get());
        }
    }

    /** Returns a violation whose message has detail and every node's status. */
    PromiseViolation createViolation(String promise, String detail) {
        String statuses = cluster.getMachines().stream()
                .map(SimulationContext::describeMachine)
                .collect(Collectors.joining("\n  "));
        return new PromiseViolation(promise, detail + "\n  " + statuses);
    }

    private static String describeMachine(SimulatedMachine machine) {
        return machine.getConfig().id() + ": " + (machine.isActive() ? machine.getStatus() : "paused or stopped");
    }
}
