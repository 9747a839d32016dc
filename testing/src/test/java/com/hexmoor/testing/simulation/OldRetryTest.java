package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.IdResults;
import com.hexmoor.server.simulation.ExpectedFailure;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries of transfers whose ids and records are archived. All transfers use the same two accounts, and even numbers. */
class OldRetryTest {
    private static final long PAYER = AccountUniverse.FUNDED_ACCOUNTS.getFirst();
    private static final long PAYEE = AccountUniverse.FUNDED_ACCOUNTS.getLast();
    private static final String FRESH_PROMISE = "a fresh transfer commits during an outage";
    private static final String RESULT_PROMISE = "a reused id is not refused while the archive is available";
    private static final String PASSING_PROMISE = "a retry delays only itself";
    private static final String RATE_PROMISE = "retries finish at the rate that the audit requires";

    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "checkpoint_interval_millis", "500",
            "history_segment_bytes", "4096",
            "history_local_bytes", "1",
            "id_partition_positions", "512"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();
    private final FinalAudit audit = new FinalAudit(cluster.context, cluster.workload.getAdmin());
    private boolean isOrdered = true;
    private long lastNumber;

    @Test
    void replicaReportsStalledRetriesOnceNoNodeHasAnArchiveUrl() {
        fillArchive(true);
        for (SimulatedMachine machine : cluster.context.getCluster().getMachines()) {
            ClusterConfig file = machine.getFileConfig();
            machine.crash();
            machine.setFileConfig(file.withSettings(file.settings().withOverrides(Map.of("archive_url", ""))));
            machine.start(NodeFactory::createNode);
            scheduler.runFor(3 * SECOND);
        }
        List<Call> retries = cluster.workload.submitOperations(cluster.workload.getAdmin(), createTransfers(50, 60));
        scheduler.runFor(20 * SECOND);
        assertThat(retries).noneMatch(Call::isFinished);
        assertThat(cluster.getMachine("ledger-usd-0").getStatus().problems())
                .anyMatch(problem -> problem.contains("waits for its id check"));
        assertThat(cluster.getMachine("ledger-usd-0").getStatus().warnings())
                .anyMatch(warning -> warning.contains("for the archive"));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void retriesDuringAnOutageDelayNoReadAndNoFreshTransfer(boolean hasOrderedIds, boolean doCallsHang) {
        fillArchive(hasOrderedIds);
        archive.setFailureProbability(1);
        archive.setCallNanos(doCallsHang ? 10 * SECOND : 0);
        scheduler.runFor(5 * SECOND);
        var retrier = new SimulatedClient(cluster.context, "admin", ClusterGenerator.ADMIN_TOKEN, 3000);
        List<Call> retries = cluster.workload.submitOperations(retrier, createTransfers(50, 350));

        for (int round = 0; round < 8; round++) {
            scheduler.runFor(SECOND);
            requireResults(submitFresh(20), 100 * MILLISECOND);
            requireCurrentReads();
        }
        // Unordered ids have digests, so their retries need no archive.
        assertThat(retries).allMatch(retry -> retry.isFinished() != hasOrderedIds);

        archive.setFailureProbability(0);
        archive.setCallNanos(0);
        cluster.requireFinished(60 * SECOND);
        audit.auditCluster();
    }

    @Test
    void retriesThatPrecedeTheDetectionOfAnOutageAreFewAndDelayNoFreshTransfer() {
        EmptyIdCovers.installInterceptor(cluster);
        fillArchive(true);
        archive.setFailureProbability(1);
        for (int start = 1; start < 1500; start += 50) {
            submitOperations(createTransfers(start, start + 50));
            scheduler.runFor(50 * MILLISECOND);
        }
        scheduler.runFor(10 * SECOND);

        requireResults(submitFresh(20), 100 * MILLISECOND);
        assertThat(cluster.getMachine("ledger-usd-0")
                        .getStatus()
                        .replicas()
                        .getFirst()
                        .waitingCount())
                .isBetween(256L, 600L);

        archive.setFailureProbability(0);
        cluster.requireFinished(30 * SECOND);
        audit.auditCluster();
    }

    @ParameterizedTest
    @CsvSource({"2000, 0", "400, 0", "2000, 20", "400, 20"})
    void retryOfARandomIdGetsItsResultDuringAnOutage(int laterTransferCount, long outageSeconds) {
        isOrdered = false;
        checkDebitAfterRetry(laterTransferCount, outageSeconds * SECOND);
    }

    /** The first ids count as ordered when their records are deleted, and as unordered when their partition is sealed. */
    @ParameterizedTest
    @ValueSource(longs = {100, 101})
    void unorderedIdInAnIntervalWithoutDigestsIsLookedUp(long retriedNumber) {
        requireResults(submitFresh(150), SECOND);
        scheduler.runFor(12 * SECOND);
        List<LedgerOperation> unordered = new ArrayList<>(LongStream.range(0, 2000)
                .mapToObj(index -> createTransfer(2 * index + 1, 1))
                .toList());
        Collections.shuffle(unordered, new Random(1));
        for (int start = 0; start < unordered.size(); start += 100) {
            requireResults(submitOperations(unordered.subList(start, start + 100)), SECOND);
            scheduler.runFor(SECOND / 4);
        }
        scheduler.runFor(12 * SECOND);
        archive.setFailureProbability(1);
        var retrier = new SimulatedClient(cluster.context, "admin", ClusterGenerator.ADMIN_TOKEN, 3000);

        List<Call> retries = cluster.workload.submitOperations(retrier, List.of(createTransfer(retriedNumber, 1)));
        scheduler.runFor(SECOND);

        assertThat(retries).as("the id has no digest").noneMatch(Call::isFinished);
        requireCurrentReads();
        requireResults(submitOperations(List.of(createTransfer(1001, 1))), SECOND);
        archive.setFailureProbability(0);
        requireResults(retries, 30 * SECOND);
        assertThat(retries.getFirst().getLastResult().duplicate()).isTrue();
        audit.auditCluster();
    }

    @Test
    void freshRandomIdsNeedNoLookup() {
        fillArchive(false);
        double lookupCount = countLookups();

        requireResults(submitFresh(500), 100 * MILLISECOND);

        assertThat(countLookups()).isEqualTo(lookupCount);
    }

    @Test
    void reusedRandomIdsAreAnsweredAfterARestartDuringAnOutage() {
        fillArchive(false);
        requireResults(submitFresh(100), SECOND);
        scheduler.runFor(2 * SECOND);
        archive.setFailureProbability(1);
        for (SimulatedMachine replica :
                cluster.context.findMachines(node -> !node.ledgers().isEmpty())) {
            replica.losePower();
            replica.start(NodeFactory::createNode);
            scheduler.runFor(2 * SECOND);
        }

        List<Call> calls =
                submitOperations(List.of(createTransfer(100, 1), createTransfer(102, 1), createTransfer(200, 2)));

        requireResults(calls, 200 * MILLISECOND);
        assertThat(calls)
                .map(call -> call.getLastResult().code())
                .containsExactly(ResultCode.COMMITTED, ResultCode.COMMITTED, ResultCode.ID_CONFLICT);
        archive.setFailureProbability(0);
        audit.auditCluster();
    }

    @Test
    void statementOfTheLatestTransferNeedsNoArchive() {
        fillArchive(false);
        archive.setFailureProbability(1);
        List<Call> latest = submitFresh(1);
        requireResults(latest, SECOND);
        long fromMillis = latest.getFirst().getLastResult().time().toEpochMilli();

        Reply reply = audit.sendRequests(List.of(
                        new Request.ReadStatement(Request.LATEST, 0, PAYEE, fromMillis, Long.MAX_VALUE, "", 10)))
                .getFirst();

        var balances = (Reply.Balances) audit.sendRequests(
                        List.of(new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, PAYEE)))))
                .getFirst();
        assertThat(((Reply.Statement) reply).entries())
                .extracting(Reply.Entry::balanceAfter)
                .containsExactly(balances.accounts().getFirst().balance());
    }

    @Test
    void logPageWithASequencedRetryOfARandomIdNeedsNoArchive() {
        fillArchive(false);
        requireResults(submitFresh(1), SECOND);
        long position = cluster.context.getHistory().getObservedPosition();
        archive.setFailureProbability(1);

        requireResults(submitOperations(createTransfers(50, 53)), 100 * MILLISECOND);

        assertThat(audit.sendRequests(List.of(new Request.ReadLog(position, 10))))
                .noneMatch(Reply.Failure.class::isInstance);
        archive.setFailureProbability(0);
        assertThat(countLoggedDuplicates()).isEqualTo(3);
    }

    @Test
    void retryAtTheStartOfAnOutageStallsNoFreshTransfer() {
        checkDebitAfterRetry(2000, 0);
    }

    @Test
    void retryOfAnUnsealedIdAtTheStartOfAnOutageStallsNoFreshTransfer() {
        checkDebitAfterRetry(400, 0);
    }

    @Test
    void retryThroughAGatewayThatReachesNoReplicaIsNotSequenced() {
        checkDebitAfterRetry(2000, 0, () -> {
            archive.setFailureProbability(1);
            SimulatedNetwork network = cluster.context.getCluster().getNetwork();
            int gateway = cluster.getMachine("gateway-0").getConfig().index();
            cluster.context
                    .findMachines(node -> !node.ledgers().isEmpty())
                    .forEach(replica ->
                            network.block(gateway, replica.getConfig().index()));
            scheduler.schedule(SECOND, network::heal);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void gatewayThatReachesNoReplicaAdmitsFreshRandomIds(boolean isRestarted) {
        fillArchive(false);
        SimulatedMachine gateway = cluster.getMachine("gateway-0");
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        cluster.context
                .findMachines(node -> node.ledgers().contains(0))
                .forEach(replica -> network.block(
                        gateway.getConfig().index(), replica.getConfig().index()));
        if (isRestarted) {
            gateway.crash();
            gateway.start(NodeFactory::createNode);
            requireResults(submitFresh(1), 5 * SECOND);
        }

        for (int round = 0; round < 15; round++) {
            requireResults(submitFresh(20), SECOND / 2);
            scheduler.runFor(SECOND);
        }
        requireResults(submitOperations(createTransfers(1, 20)), SECOND);
        network.heal();
        assertThat(countLoggedDuplicates()).isEqualTo(19);
    }

    @ParameterizedTest
    @ValueSource(longs = {150, 700})
    void gatewayWithSlowLinksToTheReplicasAdmitsFreshRandomIds(long delayMillis) {
        fillArchive(false);
        int gateway = cluster.getMachine("gateway-0").getConfig().index();
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        cluster.context
                .findMachines(
                        node -> node.role() == Role.RELAY || !node.ledgers().isEmpty())
                .forEach(peer ->
                        network.setRouteDelayNanos(gateway, peer.getConfig().index(), delayMillis * MILLISECOND));

        requireResults(submitFresh(20), (delayMillis + 100) * MILLISECOND);
    }

    @Test
    void gatewayWithoutIntervalsSequencesNoUnansweredRetry() {
        checkDebitAfterRetry(2000, 0, () -> {
            archive.setFailureProbability(1);
            SimulatedMachine gateway = cluster.getMachine("gateway-0");
            gateway.crash();
            SimulatedNetwork network = cluster.context.getCluster().getNetwork();
            cluster.context
                    .findMachines(node -> !node.ledgers().isEmpty())
                    .forEach(replica -> network.block(
                            gateway.getConfig().index(), replica.getConfig().index()));
            gateway.start(NodeFactory::createNode);
            scheduler.schedule(3 * SECOND, network::heal);
        });
    }

    @Test
    void laggingReplicaAdmitsNoArchivedRetry() {
        SimulatedMachine lagging = cluster.getMachine("ledger-usd-0");
        lagging.crash();
        checkDebitAfterRetry(2000, 3 * SECOND, () -> {
            archive.setFailureProbability(1);
            lagging.start(NodeFactory::createNode);
            // The replica stays behind, because each reply to its catch-up becomes a message without effect.
            List<MessageType> droppedTypes =
                    List.of(MessageType.SLICE, MessageType.HISTORY, MessageType.SNAPSHOT_MANIFEST);
            lagging.getRunningProcess().setMessageInterceptor(message -> {
                if (droppedTypes.contains(MessageType.peek(message))) {
                    message.getArray()[message.getOffset()] = (byte) MessageType.CLOSE_SNAPSHOT.getNumber();
                }
            });
        });
    }

    @Test
    void retryThroughARestartedGatewayStallsNoFreshTransfer() {
        checkDebitAfterRetry(2000, 0, () -> {
            archive.setFailureProbability(1);
            cluster.getMachine("gateway-0").crash();
            cluster.getMachine("gateway-0").start(NodeFactory::createNode);
        });
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "true, true", "false, true"})
    void noRetryOfAFloodAtTheStartOfAnOutageStaysUndecided(boolean hasOrderedIds, boolean doCallsHang) {
        fillArchive(hasOrderedIds);
        archive.setFailureProbability(1);
        archive.setCallNanos(doCallsHang ? 10 * SECOND : 0);
        for (int start = 1; start < 1500; start += 50) {
            submitOperations(createTransfers(start, start + 50));
            scheduler.runFor(50 * MILLISECOND);
        }
        scheduler.runFor(10 * SECOND);

        requireCurrentReads();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void retryDirectlyAfterTheFirstDeletionDoesNotStayUndecided(boolean hasOrderedIds) {
        isOrdered = hasOrderedIds;
        List<SimulatedMachine> replicas =
                cluster.context.findMachines(node -> node.ledgers().contains(0));
        BooleanSupplier hasSegment = () -> replicas.stream()
                .flatMap(replica -> replica.getDisk().listPaths().stream())
                .anyMatch(path -> path.contains("USD") && path.endsWith("0001.segment"));
        requireResults(submitFresh(400), SECOND);
        assertThat(scheduler.runUntil(hasSegment, SECOND)).isTrue();
        assertThat(scheduler.runUntil(() -> !hasSegment.getAsBoolean(), 30 * SECOND))
                .isTrue();

        archive.setFailureProbability(1);
        submitOperations(createTransfers(1, 400));
        scheduler.runFor(5 * SECOND);

        requireCurrentReads();
    }

    @Test
    void retryOfAnUnsealedIdLateInAnOutageStallsNoFreshTransfer() {
        checkDebitAfterRetry(400, 20 * SECOND);
    }

    @Test
    void retryOfASealedIdLateInAnOutageStallsNoFreshTransfer() {
        checkDebitAfterRetry(2000, 20 * SECOND);
    }

    @Test
    void retryOfASealedIdWithAProvisionalArchiveStallsNoFreshTransfer() {
        checkDebitAfterRetry(2000, 20 * SECOND, archive::unmountVolume);
    }

    @Test
    void recentRetryWaitsAtMostASecondForAnotherOperationsSearch() {
        fillArchive(true);
        requireResults(submitFresh(1), SECOND);
        checkWaitBehindHungSearch(createTransfer(lastNumber, 1));
    }

    @Test
    void freshTransferWaitsAtMostASecondForAnotherOperationsSearch() {
        fillArchive(true);
        checkWaitBehindHungSearch(createTransfer(lastNumber + 2, 1));
    }

    @Test
    @ExpectedFailure(PASSING_PROMISE)
    void freshTransferPassesTheSearchForAnArchivedOrderedId() {
        fillArchive(true);
        archive.setCallNanos(200 * MILLISECOND);

        List<Call> calls = submitOperations(List.of(createTransfer(100, 1), createTransfer(lastNumber + 2, 1)));

        assertThat(scheduler.runUntil(calls.getLast()::isFinished, 50 * MILLISECOND))
                .as(PASSING_PROMISE)
                .isTrue();
    }

    @Test
    void retriesFromARemoteArchiveMeetTheAuditsDeadline() {
        checkRetryRate(20 * MILLISECOND);
    }

    @Test
    void retriesFromAnArchiveWithoutLatencyMeetTheAuditsDeadline() {
        checkRetryRate(0);
    }

    /** The id is ordered, so it has no digest, and its partition is open, so only its record needs the archive. */
    @Test
    void aSlowRecordDelaysNoLaterTransferOfItsConnection() {
        for (int round = 0; round < 4; round++) {
            requireResults(submitFresh(100), SECOND);
            scheduler.runFor(SECOND / 4);
        }
        scheduler.runFor(12 * SECOND);
        archive.setCallNanos(3 * SECOND);
        scheduler.runFor(5 * SECOND);

        List<Call> calls = submitOperations(List.of(createTransfer(100, 1), createTransfer(1_000_000, 1)));

        requireResults(calls.subList(1, 2), 100 * MILLISECOND);
        scheduler.runFor(SECOND / 2);
        assertThat(calls.getFirst().isFinished())
                .as("the retry waits for its record")
                .isFalse();
        requireResults(calls, 60 * SECOND);
        assertThat(calls.getFirst().getLastResult().duplicate()).isTrue();
    }

    @Test
    void overtakenConflictGetsItsResult() {
        assertThat(submitArchivedIdOnce(2, true).code()).isEqualTo(ResultCode.ID_CONFLICT);
    }

    @Test
    void conflictWithoutALaterTransferGetsItsResult() {
        assertThat(submitArchivedIdOnce(2, false).code()).isEqualTo(ResultCode.ID_CONFLICT);
    }

    @Test
    void overtakenDuplicateGetsItsResult() {
        assertThat(submitArchivedIdOnce(1, true).duplicate()).isTrue();
    }

    @Test
    void siblingTakesTheResultsOfTheReplicasThatAnsweredTheLookups() {
        fillArchive(true);
        requireResultsInAnOutageAfterTheLookups();
    }

    /** In the first reply that each replica gets, a conflict is reported as a repeat. */
    @Test
    void oneSiblingsWrongIdResultIsNotTaken() {
        fillArchive(true);
        var misinformedNodes = new HashSet<String>();
        for (SimulatedMachine replica :
                cluster.context.findMachines(node -> node.ledgers().contains(0))) {
            replica.getRunningProcess().setMessageInterceptor(message -> {
                if (MessageType.peek(message) == MessageType.ID_RESULTS
                        && message.getRemaining() > 2
                        && misinformedNodes.add(replica.getConfig().id())) {
                    MessageType.read(message);
                    int ledger = message.readVarintAsInt();
                    IdResults.Builder reply = SchemaMessages.parseBody(IdResults.parser(), message).toBuilder();
                    int lastIndex = reply.getResultsCount() - 1;
                    reply.setResults(
                            lastIndex, reply.getResults(lastIndex).toBuilder().setHasEqualContent(true));
                    ByteWriter altered = SchemaMessages.encodeMessage(ledger, reply.build());
                    message.wrap(altered.getArray(), 0, altered.getLength());
                }
            });
        }
        requireResultsInAnOutageAfterTheLookups();
        assertThat(misinformedNodes).isNotEmpty();
    }

    /** The sequencers are paused so that the outage starts between the lookups and the execution. */
    private void requireResultsInAnOutageAfterTheLookups() {
        List<SimulatedMachine> sequencers = Stream.of(0, 1, 2)
                .map(zone -> cluster.getMachine("sequencer-" + zone))
                .toList();
        sequencers.forEach(SimulatedMachine::pause);
        List<Call> calls =
                submitOperations(List.of(createTransfer(99, 1), createTransfer(101, 1), createTransfer(200, 2)));
        scheduler.runFor(60 * MILLISECOND);
        archive.setFailureProbability(1);
        sequencers.forEach(SimulatedMachine::resume);

        requireResults(calls, 2 * SECOND);
        assertThat(calls.stream().map(call -> call.getLastResult().code()))
                .containsExactly(ResultCode.COMMITTED, ResultCode.COMMITTED, ResultCode.ID_CONFLICT);
        scheduler.runFor(SECOND);
        SimulatedMachine restarted = cluster.getMachine("ledger-usd-1");
        restarted.losePower();
        restarted.start(NodeFactory::createNode);
        audit.waitForAgreement(problem -> problem.startsWith("Cannot use the archive"));

        archive.setFailureProbability(0);
        audit.auditCluster();
    }

    @ParameterizedTest
    @CsvSource({"true, true, 1", "false, true, 301", "false, false, 301"})
    void onlyOldRetriesStayOutOfTheLog(boolean hasOrderedIds, boolean hasCover, int expectedDuplicateCount) {
        if (!hasCover) {
            EmptyIdCovers.installInterceptor(cluster);
        }
        fillArchive(hasOrderedIds);
        requireResults(submitFresh(5), SECOND);
        requireResults(submitOperations(List.of(createTransfer(lastNumber, 1))), SECOND);
        assertThat(countLoggedDuplicates()).isEqualTo(Math.min(1, expectedDuplicateCount));

        for (int start = 1; start < 1000; start += 100) {
            requireResults(submitOperations(createTransfers(start, start + 100)), SECOND);
        }
        assertThat(countLoggedDuplicates()).isEqualTo(expectedDuplicateCount);
    }

    @Test
    void lookupsEndSoonAfterTheLastOldRetry() {
        // A gateway looks up each attempt at an opening that precedes its first report.
        double setupLookupCount =
                cluster.getMachine("gateway-0").getRunningProcess().sumMetric("hexmoor_gateway_id_lookups_total");
        assertThat(setupLookupCount)
                .isLessThanOrEqualTo(cluster.workload.getCalls().stream()
                        .mapToInt(SimulatedClient.Call::getAttemptCount)
                        .sum());
        EmptyIdCovers.installInterceptor(cluster);
        fillArchive(false);
        requireResults(submitOperations(createTransfers(1, 600)), SECOND);
        scheduler.runFor(SECOND);
        for (int round = 0; round < 12; round++) {
            requireResults(submitFresh(100), SECOND);
        }

        assertThat(cluster.getMachine("gateway-0").getRunningProcess().sumMetric("hexmoor_gateway_id_lookups_total"))
                .isEqualTo(setupLookupCount + 600);
    }

    /** Retries an archived debit outageNanos into an outage. The account's balance covers only one more debit. */
    private void checkDebitAfterRetry(int laterTransferCount, long outageNanos) {
        checkDebitAfterRetry(laterTransferCount, outageNanos, () -> archive.setFailureProbability(1));
    }

    private void checkDebitAfterRetry(int laterTransferCount, long outageNanos, Runnable startOutage) {
        long account = 4_000_000;
        LedgerOperation original = Transfer.of(createId(1), "USD", account, PAYEE, 1);
        requireResults(submitOperations(List.of(new AccountOpening("USD", account, 2, 0), original)), SECOND);
        for (int count = 0; count < laterTransferCount; count += 100) {
            requireResults(submitFresh(100), SECOND);
            scheduler.runFor(SECOND / 4);
        }
        scheduler.runFor(12 * SECOND);
        startOutage.run();
        scheduler.runFor(outageNanos);
        var retrier = new SimulatedClient(cluster.context, "admin", ClusterGenerator.ADMIN_TOKEN, 3000);
        List<Call> retries = cluster.workload.submitOperations(retrier, List.of(original));
        scheduler.runFor(SECOND);
        assertThat(retries).allMatch(retry -> retry.isFinished() != isOrdered);
        Call fresh = submitOperations(List.of(Transfer.of(createId(lastNumber + 2), "USD", account, PAYEE, 1)))
                .getFirst();
        assertThat(scheduler.runUntil(fresh::isFinished, 25 * SECOND))
                .as(FRESH_PROMISE)
                .isTrue();
        assertThat(fresh.getLastResult().isCommitted()).isTrue();
    }

    /** Returns the first result of an archived id that is sent with amount. The original's amount is 1. */
    private Result submitArchivedIdOnce(long amount, boolean hasLaterTransfer) {
        // Only an ordered id has no digest, so that its lookup waits for the archive.
        fillArchive(true);
        archive.setCallNanos(30 * MILLISECOND);
        var results = new ArrayList<Result>();
        var items = new ArrayList<Connection.Item>();
        items.add(new Connection.Item(createTransfer(100, amount), results::add));
        if (hasLaterTransfer) {
            items.add(new Connection.Item(createTransfer(lastNumber + 2, 1), _ -> {}));
        }
        int gatewayIndex = cluster.getMachine("gateway-0").getConfig().index();
        new FrameConnection(cluster.context, gatewayIndex, ClusterGenerator.ADMIN_TOKEN).submitItems(items, 10_000);

        // A search may be refused after 1 s.
        assertThat(scheduler.runUntil(() -> !results.isEmpty(), 900 * MILLISECOND))
                .isTrue();
        assertThat(results.getFirst().code()).as(RESULT_PROMISE).isNotEqualTo(ResultCode.OVERLOADED);
        return results.getFirst();
    }

    /** Submits operation behind the retry of an archived id, on a connection whose ids are all looked up. */
    private void checkWaitBehindHungSearch(LedgerOperation operation) {
        requireResults(submitOperations(createTransfers(1, 401)), SECOND);
        archive.setFailureProbability(1);
        archive.setCallNanos(10 * SECOND);
        List<Call> calls = submitOperations(List.of(createTransfer(1400, 1), operation));

        assertThat(scheduler.runUntil(calls.getLast()::isFinished, SECOND + 100 * MILLISECOND))
                .as("a later operation waits at most 1 s")
                .isTrue();
        assertThat(calls.getFirst().isFinished()).isFalse();
    }

    /** The largest audit had 2,910,900 final retries for its deadline of 300 s. This requires the same rate. */
    private void checkRetryRate(long archiveCallNanos) {
        fillArchive(true);
        archive.setCallNanos(archiveCallNanos);
        List<Call> retries = submitOperations(createTransfers(1, 1501));
        long timeoutNanos = 300 * SECOND * retries.size() / 2_910_900;
        assertThat(scheduler.runUntil(cluster.workload::isFinished, timeoutNanos))
                .as(RATE_PROMISE)
                .isTrue();
    }

    private double countLookups() {
        return cluster.getMachine("gateway-0").getRunningProcess().sumMetric("hexmoor_gateway_id_lookups_total");
    }

    private long countLoggedDuplicates() {
        return audit.auditCluster().stream()
                .filter(entry -> entry.result().duplicate())
                .count();
    }

    private void fillArchive(boolean hasOrderedIds) {
        isOrdered = hasOrderedIds;
        for (int round = 0; round < 20; round++) {
            requireResults(submitFresh(100), SECOND);
            scheduler.runFor(SECOND / 4);
        }
        scheduler.runFor(12 * SECOND);
        assertThat(cluster.getMachine("ledger-usd-0").getDisk().listPaths())
                .noneMatch(path -> path.contains("0200-") || path.endsWith("0005.segment"));
    }

    private void requireCurrentReads() {
        long startNanos = scheduler.getNowNanos();
        long position = cluster.context.getHistory().getObservedPosition();
        assertThat(audit.sendRequests(List.of(
                        new Request.ReadBalances(Request.LATEST, List.of(new Request.AccountKey(0, PAYER))),
                        new Request.ReadTotals(Request.LATEST, Request.ALL_LEDGERS, ""),
                        new Request.ReadLog(position, 1))))
                .noneMatch(Reply.Failure.class::isInstance);
        assertThat(scheduler.getNowNanos() - startNanos).isLessThan(SECOND / 2);
    }

    private void requireResults(List<Call> calls, long timeoutNanos) {
        scheduler.runUntil(() -> calls.stream().allMatch(Call::isFinished), timeoutNanos);
        assertThat(calls).allMatch(Call::isFinished);
    }

    private List<Call> submitFresh(int count) {
        lastNumber += 2L * count;
        return submitOperations(createTransfers(lastNumber / 2 - count + 1, lastNumber / 2 + 1));
    }

    private List<Call> submitOperations(List<LedgerOperation> operations) {
        return cluster.workload.submitOperations(cluster.workload.getAdmin(), operations);
    }

    private List<LedgerOperation> createTransfers(long fromIndex, long toIndex) {
        return LongStream.range(fromIndex, toIndex)
                .mapToObj(index -> createTransfer(2 * index, 1))
                .toList();
    }

    /** Every third number gives a transfer on both ledgers. */
    private LedgerOperation createTransfer(long number, long amount) {
        Leg[] legs = Stream.of("USD", "EUR")
                .limit(number % 3 == 0 ? 2 : 1)
                .flatMap(ledger -> Stream.of(new Leg(ledger, PAYER, -amount), new Leg(ledger, PAYEE, amount)))
                .toArray(Leg[]::new);
        return Transfer.of(createId(number), legs);
    }

    private TransferId createId(long number) {
        return isOrdered ? TransferId.of(number) : new TransferId(BitMixer.mix(number), BitMixer.mix(-number));
    }
}
