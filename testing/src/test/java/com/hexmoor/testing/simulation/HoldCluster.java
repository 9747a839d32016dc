package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A {@link StartedCluster} for tests of USD holds and of the history around them. */
final class HoldCluster {
    /** The replicas delete each segment within seconds. */
    static final Map<String, String> ARCHIVE_SETTINGS = Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "history_segment_bytes", "4096",
            "history_local_bytes", "0",
            "history_page_bytes", "4096",
            "checkpoint_interval_millis", "500");

    static final long PAYEE = AccountUniverse.PROBE_ACCOUNTS.getFirst();

    final StartedCluster started;
    final SimulationContext context;
    final BlockingClient admin;

    private final Scheduler scheduler;
    private long nextId = 1L << 40;

    HoldCluster(Map<String, String> settings) {
        started = new StartedCluster(settings);
        context = started.context;
        scheduler = context.getScheduler();
        admin = new BlockingClient(context, ClusterGenerator.ADMIN_TOKEN);
    }

    int getGatewayIndex() {
        return started.getMachine("gateway-0").getConfig().index();
    }

    /** Returns the post of each hold. deadlineNanos is a time of the scheduler. */
    List<ResolutionItem> commitHolds(long payer, int holdCount, long deadlineNanos) {
        Instant until = Instant.ofEpochMilli(SimulatedProcess.getTrueEpochMillis(scheduler)
                + (deadlineNanos - scheduler.getNowNanos()) / MILLISECOND);
        long firstId = nextId;
        List<Result> results =
                commitOperations(holdCount, () -> createPayment(payer).withHold(until, null));
        return IntStream.range(0, holdCount)
                .mapToObj(index -> new ResolutionItem(0, results.get(index).position(), 0, firstId + index, true, 0))
                .toList();
    }

    void commitPayments(int paymentCount) {
        commitOperations(paymentCount, () -> createPayment(AccountUniverse.FUNDED_ACCOUNTS.getFirst()));
    }

    /** Afterwards only the archive has the operations so far. */
    void waitUntilArchived() {
        for (int round = 0; round < 3; round++) {
            commitPayments(200);
            scheduler.runFor(5 * SECOND);
        }
        assertThat(started.getMachine("ledger-usd-0").getDisk().listPaths())
                .filteredOn(path -> path.endsWith(".segment"))
                .hasSizeLessThan(3);
    }

    /** Commits a hold of payer, which must be released within the promised second. */
    void requirePromptExpiry(long payer) {
        commitHolds(payer, 1, scheduler.getNowNanos() + 500 * MILLISECOND);
        scheduler.runFor(1500 * MILLISECOND);
        assertThat(countOpenHolds(payer)).isZero();
    }

    /** Counts up to 1,000. */
    int countOpenHolds(long account) {
        return ((Reply.Holds) admin.sendRequest(new Request.ListHolds(0, account, 0, 1000)))
                .parts()
                .size();
    }

    private Transfer createPayment(long payer) {
        return Transfer.of(TransferId.of(nextId++), "USD", payer, PAYEE, 1);
    }

    private List<Result> commitOperations(int operationCount, Supplier<LedgerOperation> createOperation) {
        List<SimulatedClient.Call> calls = started.workload.submitOperations(
                started.workload.getAdmin(),
                Stream.generate(createOperation).limit(operationCount).toList());
        started.requireFinished(8 * SECOND);
        List<Result> results =
                calls.stream().map(SimulatedClient.Call::getLastResult).toList();
        assertThat(results).allMatch(Result::isCommitted);
        return results;
    }
}
