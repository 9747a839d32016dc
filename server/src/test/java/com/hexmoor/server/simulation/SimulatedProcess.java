package com.hexmoor.server.simulation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.rpc.handshake.Membership;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.WorkerPool;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run of a node, from its start until it stops. Every thread of the real process is a sequence of events. */
public final class SimulatedProcess implements NodeRuntime, LinkOwner {
    private static final long START_EPOCH_MILLIS = 1_800_000_000_000L;
    private static final long MAX_BURST_NANOS = 50 * Scheduler.MICROSECOND;
    private static final long MAX_TIMER_NANOS = 3600 * Scheduler.SECOND;

    private final SimulatedCluster cluster;
    private final SimulatedMachine machine;
    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final WorkerPool workers;
    private final Disk disk;
    private final long nanoTimeOffset;
    private final Map<String, DoubleSupplier> metrics = new TreeMap<>();
    private final ArrayDeque<Runnable> deferredActions = new ArrayDeque<>();
    private Consumer<ByteReader> messageInterceptor = _ -> {};
    private String delayedQueuePrefix = "";
    private long queueDelayNanos;
    private @Nullable Membership membership;

    /** Null once a restart is scheduled. */
    private @Nullable Layout startLayout;

    private boolean alive = true;
    private boolean paused;
    private boolean workRequested;
    /** The archive's total call time at the start of the running query task, whose clock its own calls advance; otherwise -1. */
    private long queryStartCallNanos = -1;

    private long timerNanos = Long.MAX_VALUE;
    private long workCallCount;
    private long clockSourceJumpNanos;
    private long driftStartNanos;
    private long driftPartsPerMillion;

    SimulatedProcess(SimulatedCluster cluster, SimulatedMachine machine, int workerCount) {
        this.cluster = cluster;
        this.machine = machine;
        scheduler = cluster.getScheduler();
        random = scheduler.getRandom().split();
        workers = new SimulatedWorkerPool(workerCount, random);
        disk = machine.getDisk();
        nanoTimeOffset = random.nextLong(1, 1000 * Scheduler.SECOND) - scheduler.getNowNanos();
    }

    @Override
    public ClusterConfig readClusterFile() {
        return machine.getFileConfig();
    }

    @Override
    public ClusterConfig getCluster() {
        return getMembership().getCluster();
    }

    @Override
    public NodeConfig getSelf() {
        return getMembership().getSelf();
    }

    @Override
    public void adoptLayout(Layout layout) {
        getMembership().adoptLayout(layout);
    }

    @Override
    public boolean isLayoutDisputed() {
        return getMembership().isLayoutDisputed();
    }

    @Override
    public long getPeerLayoutVersion(Link link) {
        return getMembership().getPeerLayoutVersion(link);
    }

    @Override
    public void announceBranch(long branchId) {
        getMembership().announceBranch(branchId);
    }

    @Override
    public int getBranchCount() {
        return getMembership().getBranchCount();
    }

    @Override
    public boolean isLayoutConfirmed() {
        return getMembership().isLayoutConfirmed();
    }

    @Override
    public boolean hasPeerArchive(int peer) {
        return getMembership().hasPeerArchive(peer);
    }

    @Override
    public long getNanoTime() {
        long callNanos = queryStartCallNanos < 0 ? 0 : cluster.getArchive().getTotalCallNanos() - queryStartCallNanos;
        return scheduler.getNowNanos() + nanoTimeOffset + getDriftNanos() + callNanos;
    }

    @Override
    public long getEpochMillis() {
        return START_EPOCH_MILLIS
                + (scheduler.getNowNanos() + getDriftNanos()) / Scheduler.MILLISECOND
                + machine.getClockOffsetMillis();
    }

    /** Makes the wall clock and the monotonic clock run fast by partsPerMillion from now on. Call it at most once. */
    public void startClockDrift(long partsPerMillion) {
        driftStartNanos = scheduler.getNowNanos();
        driftPartsPerMillion = partsPerMillion;
    }

    /** Makes the wall clock and the monotonic clock jump forward together. */
    public void advanceClockSource(long jumpNanos) {
        clockSourceJumpNanos += jumpNanos;
    }

    private long getDriftNanos() {
        return clockSourceJumpNanos + (scheduler.getNowNanos() - driftStartNanos) * driftPartsPerMillion / 1_000_000;
    }

    /** Returns the wall-clock time of a machine whose clock has never jumped. */
    public static long getTrueEpochMillis(Scheduler scheduler) {
        return START_EPOCH_MILLIS + scheduler.getNowNanos() / Scheduler.MILLISECOND;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Link connect(int peer) {
        return getMembership().openLink(peer, false, this::connectToNode);
    }

    @Override
    public Link connectAsShadow(int peer) {
        return getMembership().openLink(peer, true, this::connectToNode);
    }

    private Link connectToNode(int nodeIndex) {
        return cluster.getNetwork().connect(this, nodeIndex);
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public @Nullable Archive getArchive() {
        String url = getCluster().settings().get(SettingKeys.ARCHIVE_URL);
        return url.isEmpty() ? null : openArchive(url);
    }

    @Override
    public Archive openArchive(String url) {
        return cluster.openArchive(getSelf().index(), url);
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        return new DelayedQueue(name);
    }

    /** Delays each later task of the queues whose names start with namePrefix, as a slow disk does. */
    public void delayTasks(String namePrefix, long delayNanos) {
        delayedQueuePrefix = namePrefix;
        queueDelayNanos = delayNanos;
    }

    @Override
    public WorkerPool getWorkers() {
        return workers;
    }

    @Override
    public int getMaxMessageBytes() {
        return cluster.getNetwork().getMaxMessageBytes();
    }

    @Override
    public long getMemoryBytes() {
        return machine.getMemoryBytes();
    }

    @Override
    public void log(System.Logger.Level level, String event, Object... fields) {
        List<String> texts = Arrays.stream(fields).map(String::valueOf).toList();
        scheduler.trace(() -> "log " + getSelf().id() + " " + level + " " + event + " " + texts);
        cluster.addLogEvent(new LogEvent(scheduler.getNowNanos(), getAddress(), level, event, texts));
    }

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {
        metrics.put(name + Arrays.toString(labels), value);
    }

    @Override
    public void removeMetrics(String label, String value) {
        metrics.keySet().removeIf(key -> key.matches(".*[\\[ ]" + label + ", " + value + "[,\\]].*"));
    }

    /** Returns the current value of every metric, by its name followed by its labels in brackets. */
    public Map<String, Double> readMetrics() {
        var values = new TreeMap<String, Double>();
        metrics.forEach((key, supplier) -> values.put(key, supplier.getAsDouble()));
        return values;
    }

    /** Returns the sum of the metric over all its labels. */
    public double sumMetric(String name) {
        return metrics.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(name + "["))
                .mapToDouble(entry -> entry.getValue().getAsDouble())
                .sum();
    }

    public Node getNode() {
        return getMembership().getNode();
    }

    Membership getMembership() {
        return Objects.requireNonNull(membership, "the process has not started");
    }

    /** Lets messageInterceptor inspect or alter each message of a peer before the node gets it. It gets no client frames. */
    public void setMessageInterceptor(Consumer<ByteReader> messageInterceptor) {
        this.messageInterceptor = messageInterceptor;
    }

    public long getWorkCallCount() {
        return workCallCount;
    }

    /** Runs action as the node thread would, and then {@link Node#doWork}. */
    public void execute(Runnable action) {
        dispatch(() -> {
            action.run();
            requestWork();
        });
    }

    @Override
    public int getAddress() {
        return machine.getConfig().index();
    }

    @Override
    public boolean isActive() {
        return alive && !paused;
    }

    @Override
    public void dispatch(Runnable action) {
        if (!alive) {
            return;
        }
        if (paused) {
            deferredActions.add(action);
            return;
        }
        try {
            action.run();
        } catch (RuntimeException | SimulatedDisk.InjectedCrash failure) {
            machine.stopOnFailure(failure);
        }
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (link.getPeer() != Link.CLIENT) {
            messageInterceptor.accept(message);
        }
        try {
            getMembership().onMessage(link, message);
        } catch (MalformedDataException exception) {
            if (link.getPeer() != Link.CLIENT) {
                throw exception;
            }
            link.close();
        }
        requestWork();
    }

    @Override
    public void onClosed(Link link) {
        getMembership().onClosed(link);
        requestWork();
    }

    void start(Function<NodeRuntime, ? extends Node> nodeFactory) {
        execute(() -> {
            membership = new Membership(
                    this, disk, machine.getFileConfig(), machine.getConfig().id(), this::onClusterChanged);
            startLayout = membership.getCluster().layout();
            membership.setNode(nodeFactory.apply(this));
        });
    }

    private void onClusterChanged(ClusterConfig changed) {
        if (startLayout != null && changed.layout().requiresRestart(getAddress(), startLayout)) {
            startLayout = null;
            scheduler.schedule(0, () -> dispatch(machine::restartInNewRole));
        }
        cluster.onLayoutAdopted(changed.layout());
        if (changed.layout().isRemoved(getAddress())) {
            scheduler.schedule(0, () -> dispatch(machine::shutDown));
        }
    }

    void kill() {
        alive = false;
    }

    void pause() {
        paused = true;
    }

    void resume() {
        paused = false;
        // Timers that expired in the pause may fire before or after the messages that arrived in it.
        boolean interleavesWork = random.nextBoolean();
        while (isActive() && !deferredActions.isEmpty()) {
            if (interleavesWork && random.nextInt(4) == 0) {
                dispatch(this::runWork);
            }
            dispatch(deferredActions.removeFirst());
        }
    }

    /** Schedules doWork at the end of the current burst of input. */
    private void requestWork() {
        if (!workRequested) {
            workRequested = true;
            scheduler.schedule(random.nextLong(MAX_BURST_NANOS), () -> dispatch(this::runWork));
        }
    }

    private void runWork() {
        workRequested = false;
        workCallCount++;
        long nowNanos = getNanoTime();
        long delayNanos = Math.max(getMembership().doWork(nowNanos), nowNanos) - nowNanos;
        long deadlineNanos = scheduler.getNowNanos() + Math.clamp(delayNanos, 1, MAX_TIMER_NANOS);
        armTimer(deadlineNanos);
    }

    private void armTimer(long deadlineNanos) {
        if (deadlineNanos == timerNanos) {
            return;
        }
        timerNanos = deadlineNanos;
        scheduler.schedule(deadlineNanos - scheduler.getNowNanos(), () -> {
            if (timerNanos == deadlineNanos) {
                requestWork();
            }
        });
    }

    /** A task runs after a random delay, and its completion after another; both keep their order. */
    private final class DelayedQueue implements BackgroundQueue {
        private final String name;
        private final ArrayDeque<Runnable> dueSteps = new ArrayDeque<>();
        private boolean isBlocked;
        private long lastTaskNanos;
        private long lastCompletionNanos;

        DelayedQueue(String name) {
            this.name = name;
        }

        @Override
        public void execute(Runnable task, Runnable onCompleted) {
            long nowNanos = scheduler.getNowNanos();
            long startNanos = nowNanos + (name.startsWith(delayedQueuePrefix) ? queueDelayNanos : 0);
            lastTaskNanos = Math.max(lastTaskNanos, startNanos + scheduler.drawDelay(machine.getTaskDelayNanos()));
            lastCompletionNanos =
                    Math.max(lastCompletionNanos, lastTaskNanos + scheduler.drawDelay(machine.getTaskDelayNanos() / 4));
            scheduler.schedule(lastTaskNanos - nowNanos, () -> dispatch(() -> runStep(task)));
            scheduler.schedule(
                    lastCompletionNanos - nowNanos,
                    () -> dispatch(() -> runStep(() -> {
                        onCompleted.run();
                        requestWork();
                    })));
        }

        private void runStep(Runnable step) {
            dueSteps.add(step);
            runDueSteps();
        }

        /** A task's archive calls block the queue, its own completion included. */
        private void runDueSteps() {
            while (!isBlocked && !dueSteps.isEmpty()) {
                long earlierCallNanos = cluster.getArchive().getTotalCallNanos();
                queryStartCallNanos = name.startsWith("query-") ? earlierCallNanos : -1;
                try {
                    dueSteps.removeFirst().run();
                } finally {
                    queryStartCallNanos = -1;
                }
                long blockedNanos = cluster.getArchive().getTotalCallNanos() - earlierCallNanos;
                if (blockedNanos > 0) {
                    isBlocked = true;
                    scheduler.schedule(
                            blockedNanos,
                            () -> dispatch(() -> {
                                isBlocked = false;
                                runDueSteps();
                            }));
                }
            }
        }
    }
}
