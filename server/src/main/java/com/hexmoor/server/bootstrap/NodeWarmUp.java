package com.hexmoor.server.bootstrap;

import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.runtime.NodeStatus;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs a started node's code on scratch state, and lets a gateway accept its clients. */
final class NodeWarmUp {
    private static final long STATUS_TIMEOUT_MILLIS = 50;

    private NodeWarmUp() {}

    static void prepareNode(NodeProcess process) throws InterruptedException {
        switch (process.getSelf().role()) {
            case SEQUENCER -> SequencerWarmUp.runFailovers();
            case GATEWAY -> prepareGateway(process);
            // These warm up on real input, while the other zones answer.
            case RELAY, LEDGER, STANDBY -> {}
        }
        LayoutWarmUp.runChanges();
    }

    private static void prepareGateway(NodeProcess process) throws InterruptedException {
        NodeConfig self = process.getSelf();
        Thread warmUp = Thread.ofPlatform()
                .name("warm-up")
                .daemon()
                .uncaughtExceptionHandler(
                        (_, failure) -> process.log(Level.WARNING, "warm_up_failed", "cause", failure))
                .unstarted(GatewayWarmUp::runTransfers);
        // Replicas that catch up take every core of their machine.
        List<NodeConfig> recovering = new ArrayList<>(process.getCluster().findActiveNodes());
        recovering.removeIf(node -> !node.role().hostsReplicas()
                || node.zone() != self.zone()
                || !node.host().equals(self.host()));
        var hold = new ClientHold();
        ClientHold.State state;
        while ((state = hold.addSample(process.readNodeStatus())) != ClientHold.State.ENDED) {
            if (state == ClientHold.State.OTHERS_SERVE && warmUp.getState() == Thread.State.NEW) {
                warmUp.start();
            } else if (warmUp.getState() == Thread.State.TERMINATED) {
                if (recovering.isEmpty()) {
                    break;
                }
                if (!isRecovering(process, recovering.getLast())) {
                    recovering.removeLast();
                }
            }
            Thread.sleep(ClientHold.POLL_MILLIS);
        }
        process.acceptClients();
        // The start of an idle local cluster is short of cores.
        if (warmUp.getState() == Thread.State.NEW && !self.isLoopback()) {
            warmUp.start();
        }
    }

    /** A node that is down uses no core, whereas one that answers late is busy. */
    private static boolean isRecovering(NodeProcess process, NodeConfig node) {
        CompletableFuture<NodeStatus> status = process.getControl().readStatus(node.index());
        return status.handle((reply, failure) -> failure == null && !reply.ready())
                .completeOnTimeout(true, STATUS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}
