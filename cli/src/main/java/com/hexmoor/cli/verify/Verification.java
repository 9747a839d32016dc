package com.hexmoor.cli.verify;

import com.hexmoor.cli.verify.ReplicaVerifier.ReplicaCheck;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The result of comparing a whole cluster with a serial replay of its published order, at one position.
 *
 * @param startPosition the position of the checkpoint from which the replay started, or 0
 * @param assumptions what the replay took on trust
 */
public record Verification(
        long startPosition,
        long position,
        long accountCount,
        List<ReplicaCheck> replicas,
        List<String> assumptions,
        Mismatches mismatches) {
    /** Verifies the cluster at its current position. It may be under load meanwhile. */
    public static Verification verifyCluster(HexmoorClient client, PrintWriter diagnostics) {
        return verifyRange(
                client,
                SerialExecutor.createWithoutTimes(),
                0,
                HexmoorClient.await(client.readPosition()),
                diagnostics);
    }

    /** Like {@link #verifyCluster}, from the last checkpoint of all ledgers at or before fromPosition. */
    public static Verification verifyFrom(
            HexmoorClient client, CheckpointSource checkpoints, long fromPosition, PrintWriter diagnostics) {
        long position = HexmoorClient.await(client.readPosition());
        if (fromPosition > position) {
            throw new IllegalArgumentException("--from " + fromPosition + " is after the last position, " + position);
        }
        SerialExecutor executor = SerialExecutor.createWithoutTimes();
        long startPosition = loadCheckpoints(client, checkpoints, fromPosition, executor);
        executor.setStartPosition(startPosition);
        return verifyRange(client, executor, startPosition, position, diagnostics);
    }

    /** executor has the state at startPosition. */
    private static Verification verifyRange(
            HexmoorClient client, SerialExecutor executor, long startPosition, long position, PrintWriter diagnostics) {
        Mismatches mismatches = new Mismatches();
        var order = new OrderVerifier(client, startPosition, executor, mismatches, _ -> {});
        List<ReplicaCheck> replicas = new ArrayList<>();
        // A replica must undo everything after the compared position.
        order.verifyThroughCurrent(
                position,
                () -> replicas.addAll(new ReplicaVerifier(client, executor, mismatches).verifyReplicas(diagnostics)),
                diagnostics);
        List<String> assumptions = new ArrayList<>();
        if (startPosition > 0) {
            assumptions.add("the archived accounts at position " + startPosition
                    + ", and that no later first use of an id repeats one from before it");
        }
        if (order.getTrustedConflictCount() > 0) {
            assumptions.add(order.getTrustedConflictCount()
                    + " id_conflict results whose id has no earlier use after the checkpoint");
        }
        long accountCount = IntStream.range(0, client.getLedgers().getCodes().size())
                .mapToLong(ledger -> executor.getLedger(ledger).getAccountCount())
                .sum();
        return new Verification(
                startPosition, executor.getLastPosition(), accountCount, replicas, assumptions, mismatches);
    }

    /** Returns the position of the loaded state. A ledger that was added later needs no checkpoint there. */
    private static long loadCheckpoints(
            HexmoorClient client, CheckpointSource checkpoints, long maxPosition, SerialExecutor executor) {
        List<String> codes = client.getLedgers().getCodes();
        for (long limit = maxPosition; ; ) {
            long[] positions = new long[codes.size()];
            for (int ledger = 0; ledger < positions.length; ledger++) {
                positions[ledger] = checkpoints.findAtOrBefore(codes.get(ledger), limit);
            }
            long position = Arrays.stream(positions).max().orElse(0);
            if (position == 0) {
                return 0;
            }
            if (IntStream.range(0, positions.length)
                    .allMatch(ledger -> positions[ledger] == position
                            || (positions[ledger] == 0 && isEmptyAt(client, ledger, position)))) {
                for (int ledger = 0; ledger < positions.length; ledger++) {
                    executor.getLedger(ledger).loadCheckpoint(checkpoints, codes.get(ledger), positions[ledger]);
                }
                executor.skipOperation(position, 0);
                return position;
            }
            limit = position - 1;
        }
    }

    private static boolean isEmptyAt(HexmoorClient client, int ledger, long position) {
        Reply.Totals totals = HexmoorClient.await(
                client.sendRequest(new Request.ReadTotals(position, ledger, ""), Reply.Totals.class));
        return totals.ledgers().getFirst().accountCount() == 0;
    }

    public List<ReplicaCheck> getUnreachableReplicas() {
        return replicas.stream().filter(replica -> replica.failure() != null).toList();
    }

    /** Throws IllegalStateException if some replica did not answer. */
    public void requireAllReplicas() {
        List<ReplicaCheck> unreachable = getUnreachableReplicas();
        if (!unreachable.isEmpty()) {
            throw new IllegalStateException(unreachable.size() + " replicas did not answer; the first: "
                    + unreachable.getFirst().ledger() + " on "
                    + unreachable.getFirst().nodeId());
        }
    }

    /** Prints each unreachable node and each mismatch kept, and then a summary if there is no mismatch. */
    public void printReport(PrintWriter out) {
        Map<String, List<ReplicaCheck>> unreachableByNode = getUnreachableReplicas().stream()
                .collect(Collectors.groupingBy(ReplicaCheck::nodeId, TreeMap::new, Collectors.toList()));
        unreachableByNode.forEach((nodeId, checks) -> out.println("NOT CHECKED: "
                + checks.stream().map(ReplicaCheck::ledger).collect(Collectors.joining(", ")) + " on " + nodeId
                + " did not answer (" + checks.getFirst().failure() + ")"));
        assumptions.forEach(assumption -> out.println("TRUSTED: " + assumption));
        mismatches.getDescriptions().forEach(description -> out.println("MISMATCH: " + description));
        if (mismatches.getCount() == 0) {
            int uncheckedCount = getUnreachableReplicas().size();
            out.printf(
                    Locale.ROOT,
                    "verified: %,d operations, and %,d accounts and all totals on %d of %d replicas, equal serial replay%s%n",
                    position - startPosition,
                    accountCount,
                    replicas.size() - uncheckedCount,
                    replicas.size(),
                    uncheckedCount == 0
                            ? ""
                            : "; " + uncheckedCount
                                    + " NOT CHECKED, which only --require-all-replicas treats as a failure");
        }
        out.flush();
    }
}
