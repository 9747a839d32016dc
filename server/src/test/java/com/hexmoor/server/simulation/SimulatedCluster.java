package com.hexmoor.server.simulation;

import com.hexmoor.server.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A machine for every node of a configuration, on one simulated clock and network. No machine runs until the test
 * starts it, with a production node or a scripted one. The seed determines the whole run.
 */
public final class SimulatedCluster {
    private final ClusterConfig config;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final SimulatedArchive archive;
    private final List<SimulatedMachine> machines;
    private final List<LogEvent> logEvents = new ArrayList<>();
    private Consumer<LogEvent> logListener = _ -> {};

    public SimulatedCluster(long seed, ClusterConfig config) {
        this.config = config;
        scheduler = new Scheduler(seed);
        network = new SimulatedNetwork(this, scheduler, config.nodes().size());
        archive = new SimulatedArchive(scheduler.getRandom());
        machines = config.nodes().stream()
                .map(node -> new SimulatedMachine(this, node))
                .toList();
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Returns the archive that the nodes use if archive_url is set. */
    public SimulatedArchive getArchive() {
        return archive;
    }

    public SimulatedMachine getMachine(int nodeIndex) {
        return machines.get(nodeIndex);
    }

    public List<SimulatedMachine> getMachines() {
        return machines;
    }

    /** Returns what every node has logged, in order. */
    public List<LogEvent> getLogEvents() {
        return logEvents;
    }

    /** logListener runs inside the node's call, so it must only schedule its effects. */
    public void setLogListener(Consumer<LogEvent> logListener) {
        this.logListener = logListener;
    }

    void addLogEvent(LogEvent event) {
        logEvents.add(event);
        logListener.accept(event);
    }
}
