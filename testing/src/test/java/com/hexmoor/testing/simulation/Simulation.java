package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;

import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One run of a whole cluster of production nodes. The seed determines everything. */
final class Simulation {
    private static final long PROGRESS_TIMEOUT_NANOS = 60 * SECOND;
    /** About a hundred times the mean of a run. */
    static final long MAX_EVENT_COUNT = 5_000_000;

    private final long seed;
    private final RandomChoices random;
    private final Scenario scenario;
    private final SimulationContext context;
    private final Scheduler scheduler;
    private final Supervisor supervisor;
    private final IdGenerator ids;
    private final Workload workload;
    private final TokenCheck tokenCheck;
    private final ApprovalTraffic approvals;
    private final HoldTraffic holds;
    private final EventTraffic events;
    private final Reconfiguration reconfiguration;
    private final SequencerChangeFaults sequencerChanges;
    private final RandomChoices archiveRandom;
    private final ArchiveFaults archiveFaults;
    private final CongestionFaults congestion;
    private final RepairFaults repairFaults;

    /** Null unless the scenario has random faults. */
    private @Nullable FileFaults fileFaults;

    /** forcedScenario and settingOverrides replace what the seed draws. */
    Simulation(long seed, @Nullable Scenario forcedScenario, Map<String, String> settingOverrides) {
        this.seed = seed;
        random = new RandomChoices(new SplittableRandom(seed).split());
        scenario = Objects.requireNonNullElse(forcedScenario, Scenario.drawScenario(random));
        archiveRandom = ArchiveFaults.createRandom(seed);
        Map<String, String> settings = ArchiveFaults.drawSettings(archiveRandom);
        settings.putAll(EventTraffic.drawSettings(seed));
        settings.putAll(SequencerChangeFaults.drawSettings(seed));
        settings.putAll(settingOverrides);
        String forcedDivergence = settings.remove(DivergenceFaults.KINDS_OVERRIDE);
        String forcedHolds = settings.remove(HoldTraffic.ENABLED_OVERRIDE);
        String forcedControls = settings.remove(ControlOptions.ENABLED_OVERRIDE);
        String forcedEvents = settings.remove(EventTraffic.ENABLED_OVERRIDE);
        String forcedSequencerChanges = settings.remove(SequencerChangeFaults.ENABLED_OVERRIDE);
        repairFaults = new RepairFaults(seed, scenario, settings);
        SimulatedCluster cluster = new ClusterGenerator(random, seed).createCluster(scenario, settings);
        context = new SimulationContext(cluster, scenario, random);
        context.setForcedDivergence(forcedDivergence);
        scheduler = context.getScheduler();
        scheduler.setMaxEventCount(MAX_EVENT_COUNT);
        supervisor = new Supervisor(context);
        ids = new IdGenerator(seed);
        workload = new Workload(context, ids::createId);
        workload.getGenerator()
                .setControls(new ControlOptions(
                        seed, forcedControls, cluster.getNetwork().getMaxMessageBytes()));
        archiveFaults = new ArchiveFaults(context, cluster.getArchive(), archiveRandom);
        congestion = new CongestionFaults(context, workload, seed);
        tokenCheck = new TokenCheck(context, workload.getAdmin());
        approvals = new ApprovalTraffic(context, workload, seed);
        holds = new HoldTraffic(context, workload, seed, forcedHolds);
        events = new EventTraffic(context, workload, approvals, seed, forcedEvents);
        reconfiguration = new Reconfiguration(context, workload, seed);
        sequencerChanges = new SequencerChangeFaults(context, reconfiguration, seed, forcedSequencerChanges);
    }

    Scheduler getScheduler() {
        return scheduler;
    }

    Statistics getStatistics() {
        return context.getStatistics();
    }

    /** Throws an AssertionError if a promise is broken or a node stops without an injected cause. */
    void run() {
        scheduler.trace(() -> scenario + " " + context.getCluster().getConfig());
        try {
            FaultInjector faults = runScenario();
            context.getCluster().getNetwork().heal();
            supervisor.restoreAll();
            repairFaults.requireSettled(context, reconfiguration);
            reconfiguration.requireFinished();
            sequencerChanges.requireFinished();
            requireFinished("a healed cluster finishes every operation");
            approvals.requireFinished();
            holds.requireFinished();
            if (fileFaults != null) {
                fileFaults.runLateOutcomeFault(workload);
            }
            congestion.runPublisherChangesIfDrawn();
            // The cluster must also take new work, on state that went through recovery.
            workload.scheduleTraffic(random.drawInt(5, 60), 50 * MILLISECOND);
            requireFinished("a healed cluster takes new operations");
            OldRetries.retryWithoutIdObjects(context, workload, archiveRandom);
            requireFinished("retries finish once the archive is intact");
            events.requireFinished();
            tokenCheck.requireRevocation();
            CommonCheckpointReader.recordCheckpoints(context);
            List<LogEntry> log = new FinalAudit(context, workload.getAdmin()).auditCluster();
            approvals.checkLog(log);
            holds.checkLog(log);
            if (!context.getCluster()
                    .getConfig()
                    .settings()
                    .get(SettingKeys.ARCHIVE_URL)
                    .isEmpty()) {
                new ArchiveCheck(context, supervisor, context.getCluster().getArchive()).requireHistories(log);
                if (scenario == Scenario.RANDOM_FAULTS) {
                    congestion.requireUnbrokenPublications();
                    RecoveryProcedures.runIfDrawn(new ClusterRun(context, supervisor, workload, faults, ids));
                }
            }
        } finally {
            // A needless rebuild is reported first, because it is the likely cause of any later failure.
            supervisor.checkRebuilds();
        }
        congestion.requireUnbrokenPublications();
        collectStatistics();
    }

    /** Returns the injector, which has the record of the damaged disks. */
    private FaultInjector runScenario() {
        long trafficNanos = repairFaults.extendTraffic(
                random.drawLogUniform(scenario == Scenario.RANDOM_FAULTS ? 1000 : 100, 12_000) * MILLISECOND);
        var faults = new FaultInjector(context, supervisor, workload);
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            supervisor.scheduleStart(machine, random.drawLogUniform(1, 200 * MILLISECOND));
        }
        workload.startSetup();
        boolean hasFaultsAtFirstStart = scenario == Scenario.RANDOM_FAULTS && random.drawChance(0.15);
        if (!hasFaultsAtFirstStart) {
            requireFinished("a new cluster starts");
            context.requireProgress("a new cluster starts", PROGRESS_TIMEOUT_NANOS, this::isReady, () -> "not ready");
        }
        if (scenario == Scenario.DIVERGED_REPLICA) {
            new Divergence(context).runDivergence(workload, supervisor);
        }
        workload.scheduleTraffic((int) random.drawLogUniform(50, random.drawChance(0.1) ? 5000 : 1000), trafficNanos);
        new DurabilityCheck(context, supervisor).scheduleChecks(trafficNanos);
        if (random.drawChance(0.2)) {
            tokenCheck.startProbes(trafficNanos);
        }
        events.scheduleIfDrawn(trafficNanos);
        if (scenario.isOutage()) {
            new Outage(context, supervisor, workload).runOutage(trafficNanos);
        } else if (scenario == Scenario.RANDOM_FAULTS) {
            faults.scheduleFaults(trafficNanos);
            faults.scheduleDivergence(trafficNanos, seed);
            fileFaults = faults.scheduleFileFaults(trafficNanos, seed);
            reconfiguration.scheduleChanges(trafficNanos);
            repairFaults.scheduleFaults(context, supervisor, reconfiguration, trafficNanos);
            sequencerChanges.scheduleIfDrawn(trafficNanos);
            approvals.scheduleIfDrawn(trafficNanos);
            holds.scheduleIfDrawn(trafficNanos);
            archiveFaults.scheduleFaults(trafficNanos);
            congestion.scheduleFaults(trafficNanos);
            scheduler.runFor(trafficNanos);
            faults.healFaults();
            archiveFaults.healFaults();
        } else {
            new DeadlineCheck(context, workload).requireFinished(trafficNanos);
            new InheritedErrorFault(context, supervisor, workload, seed).runRandomFault();
        }
        scheduler.trace(() -> "healing");
        return faults;
    }

    private boolean isReady() {
        return context.getCluster().getMachines().stream()
                .allMatch(machine -> machine.isActive() && machine.getStatus().ready());
    }

    private void requireFinished(String promise) {
        context.requireProgress(promise, PROGRESS_TIMEOUT_NANOS, workload::isFinished, workload::describeUnfinished);
    }

    private void collectStatistics() {
        Statistics statistics = context.getStatistics();
        statistics.addCount("scenario." + scenario, 1);
        statistics.addCount("simulated.milliseconds", scheduler.getNowNanos() / MILLISECOND);
        statistics.addSample("events_per_run", scheduler.getEventCount());
        statistics.addCount("simulated.events", scheduler.getEventCount());
        context.getCluster().getLogEvents().forEach(event -> statistics.addCount("event." + event.name(), 1));
        for (SimulatedMachine machine : context.getCluster().getMachines()) {
            if (machine.isActive()) {
                SimulatedProcess process = machine.getRunningProcess();
                statistics.addCount("work_calls." + machine.getConfig().role(), process.getWorkCallCount());
                process.readMetrics().forEach((key, value) -> {
                    String name = key.substring(0, key.indexOf('['));
                    if (name.endsWith("_total")) {
                        statistics.addCount("metric." + name, value.longValue());
                    }
                });
            }
        }
    }
}
