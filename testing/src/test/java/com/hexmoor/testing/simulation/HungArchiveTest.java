package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.FetchOutcomes;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedProcess;
import com.hexmoor.testing.simulation.SimulatedClient.Call;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

/** The replica in the gateway's zone cannot use the archive, while its siblings can. */
class HungArchiveTest {
    private final StartedCluster cluster = new StartedCluster(Map.of(
            "archive_url", "file:/archive",
            "archive_interval_millis", "500",
            "checkpoint_interval_millis", "500",
            "history_segment_bytes", "4096",
            "history_local_bytes", "1"));
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final SimulatedArchive archive = cluster.context.getCluster().getArchive();

    /** Applies a fault to the shared archive for the duration of one call from ledger-usd-0. */
    private Runnable applyFault = () -> {};

    @BeforeEach
    void fillArchive() {
        SimulatedMachine replica = cluster.getMachine("ledger-usd-0");
        replica.crash();
        cluster.context.getCluster().setNodeArchive(replica.getConfig().index(), createFaultyView());
        replica.start(NodeFactory::createNode);
        for (int round = 0; round < 20; round++) {
            cluster.submitTransfers(100);
            scheduler.runFor(SECOND / 4);
        }
        cluster.requireFinished(SECOND);
        scheduler.runFor(15 * SECOND);
    }

    @Test
    void queryLeavesAReplicaWhoseArchiveHangs() {
        applyFault = () -> archive.setCallNanos(60 * SECOND);
        requireArchivedPage();
    }

    @Test
    void queryLeavesAReplicaWhoseArchiveFails() {
        applyFault = () -> archive.setFailureProbability(1);
        requireArchivedPage();
    }

    @Test
    void clientSeesNoCauseOfAnArchiveFailure() {
        applyFault = () -> archive.setFailureProbability(1);
        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequest(new Request.ReadTotals(200, 0, "ledger-usd-0"), replies::add);
        scheduler.runFor(3 * SECOND);

        assertThat(replies)
                .containsExactly(new Reply.Failure(
                        ErrorCode.LEDGER_UNAVAILABLE, "replicas of ledger=USD cannot read the requested data now"));
        assertThat(cluster.context.getCluster().getLogEvents())
                .anyMatch(event -> event.name().equals("query_refused")
                        && event.fields().toString().contains("cannot read its history"));
    }

    @Test
    void confirmationLeavesAReplicaWhoseArchiveHangs() {
        List<LedgerOperation> originals = archiveUsdTransfers();
        delayConfirmingReplica(originals.get(1000), 60 * SECOND);

        Call retry = submitRetry(originals.get(500));

        assertThat(scheduler.runUntil(retry::isFinished, SECOND / 4))
                .as("another sibling confirms the original")
                .isTrue();
        assertThat(retry.getLastResult().duplicate()).isTrue();
    }

    @Test
    void hedgedConfirmationAwaitsTheOnlySiblingThatCanAnswer() {
        List<LedgerOperation> originals = archiveUsdTransfers();
        delayConfirmingReplica(originals.get(1000), SECOND);
        cluster.context
                .findMachines(node -> node.ledgers().contains(0)
                        && !List.of("ledger-usd-0", "ledger-usd-1").contains(node.id()))
                .forEach(SimulatedMachine::crash);
        scheduler.runFor(5 * SECOND);

        Call retry = submitRetry(originals.get(500));

        assertThat(scheduler.runUntil(retry::isFinished, SECOND * 9 / 10))
                .as("an original is not returned while a sibling still searches")
                .isFalse();
        cluster.requireFinished(5 * SECOND);
    }

    @Test
    void fetchesOfArchivedOutcomesDelayNoLocalOutcome() {
        cluster.submitTransfers(1);
        cluster.requireFinished(SECOND);
        scheduler.runFor(SECOND);
        long localPosition = cluster.getDecidedPosition();
        long archivedPosition = 200;
        var recorder = new OutcomeRecorder();
        SimulatedMachine requester = cluster.getMachine("ledger-eur-0");
        requester.crash();
        requester.start(_ -> recorder);
        scheduler.runFor(SECOND);
        fetchOutcomes(requester, archivedPosition, localPosition);
        assertThat(recorder.positions).containsExactlyInAnyOrder(archivedPosition, localPosition);

        // This position is in a segment that the first request has not cached.
        long uncachedPosition = 1000;
        applyFault = () -> archive.setCallNanos(600 * SECOND);
        for (int round = 0; round < 70; round++) {
            fetchOutcomes(requester, uncachedPosition);
        }
        recorder.positions.clear();
        fetchOutcomes(requester, localPosition);
        fetchOutcomes(requester, uncachedPosition, localPosition);

        assertThat(recorder.positions).containsExactly(localPosition, localPosition);
    }

    /** Sends ledger-usd-0 the request of an outcome audit, and runs for the audit's retry interval. */
    private void fetchOutcomes(SimulatedMachine requester, long... ascendingPositions) {
        var body = FetchOutcomes.newBuilder().setReplyLedger(1);
        long previousPosition = 0;
        for (long position : ascendingPositions) {
            body.addPositionDeltas(position - previousPosition);
            previousPosition = position;
        }
        ByteWriter request = SchemaMessages.encodeMessage(0, body.build());
        SimulatedProcess process = requester.getRunningProcess();
        int targetIndex = cluster.getMachine("ledger-usd-0").getConfig().index();
        process.execute(() -> process.connect(targetIndex).send(request));
        scheduler.runFor(SECOND / 2);
    }

    private static final class OutcomeRecorder implements Node, ResultStream.Handler {
        final List<Long> positions = new ArrayList<>();

        @Override
        public void onMessage(Link link, ByteReader message) {
            if (MessageType.read(message) == MessageType.OUTCOMES) {
                message.readVarint();
                message.readVarint();
                ResultStream.decode(message, this);
            }
        }

        @Override
        public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
            positions.add(position);
        }

        @Override
        public void onClosed(Link link) {}

        @Override
        public long doWork(long nowNanos) {
            return Long.MAX_VALUE;
        }

        @Override
        public NodeStatus getStatus() {
            return new NodeStatus(true, false, 0, List.of(), List.of());
        }
    }

    /** Returns the transfers, oldest first. They have no leg on EUR, whose replicas would confirm them too, and no digests. */
    private List<LedgerOperation> archiveUsdTransfers() {
        List<LedgerOperation> originals = LongStream.rangeClosed(1, 2000)
                .<LedgerOperation>mapToObj(number -> Transfer.of(
                        TransferId.ofTime(number, 0, 0),
                        "USD",
                        AccountUniverse.FUNDED_ACCOUNTS.getFirst(),
                        AccountUniverse.FUNDED_ACCOUNTS.getLast(),
                        1))
                .toList();
        for (int start = 0; start < originals.size(); start += 100) {
            cluster.workload.submitOperations(cluster.workload.getAdmin(), originals.subList(start, start + 100));
            scheduler.runFor(SECOND / 4);
        }
        scheduler.runFor(15 * SECOND);
        return originals;
    }

    /** A failed lookup makes the gateway prefer a sibling, so that ledger-usd-0 is the first to be asked for confirmations. */
    private void delayConfirmingReplica(LedgerOperation original, long callNanos) {
        applyFault = () -> archive.setFailureProbability(1);
        submitRetry(original);
        cluster.requireFinished(5 * SECOND);
        applyFault = () -> archive.setCallNanos(callNanos);
        scheduler.runFor(3 * SECOND);
    }

    private Call submitRetry(LedgerOperation original) {
        return cluster.workload
                .submitOperations(cluster.workload.getAdmin(), List.of(original))
                .getFirst();
    }

    /** The reply must precede the client's timeout of 3 s. */
    private void requireArchivedPage() {
        var replies = new ArrayList<Reply>();
        cluster.workload.getAdmin().sendRequestWithRetries(new Request.ReadLog(200, 1), replies::add);
        assertThat(scheduler.runUntil(() -> !replies.isEmpty(), 2 * SECOND))
                .as("a sibling answers the query")
                .isTrue();
        assertThat(replies).hasOnlyElementsOfType(Reply.Records.class);
    }

    private Archive createFaultyView() {
        InvocationHandler handler = (_, method, arguments) -> {
            applyFault.run();
            try {
                return ReflectionSupport.invokeMethod(method, archive, arguments);
            } finally {
                archive.setCallNanos(0);
                archive.setFailureProbability(0);
            }
        };
        return (Archive)
                Proxy.newProxyInstance(Archive.class.getClassLoader(), new Class<?>[] {Archive.class}, handler);
    }
}
