package com.hexmoor.cli.cluster;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.RepairChanges;
import com.hexmoor.server.sequencer.repair.RepairController;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Has the leader give a node's work to others. */
@Command(name = "drain", description = "Move everything off a node, and give it no further work.")
final class DrainCommand extends LayoutCommand {
    private static final int POLLS_PER_REPORT = 20;

    @Parameters(paramLabel = "NODE", description = "The node's id.")
    String nodeId = "";

    @Option(names = "--no-wait", description = "Return once the node is marked; status shows the progress.")
    boolean returnsAtOnce;

    @Option(names = "--cancel", description = "Return a drained or replaced node to service instead.")
    boolean cancels;

    @Override
    protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
        if (cancels) {
            changeLayout(client, current -> RepairChanges.reinstateNode(current, nodeId));
            getTextOutput().println(nodeId + " is in service");
            return;
        }
        Layout layout = changeLayout(client, current -> RepairChanges.drainNode(current, nodeId));
        int index = layout.findNode(nodeId).orElseThrow().index();
        for (int pollCount = 1; !layout.isIdle(index); pollCount++) {
            if (!layout.repair().isDrained(index)) {
                throw new IllegalStateException("the drain of " + nodeId + " was cancelled");
            }
            if (returnsAtOnce) {
                getTextOutput().println(nodeId + " is draining");
                return;
            }
            if (pollCount % POLLS_PER_REPORT == 0) {
                reportProgress(layout, index);
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
            layout = fetchLayout(client);
        }
        getTextOutput().println(nodeId + (layout.isRemoved(index) ? " is drained and removed" : " is drained"));
    }

    /** Fails if the leader has no node for the work. */
    private void reportProgress(Layout layout, int index) {
        String blocked = RepairController.describeBlockedNode(layout.nodes().get(index));
        if (StatusClient.fetchStatus(getFiles().directory()).nodes().stream()
                .anyMatch(node -> node.leader() && node.warnings().contains(blocked))) {
            throw new IllegalStateException(blocked + " The drain then continues; to end it, use --cancel.");
        }
        List<String> codes = layout.nodes().get(index).ledgers().stream()
                .map(layout.ledgers()::get)
                .toList();
        getDiagnostics()
                .println(nodeId
                        + (codes.isEmpty() ? " waits for its substitute" : " still hosts " + String.join(", ", codes)));
    }
}
