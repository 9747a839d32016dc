package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.RetryProtocol;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedDisk.PageCache;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many retries of random ids whose records are on the local disks, with a fresh transfer behind them on the same connection. */
class RetryFloodTest {
    private static final int RETRY_COUNT = 300;

    /** The last block of the history is always in memory. */
    private static final int TRANSFER_COUNT = 2 * RETRY_COUNT;

    private StartedCluster cluster;
    private Scheduler scheduler;
    private FrameConnection connection;
    private final List<Result> retryResults = new ArrayList<>();
    private long lastNumber = TRANSFER_COUNT;

    @Test
    void freshTransferPassesRetriesWhoseRecordsAreSlow() {
        startCluster("0");
        delayTasks("id-retry", 500 * MILLISECOND);

        submitRetries();
        requireFreshCommit(60 * MILLISECOND);

        assertThat(retryResults).isEmpty();
        requireDuplicates(RETRY_COUNT);
    }

    @Test
    void retriesAboveTheLimitAreRefusedAndNoFreshTransferIs() {
        startCluster("0");
        delayTasks("id-retry", 600 * SECOND);

        for (int round = 0; round < 20; round++) {
            submitRetries();
            requireFreshCommit(60 * MILLISECOND);
        }

        assertThat(retryResults).isNotEmpty().allMatch(result -> result.code() == ResultCode.OVERLOADED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void pausedReplicaDelaysTheLookupOfAFreshTransferBriefly(int zone) {
        startCluster("0");
        requireFreshCommit(60 * MILLISECOND);

        cluster.getMachine("ledger-usd-" + zone).pause();

        requireFreshCommit(60 * MILLISECOND);
    }

    @Test
    void retriesAreRefusedOnceAPaymentIsDelayed() {
        startCluster("0");
        delayLookups(40 * MILLISECOND);
        delayTasks("id-retry", 50 * MILLISECOND);
        submitRetries();
        requireDuplicates(RETRY_COUNT);
        retryResults.clear();

        requireFreshCommit(SECOND);
        submitRetries();
        requireFreshCommit(SECOND);

        scheduler.runFor(SECOND);
        assertThat(retryResults)
                .extracting(Result::code)
                .contains(ResultCode.OVERLOADED, ResultCode.COMMITTED)
                .hasSize(RETRY_COUNT);
    }

    @Test
    void replicasReadNoRecordsForRetriesThatAreShed() {
        startCluster("0");
        delayTasks("id-retry", 500 * MILLISECOND);
        Set<Long> reportedPositions = new HashSet<>();
        cluster.getMachine("gateway-0")
                .getRunningProcess()
                .setMessageInterceptor(message -> addOriginalPositions(message, reportedPositions));
        submitRetries();
        scheduler.runFor(50 * MILLISECOND);
        delayLookups(40 * MILLISECOND);
        long freshPosition = requireFreshCommit(SECOND).position();

        submitRetries(RETRY_COUNT + 1, RETRY_COUNT + 100);
        scheduler.runFor(4 * SECOND);

        assertThat(retryResults)
                .filteredOn(result -> result.code() == ResultCode.OVERLOADED)
                .hasSize(100);
        // The second replica gets the fresh transfer's lookup after its commit.
        reportedPositions.remove(freshPosition);
        assertThat(reportedPositions).hasSize(RETRY_COUNT);
    }

    @Test
    void sequencedRetriesAreResolvedAheadOfExecution() {
        startSequencedFlood();
        double checkCount = countColdChecks();

        submitRetries();

        requireDuplicates(2 * RETRY_COUNT);
        assertThat(countColdChecks()).isEqualTo(checkCount).isPositive();
    }

    @Test
    void hungSearchesAheadOfExecutionDoNotStopAFreshTransfer() {
        startSequencedFlood();
        delayTasks("id-check", 600 * SECOND);

        submitRetries();

        requireFreshCommit(200 * MILLISECOND);
    }

    /** No connection counts as resending, so every retry is sequenced. The first ones miss the page cache, and enable the searches. */
    private void startSequencedFlood() {
        startCluster("4096");
        cluster.context
                .findMachines(node -> node.ledgers().contains(0))
                .forEach(machine -> machine.getDisk().setPageCache(PageCache.EMPTY));
        submitRetries();
        requireDuplicates(RETRY_COUNT);
    }

    private void startCluster(String lookupRetryCount) {
        cluster = new StartedCluster(
                Map.of("gateway_lookup_retries", lookupRetryCount, "checkpoint_interval_millis", "500"));
        scheduler = cluster.context.getScheduler();
        cluster.workload.submitOperations(
                cluster.workload.getAdmin(),
                LongStream.rangeClosed(1, TRANSFER_COUNT)
                        .mapToObj(RetryFloodTest::createTransfer)
                        .toList());
        cluster.requireFinished(5 * SECOND);
        scheduler.runFor(3 * SECOND);
        // A restart leaves the records only on disk.
        for (SimulatedMachine replica :
                cluster.context.findMachines(node -> node.ledgers().contains(0))) {
            replica.crash();
            replica.start(NodeFactory::createNode);
            scheduler.runFor(2 * SECOND);
        }
        connection = new FrameConnection(
                cluster.context, cluster.getMachine("gateway-0").getConfig().index(), ClusterGenerator.ADMIN_TOKEN);
        scheduler.runFor(SECOND);
    }

    private void delayLookups(long delayNanos) {
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        int gateway = cluster.getMachine("gateway-0").getConfig().index();
        cluster.context
                .findMachines(node -> node.ledgers().contains(0))
                .forEach(replica ->
                        network.setRouteDelayNanos(gateway, replica.getConfig().index(), delayNanos));
    }

    private static void addOriginalPositions(ByteReader message, Set<Long> positions) {
        var in = new ByteReader().wrap(message.getArray(), message.getOffset(), message.getRemaining());
        if (MessageType.read(in) != MessageType.ORIGINALS) {
            return;
        }
        in.readVarint();
        in.readBoolean();
        while (in.hasRemaining()) {
            in.readVarint();
            int status = in.readByte();
            if (status == RetryProtocol.EXECUTED_POSITION) {
                in.readVarint();
            } else if (status == RetryProtocol.DUPLICATE) {
                in.readVarint();
                positions.add(in.readVarint());
                in.readVarint();
            }
        }
    }

    private void delayTasks(String queueName, long delayNanos) {
        cluster.context
                .findMachines(node -> node.ledgers().contains(0))
                .forEach(machine -> machine.getRunningProcess().delayTasks(queueName, delayNanos));
    }

    private void submitRetries() {
        submitRetries(1, RETRY_COUNT);
    }

    private void submitRetries(long firstNumber, long lastRetriedNumber) {
        connection.submitItems(
                LongStream.rangeClosed(firstNumber, lastRetriedNumber)
                        .mapToObj(number -> new Connection.Item(createTransfer(number), retryResults::add))
                        .toList(),
                10_000);
    }

    private Result requireFreshCommit(long timeoutNanos) {
        var results = new ArrayList<Result>();
        connection.submitItems(List.of(new Connection.Item(createTransfer(++lastNumber), results::add)), 10_000);
        scheduler.runUntil(() -> !results.isEmpty(), timeoutNanos);
        assertThat(results).singleElement().matches(result -> result.isCommitted() && !result.duplicate());
        return results.getFirst();
    }

    private void requireDuplicates(int expectedCount) {
        scheduler.runUntil(() -> retryResults.size() == expectedCount, 5 * SECOND);
        assertThat(retryResults).hasSize(expectedCount).allMatch(Result::duplicate);
    }

    private double countColdChecks() {
        return cluster.getMachine("ledger-usd-0").getRunningProcess().sumMetric("hexmoor_replica_id_cold_checks_total");
    }

    private static LedgerOperation createTransfer(long number) {
        List<Long> accounts = AccountUniverse.FUNDED_ACCOUNTS;
        return Transfer.of(
                new TransferId(BitMixer.mix(number), BitMixer.mix(-number)),
                "USD",
                accounts.getFirst(),
                accounts.getLast(),
                1);
    }
}
