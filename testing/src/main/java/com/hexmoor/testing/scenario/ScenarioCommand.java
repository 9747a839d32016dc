package com.hexmoor.testing.scenario;

import com.hexmoor.cli.bench.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The bin/scenario command. */
@Command(
        name = "scenario",
        description = "Run scenarios on a temporary local cluster of 40 ledgers, and verify it afterwards. Exits 3 if a"
                + " figure misses its requirement, and 1 on an error or a wrong result. Needs Linux.",
        showDefaultValues = true,
        sortOptions = false)
public final class ScenarioCommand implements Callable<Integer> {
    private static final int MISSED_EXIT_CODE = 3;

    enum Scenario {
        PAUSED_REPLICA,
        PAUSED_RELAY,
        PAUSED_IN_EACH_ZONE,
        LOST_LEDGER,
        LAST_COPY,
        STALLED_LEDGER,
        STEADY_LOAD,
        LOW_BALANCES,
        LEADER_FAILURE,
        SLOW_GATEWAY,
        ROLLING_RESTART,
        RETURNING_NODES,
        REPLICA_RECOVERY,
        CAPACITY,
        OVERLOAD,
        BURST,
        FX_BURST,
        NOISY_MEMBER,
        NOISY_HTTP,
        EVENTS,
        SCHEDULING_RULES;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    @Parameters(
            arity = "1..*",
            paramLabel = "NAME",
            description = "${COMPLETION-CANDIDATES}",
            showDefaultValue = CommandLine.Help.Visibility.NEVER)
    List<Scenario> scenarios = List.of();

    @Mixin
    ScenarioOptions options = new ScenarioOptions();

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean helpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ScenarioCommand())
                .registerConverter(Workload.class, Workload::parseName)
                .setExecutionExceptionHandler((failure, command, _) -> {
                    command.getErr().println("scenario: " + Objects.requireNonNullElse(failure.getMessage(), failure));
                    return 1;
                })
                .execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        var context = new ScenarioContext(options);
        // The nodes outlive this process, so every exit must stop them, an interrupt included.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> closeContext(context)));
        var faults = new FaultScenarios(context);
        var longRuns = new LongRunScenarios(context);
        var capacities = new CapacityScenarios(context);
        var overloads = new OverloadScenarios(context);
        for (Scenario scenario : scenarios) {
            ScenarioContext.printLine("== %s", scenario);
            switch (scenario) {
                case PAUSED_REPLICA -> faults.pauseReplica();
                case PAUSED_RELAY -> faults.pauseRelay();
                case PAUSED_IN_EACH_ZONE -> faults.pauseReplicaInEachZone();
                case LOST_LEDGER -> faults.loseLedger();
                case LAST_COPY -> new LastCopyScenario(context).loseReplicas();
                case STALLED_LEDGER -> longRuns.stallLedger();
                case STEADY_LOAD -> longRuns.runSteadyLoad();
                case LOW_BALANCES -> faults.failWithLowBalances();
                case LEADER_FAILURE -> faults.failLeader();
                case SLOW_GATEWAY -> new GatewayScenarios(context).slowDownGateway();
                case ROLLING_RESTART -> faults.restartZones();
                case RETURNING_NODES -> faults.resumePausedNodes();
                case REPLICA_RECOVERY -> faults.recoverReplica();
                case CAPACITY -> capacities.compareCapacities();
                case OVERLOAD -> capacities.overloadCluster();
                case BURST -> overloads.sendBurst(false);
                case FX_BURST -> overloads.sendBurst(true);
                case NOISY_HTTP -> new HttpScenarios(context, overloads.prepareCluster()).runNoisyClients();
                case NOISY_MEMBER -> overloads.runNoisyMember();
                case EVENTS -> new EventScenario(context).followEvents();
                case SCHEDULING_RULES -> capacities.compareSchedulingRules();
            }
        }
        context.verifyCluster();
        return context.getMissedCount() == 0 ? 0 : MISSED_EXIT_CODE;
    }

    private static void closeContext(ScenarioContext context) {
        try {
            context.close();
        } catch (IOException e) {
            System.err.println("scenario: cannot delete the cluster's directory: " + e);
        }
    }
}
