package com.hexmoor.cli.cluster;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.LayoutChanges;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.ledger.lifecycle.CapacityWarnings;
import com.hexmoor.server.ledger.recovery.MoveAdmission;
import com.hexmoor.server.monitoring.ClusterStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Adds ledgers to a running cluster, and moves their replicas. */
@Command(
        name = "ledger",
        description = "Add a ledger or a standby, or move a replica while the cluster runs.",
        subcommands = {LedgerCommand.Add.class, LedgerCommand.AddStandby.class, LedgerCommand.Move.class})
public final class LedgerCommand {
    @Command(
            name = "add",
            description = "Create a ledger with three replicas and its standbys, and wait until it serves.")
    static final class Add extends LayoutCommand {
        /** An empty replica takes under 1% of the accounts' heap on a node with 128 MiB or more. */
        private static final int MAX_ACCOUNT_HEAP_PERCENT = 98;

        @Parameters(paramLabel = "CODE", description = "3 to 12 letters and digits.")
        String code = "";

        @Option(
                names = "--nodes",
                split = ",",
                paramLabel = "ID",
                description = "The nodes to host it (default: the least loaded of each zone and of the standbys).")
        List<String> nodeIds = new ArrayList<>();

        @Override
        protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
            String ledger = LedgerLists.normalize(List.of(code)).getFirst();
            boolean existed = fetchLayout(client).ledgers().contains(ledger);
            ClusterStatus initialStatus = StatusClient.fetchStatus(getFiles().directory());
            Layout layout = changeLayout(client, current -> addLedger(current, ledger, nodeIds, initialStatus));
            long deadlineNanos = System.nanoTime() + getTimeout().toNanos();
            while (!isServed(StatusClient.fetchStatus(getFiles().directory()), ledger)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IllegalStateException("ledger " + ledger
                            + " exists, but fewer than two of its replicas are ready; see hexmoor status");
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
            }
            List<String> hostIds = layout.nodes().stream()
                    .filter(node -> node.ledgers().contains(layout.ledgers().indexOf(ledger)))
                    .map(NodeConfig::id)
                    .toList();
            getTextOutput()
                    .println("ledger " + ledger + (existed ? " already exists on " : " was added on ")
                            + String.join(", ", hostIds));
        }

        /** Like {@link LayoutChanges#addLedger}, but refuses a host whose accounts would no longer fit its heap. */
        static Layout addLedger(Layout current, String ledger, List<String> hostIds, ClusterStatus status) {
            Layout next = LayoutChanges.addLedger(current, ledger, hostIds);
            List<String> newHostIds = next.nodes().stream()
                    .filter(node -> node.ledgers().contains(current.ledgers().size()))
                    .map(NodeConfig::id)
                    .toList();
            for (ClusterStatus.NodeReport node : status.nodes()) {
                long percent = CapacityWarnings.parseAccountHeapPercent(node.warnings());
                if (percent > MAX_ACCOUNT_HEAP_PERCENT && newHostIds.contains(node.id())) {
                    throw new IllegalArgumentException(
                            "node " + node.id() + " has no heap for another ledger, because accounts take " + percent
                                    + "% of their share; restart it with a larger heap, or choose another with --nodes");
                }
            }
            return next;
        }

        static boolean isServed(ClusterStatus status, String ledger) {
            long readyCount = status.nodes().stream()
                    .filter(node -> node.role().equals(Role.LEDGER.getName())
                            && !hasProblemWith(node, ledger)
                            && (node.ready() || hasOnlyReplicaProblems(node)))
                    .flatMap(node -> node.replicas().stream())
                    .filter(replica -> replica.ledger().equals(ledger))
                    .count();
            return readyCount >= 2
                    && status.nodes().stream()
                            .noneMatch(
                                    node -> node.role().equals(Role.GATEWAY.getName()) && hasProblemWith(node, ledger));
        }

        /** Any other problem, such as a full disk, affects every ledger of node. */
        private static boolean hasOnlyReplicaProblems(ClusterStatus.NodeReport node) {
            return node.problems().stream()
                    .allMatch(problem ->
                            node.replicas().stream().anyMatch(replica -> problem.startsWith(replica.ledger() + " ")));
        }

        private static boolean hasProblemWith(ClusterStatus.NodeReport node, String ledger) {
            return node.problems().stream()
                    .anyMatch(Pattern.compile("\\b" + ledger + "\\b").asPredicate());
        }
    }

    @Command(
            name = "add-standby",
            description = "Give ledgers another standby, on a standby node that has no replica yet.")
    static final class AddStandby extends LayoutCommand {
        @Parameters(paramLabel = "CODE", arity = "1..*", split = ",", description = "The ledgers.")
        List<String> codes = new ArrayList<>();

        @Option(names = "--node", required = true, paramLabel = "ID", description = "The standby node.")
        String nodeId = "";

        @Override
        protected void runCommand(HexmoorClient client) throws IOException {
            changeLayout(client, current -> LayoutChanges.addStandbys(current, codes, nodeId));
            getTextOutput()
                    .println(nodeId + " has a standby of " + String.join(", ", LedgerLists.normalize(codes))
                            + "; hexmoor status shows when it is ready");
        }
    }

    @Command(
            name = "move",
            description =
                    "Move one replica, and wait until the old one has retired. Swap --from and --to to cancel a move.")
    static final class Move extends LayoutCommand {
        private static final int POLLS_PER_REPORT = 20;

        @Parameters(paramLabel = "CODE", description = "The ledger.")
        String code = "";

        @Option(names = "--from", required = true, paramLabel = "NODE", description = "The node that has the replica.")
        String sourceId = "";

        @Option(
                names = "--to",
                required = true,
                paramLabel = "NODE",
                description = "A ledger node of the same zone, or another standby node.")
        String targetId = "";

        @Option(names = "--no-wait", description = "Return once the move has started; status shows its progress.")
        boolean returnsAtOnce;

        @Override
        protected void runCommand(HexmoorClient client) throws IOException, InterruptedException {
            String ledgerCode = LedgerLists.normalize(List.of(code)).getFirst();
            Layout layout =
                    changeLayout(client, current -> LayoutChanges.moveReplica(current, ledgerCode, sourceId, targetId));
            int ledger = layout.ledgers().indexOf(ledgerCode);
            int target = layout.getNode(targetId).index();
            for (int pollCount = 1; layout.isMoveTarget(target, ledger); pollCount++) {
                if (returnsAtOnce) {
                    getTextOutput().println(ledgerCode + " is moving from " + sourceId + " to " + targetId);
                    return;
                }
                if (pollCount % POLLS_PER_REPORT == 0) {
                    ClusterStatus status = StatusClient.fetchStatus(getFiles().directory());
                    cancelIfRefused(client, status, ledgerCode);
                    printProgress(status, ledgerCode);
                }
                Thread.sleep(POLL_INTERVAL_MILLIS);
                layout = fetchLayout(client);
            }
            if (!layout.nodes().get(target).ledgers().contains(ledger)) {
                throw new IllegalStateException("the move of " + ledgerCode + " to " + targetId + " was cancelled");
            }
            getTextOutput().println(ledgerCode + " is on " + targetId + " instead of " + sourceId);
        }

        private void cancelIfRefused(HexmoorClient client, ClusterStatus status, String ledgerCode) throws IOException {
            Optional<String> refusal = status.nodes().stream()
                    .filter(node -> node.id().equals(targetId))
                    .flatMap(node -> node.problems().stream())
                    .filter(problem -> problem.startsWith(ledgerCode + MoveAdmission.REFUSAL))
                    .findFirst();
            if (refusal.isPresent()) {
                changeLayout(
                        client,
                        current -> current.isMoveTarget(
                                        current.getNode(targetId).index(),
                                        current.ledgers().indexOf(ledgerCode))
                                ? LayoutChanges.moveReplica(
                                        current, ledgerCode, /* sourceId= */ targetId, /* targetId= */ sourceId)
                                : current);
                throw new IllegalStateException("the move to " + targetId + " was cancelled, because " + refusal.get());
            }
        }

        private void printProgress(ClusterStatus status, String ledgerCode) {
            for (ClusterStatus.NodeReport node : status.nodes()) {
                node.problems().stream()
                        .filter(problem ->
                                node.id().equals(targetId) || (node.leader() && problem.startsWith(ledgerCode + " ")))
                        .forEach(problem -> getDiagnostics().println(node.id() + ": " + problem));
            }
        }
    }
}
