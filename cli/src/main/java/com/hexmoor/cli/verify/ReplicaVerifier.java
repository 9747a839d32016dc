package com.hexmoor.cli.verify;

import static com.hexmoor.client.HexmoorClient.await;

import com.hexmoor.cli.io.Progress;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountState;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.ResultCode;
import java.io.PrintWriter;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares every account and total of every replica with a serial replay, at the replay's last position. */
public final class ReplicaVerifier {
    /** Each scan holds a sorted snapshot on its node and a page at the gateway. */
    private static final int MAX_CONCURRENT_NODES = 24;

    private static final Duration REACHABILITY_TIMEOUT = Duration.ofSeconds(3);

    /** One replica's check; failure is null if the replica answered every request. */
    public record ReplicaCheck(
            String nodeId, String ledger, @Nullable String failure) {}

    private final HexmoorClient client;
    private final LedgerCodes ledgers;
    private final List<SerialLedger> expectedLedgers;
    private final long position;
    private final Mismatches mismatches;

    public ReplicaVerifier(HexmoorClient client, SerialExecutor executor, Mismatches mismatches) {
        this.client = client;
        this.ledgers = client.getLedgers();
        this.expectedLedgers = IntStream.range(0, ledgers.getCodes().size())
                .mapToObj(executor::getLedger)
                .toList();
        this.position = executor.getLastPosition();
        this.mismatches = mismatches;
    }

    /** Returns a check for each replica. A ledger of which no replica answers counts as a mismatch. */
    public List<ReplicaCheck> verifyReplicas(PrintWriter diagnostics) {
        List<Reply.NodeInfo> nodes = await(client.sendRequest(new Request.ListNodes(), Reply.Nodes.class))
                .nodes();
        long accountCount = nodes.stream()
                .flatMap(node -> node.ledgers().stream())
                .mapToLong(ledger -> expectedLedgers.get(ledger).getAccountCount())
                .sum();
        Progress progress = new Progress(diagnostics, "replica accounts compared", accountCount);
        List<CompletableFuture<List<ReplicaCheck>>> nodeChecks;
        try (ExecutorService threads = Executors.newFixedThreadPool(MAX_CONCURRENT_NODES)) {
            nodeChecks = nodes.stream()
                    .map(node -> CompletableFuture.supplyAsync(() -> verifyNode(node, progress), threads))
                    .toList();
        }
        List<ReplicaCheck> checks =
                nodeChecks.stream().flatMap(future -> future.join().stream()).toList();
        Set<String> checkedLedgers = checks.stream()
                .filter(check -> check.failure() == null)
                .map(ReplicaCheck::ledger)
                .collect(Collectors.toSet());
        for (String ledger : ledgers.getCodes()) {
            if (!checkedLedgers.contains(ledger)) {
                mismatches.addMismatch("no replica of " + ledger + " answered, so its balances are not verified");
            }
        }
        return checks;
    }

    /** After one failure the node's other replicas are skipped, so that a dead node costs one timeout. */
    private List<ReplicaCheck> verifyNode(Reply.NodeInfo node, Progress progress) {
        List<ReplicaCheck> checks = new ArrayList<>();
        String failure = null;
        for (int ledger : node.ledgers()) {
            try {
                if (failure == null) {
                    compareTotals(node.id(), ledger);
                    compareAccounts(node.id(), ledger, progress);
                }
            } catch (HexmoorException e) {
                if (!e.getCode().isRetryable()) {
                    throw e;
                }
                failure = e.getCode() + ": " + e.getMessage();
            }
            checks.add(new ReplicaCheck(node.id(), ledgers.getCode(ledger), failure));
        }
        return checks;
    }

    private void compareAccounts(String nodeId, int ledger, Progress progress) {
        SerialLedger expected = expectedLedgers.get(ledger);
        long previousNumber = -1;
        long listedCount = 0;
        CompletableFuture<Reply.Accounts> pending = requestAccounts(nodeId, ledger, 0);
        while (pending != null) {
            Reply.Accounts page = await(pending);
            pending = page.nextAccount() < 0 ? null : requestAccounts(nodeId, ledger, page.nextAccount());
            for (AccountRecord actual : page.accounts()) {
                if (actual.number() <= previousNumber) {
                    addMismatch(nodeId, ledger, "lists account " + actual.number() + " after " + previousNumber);
                }
                previousNumber = actual.number();
                compareAccount(nodeId, ledger, actual);
            }
            listedCount += page.accounts().size();
            progress.addCount(page.accounts().size());
        }
        compareValue(nodeId, ledger, "listed accounts", listedCount, (long) expected.getAccountCount());
    }

    private CompletableFuture<Reply.Accounts> requestAccounts(String nodeId, int ledger, long firstAccount) {
        return client.sendRequest(
                new Request.ListAccounts(position, ledger, firstAccount, FrameLimits.MAX_ITEMS, nodeId),
                Reply.Accounts.class);
    }

    private void compareAccount(String nodeId, int ledger, AccountRecord actual) {
        SerialLedger.Account expected = expectedLedgers.get(ledger).findAccount(actual.number());
        if (expected == null) {
            addMismatch(nodeId, ledger, "has account " + actual.number() + ", which serial replay never opened");
        } else if (!expected.equals(SerialLedger.Account.fromRecord(actual))) {
            String account = "account " + actual.number() + " ";
            compareValue(nodeId, ledger, account + "balance", actual.balance(), expected.balance());
            compareValue(nodeId, ledger, account + "held", actual.held(), expected.held());
            compareValue(nodeId, ledger, account + "incoming", actual.incoming(), expected.incoming());
            compareValue(
                    nodeId, ledger, account + "overdraft_limit", actual.overdraftLimit(), expected.overdraftLimit());
            compareValue(
                    nodeId,
                    ledger,
                    account + "state",
                    AccountState.fromNumber(actual.state()),
                    AccountState.fromNumber(expected.state()));
        }
    }

    private void compareTotals(String nodeId, int ledger) {
        Reply.LedgerTotal actual = fetchTotals(nodeId, ledger).ledgers().getFirst();
        SerialLedger expected = expectedLedgers.get(ledger);
        BigInteger issued = expected.getIssued();
        compareValue(nodeId, ledger, "account_count", actual.accountCount(), (long) expected.getAccountCount());
        compareValue(nodeId, ledger, "issued", actual.issued(), issued);
        compareValue(nodeId, ledger, "total", actual.total(), issued);
    }

    /** A node that the gateway cannot reach is abandoned quickly; one that is only slow gets the client's timeout. */
    private Reply.Totals fetchTotals(String nodeId, int ledger) {
        Request request = new Request.ReadTotals(position, ledger, nodeId);
        try {
            return await(client.withTimeout(REACHABILITY_TIMEOUT).sendRequest(request, Reply.Totals.class));
        } catch (HexmoorException e) {
            if (e.getCode() != ResultCode.TIMEOUT && e.getCode() != ResultCode.OVERLOADED) {
                throw e;
            }
            return await(client.sendRequest(request, Reply.Totals.class));
        }
    }

    private <T> void compareValue(String nodeId, int ledger, String name, T actual, T expected) {
        if (!actual.equals(expected)) {
            addMismatch(nodeId, ledger, "has " + name + "=" + actual + ", but serial replay gives " + expected);
        }
    }

    private void addMismatch(String nodeId, int ledger, String problem) {
        mismatches.addMismatch(ledgers.getCode(ledger) + " on " + nodeId + " at position " + position + " " + problem);
    }
}
