package com.hexmoor.cli.verify;

import com.hexmoor.cli.verify.ReplicaVerifier.ReplicaCheck;
import com.hexmoor.client.HexmoorClient;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The result of comparing a whole cluster with a serial replay of its published order, at one position. */
public record Verification(long position, long accountCount, List<ReplicaCheck> replicas, Mismatches mismatches) {
    /** Verifies the cluster at its current position. It may be under load meanwhile. */
    public static Verification verifyCluster(HexmoorClient client, PrintWriter diagnostics) {
        long position = HexmoorClient.await(client.readPosition());
        SerialExecutor executor = new SerialExecutor();
        Mismatches mismatches = new Mismatches();
        new OrderVerifier(client, 0, executor, mismatches, _ -> {}).verifyThrough(position, diagnostics);
        List<ReplicaCheck> replicas = new ReplicaVerifier(client, executor, mismatches).verifyReplicas(diagnostics);
        long accountCount = IntStream.range(0, client.getLedgers().getCodes().size())
                .mapToLong(ledger -> executor.getLedger(ledger).getAccountCount())
                .sum();
        return new Verification(position, accountCount, replicas, mismatches);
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
        mismatches.getDescriptions().forEach(description -> out.println("MISMATCH: " + description));
        if (mismatches.getCount() == 0) {
            int uncheckedCount = getUnreachableReplicas().size();
            out.printf(
                    Locale.ROOT,
                    "verified: %,d operations, and %,d accounts and all totals on %d of %d replicas, equal serial replay%s%n",
                    position,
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
