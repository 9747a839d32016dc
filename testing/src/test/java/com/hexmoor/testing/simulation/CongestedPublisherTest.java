package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.model.AccountOpening;
import com.hexmoor.protocol.model.Condition;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Leg;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import com.hexmoor.server.simulation.SimulatedProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay never continues a replica's chains across publications that it did not get. */
class CongestedPublisherTest {
    private static final int EUR = 1;
    private static final long ACCOUNT = 5_000_000;
    private static final long FUNDED = AccountUniverse.FUNDED_ACCOUNTS.getFirst();

    private final StartedCluster cluster = new StartedCluster(Map.of());
    private final Scheduler scheduler = cluster.context.getScheduler();
    private final SimulatedNetwork network = cluster.context.getCluster().getNetwork();
    private final SimulatedMachine publisher = cluster.getMachine("ledger-usd-0");
    private final SimulatedMachine relay = cluster.getMachine("relay-0");
    private long nextId = 1L << 40;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void publishingThatIsSwitchedOffAndOnChangesNoOutcome(long seed) {
        var congestion = new CongestionFaults(cluster.context, cluster.workload, seed);

        congestion.runPublisherChanges(publisher.getConfig(), EUR);

        cluster.requireFinished(60 * SECOND);
        new FinalAudit(cluster.context, cluster.workload.getAdmin()).auditCluster();
        congestion.requireUnbrokenPublications();
    }

    @Test
    void rebuiltReplicaDoesNotContinueItsPredecessorsChains() {
        submitOperation(new AccountOpening("USD", ACCOUNT, 100, 0));
        int relayIndex = relay.getConfig().index();
        for (String sibling : List.of("ledger-usd-1", "ledger-usd-2")) {
            network.block(cluster.getMachine(sibling).getConfig().index(), relayIndex);
        }
        // EUR stays available, but answers late.
        for (SimulatedMachine host :
                cluster.context.findMachines(node -> node.ledgers().contains(EUR))) {
            for (NodeConfig target : cluster.context.getCluster().getConfig().nodes()) {
                network.setRouteDelayNanos(host.getConfig().index(), target.index(), 2500 * MILLISECOND);
            }
        }
        scheduler.runFor(2800 * MILLISECOND);
        submitExchange();
        // This check waits, which starts the account's chain.
        submitOperation(Transfer.of(TransferId.of(nextId++), "USD", FUNDED, FUNDED + 1, 1)
                .withConditions(new Condition("USD", ACCOUNT, 50L, Long.MAX_VALUE)));
        scheduler.runFor(100 * MILLISECOND);
        network.setRouteBacklogBytes(publisher.getConfig().index(), relayIndex, CongestionFaults.MAX_BACKLOG_BYTES);

        requestRebuild();
        SimulatedClient.Call debit = submitOperation(Transfer.of(TransferId.of(nextId++), "USD", ACCOUNT, FUNDED, 60));
        scheduler.runFor(2 * SECOND);
        network.setRouteBacklogBytes(publisher.getConfig().index(), relayIndex, 0);
        cluster.requireFinished(30 * SECOND);

        assertThat(countEvents("replica_rebuilding")).isOne();
        assertThat(debit.getLastResult().code()).isEqualTo(ResultCode.INSUFFICIENT_FUNDS);
    }

    @Test
    void relayRequestsARestartAfterAMissingPublication() {
        var feedSections = new ArrayList<Integer>();
        publisher
                .getRunningProcess()
                .setMessageInterceptor(message -> feedSections.addAll(listSections(message, MessageType.FEED)));
        SimulatedProcess process = relay.getRunningProcess();
        process.setMessageInterceptor(message -> {
            if (listSections(message, MessageType.PUBLICATION).contains(FeedProtocol.PUBLISH)) {
                message.wrap(message.getArray(), message.getOffset(), 1);
                process.setMessageInterceptor(_ -> {});
            }
        });

        for (int count = 0; count < 3; count++) {
            submitOperation(Transfer.of(TransferId.of(nextId++), "USD", FUNDED, FUNDED + 1, 1));
            scheduler.runFor(50 * MILLISECOND);
        }

        cluster.requireFinished(SECOND);
        assertThat(countEvents("publication_gap")).isOne();
        assertThat(feedSections).containsOnlyOnce(FeedProtocol.SET_PUBLISHING);
    }

    /** Replaces the publisher's next feed message by the notice that its state has diverged. */
    private void requestRebuild() {
        SimulatedProcess process = publisher.getRunningProcess();
        process.setMessageInterceptor(message -> {
            if (MessageType.peek(message) == MessageType.FEED) {
                ByteWriter notice = MessageType.FEED.startMessage().writeByte(FeedProtocol.DIVERGED);
                notice.writeVarint(0).writeInt(0);
                message.wrap(notice.getArray(), 0, notice.getLength());
                process.setMessageInterceptor(_ -> {});
            }
        });
    }

    /** Returns the kinds of message's sections, or none if its type is another. */
    private static List<Integer> listSections(ByteReader message, MessageType type) {
        var kinds = new ArrayList<Integer>();
        var copy = new ByteReader().wrap(message.getArray(), message.getOffset(), message.getRemaining());
        if (MessageType.read(copy) == type) {
            SectionWriter.decodeSections(copy, (kind, _, _) -> kinds.add(kind));
        }
        return kinds;
    }

    private long countEvents(String name) {
        return cluster.context.getCluster().getLogEvents().stream()
                .filter(event -> event.name().equals(name))
                .count();
    }

    private void submitExchange() {
        submitOperation(Transfer.of(
                TransferId.of(nextId++),
                new Leg("USD", ACCOUNT, -60),
                new Leg("USD", FUNDED, 60),
                new Leg("EUR", FUNDED, -1),
                new Leg("EUR", FUNDED + 1, 1)));
    }

    private SimulatedClient.Call submitOperation(LedgerOperation operation) {
        return cluster.workload
                .submitOperations(cluster.workload.getAdmin(), List.of(operation))
                .getFirst();
    }
}
