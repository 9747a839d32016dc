package com.hexmoor.server.simulation;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.runtime.Archive;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A machine for every node of a configuration, on one simulated clock and network. No machine runs until the test
 * starts it, with a production node or a scripted one. The seed determines the whole run.
 */
public final class SimulatedCluster {
    private ClusterConfig config;
    private final Scheduler scheduler;
    private final SimulatedNetwork network;
    private final SimulatedArchive archive;

    private final Map<Integer, Archive> nodeArchives = new HashMap<>();
    private final Map<String, Archive> storesByUrl = new HashMap<>();
    private final List<SimulatedMachine> machines = new ArrayList<>();
    private List<SimulatedMachine> activeMachines;
    private Consumer<SimulatedMachine> machineListener = _ -> {};
    private final List<LogEvent> logEvents = new ArrayList<>();
    private Consumer<LogEvent> logListener = _ -> {};

    public SimulatedCluster(long seed, ClusterConfig config) {
        this.config = config;
        scheduler = new Scheduler(seed);
        network = new SimulatedNetwork(this, scheduler, config.nodes().size());
        archive = new SimulatedArchive(scheduler.getRandom());
        addMachines();
    }

    /** Returns the configuration with the newest layout that any node has adopted. */
    public ClusterConfig getConfig() {
        return config;
    }

    public Scheduler getScheduler() {
        return scheduler;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Gives one node another view of the archive, from its next start. */
    public void setNodeArchive(int nodeIndex, Archive view) {
        nodeArchives.put(nodeIndex, view);
    }

    /** Makes store the archive of the nodes whose archive_url is url. */
    public void addStore(String url, Archive store) {
        storesByUrl.put(url, store);
    }

    Archive openArchive(int nodeIndex, String url) {
        return storesByUrl.getOrDefault(url, getNodeArchive(nodeIndex));
    }

    Archive getNodeArchive(int nodeIndex) {
        return nodeArchives.getOrDefault(nodeIndex, archive);
    }

    /** Returns the archive that the nodes use if archive_url is set. */
    public SimulatedArchive getArchive() {
        return archive;
    }

    public SimulatedMachine getMachine(int nodeIndex) {
        return machines.get(nodeIndex);
    }

    /** Returns the machines of the nodes that are not removed. */
    public List<SimulatedMachine> getMachines() {
        return activeMachines;
    }

    /** machineListener receives the machine of each added node, and must only schedule its effects. */
    public void setMachineListener(Consumer<SimulatedMachine> machineListener) {
        this.machineListener = machineListener;
    }

    /** Returns what every node has logged, in order. */
    public List<LogEvent> getLogEvents() {
        return logEvents;
    }

    /** logListener runs inside the node's call, so it must only schedule its effects. */
    public void setLogListener(Consumer<LogEvent> logListener) {
        this.logListener = logListener;
    }

    void onLayoutAdopted(Layout layout) {
        if (layout.version() > config.layout().version()) {
            config = config.withLayout(layout);
            network.setNodeCount(config.nodes().size());
            addMachines();
        }
    }

    private void addMachines() {
        while (machines.size() < config.nodes().size()) {
            machines.add(new SimulatedMachine(this, config.nodes().get(machines.size())));
            machineListener.accept(machines.getLast());
        }
        activeMachines = config.findActiveNodes().stream()
                .map(node -> machines.get(node.index()))
                .toList();
    }

    void addLogEvent(LogEvent event) {
        logEvents.add(event);
        logListener.accept(event);
    }
}
