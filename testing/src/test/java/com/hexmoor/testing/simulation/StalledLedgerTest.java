package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Transfer;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.NodeFactory;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.FetchOutcomes;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedMachine;
import com.hexmoor.server.simulation.SimulatedNetwork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A stalled ledger costs the others little work and memory, and a pause of all their replicas costs no more than its length. */
class StalledLedgerTest {
    private static final List<String> LEDGERS = List.of("USD", "EUR", "GBP");
    private static final int USD = 0;
    private static final int EUR = 1;
    private static final long FUNDED = AccountUniverse.FUNDED_ACCOUNTS.getFirst();

    private final StartedCluster cluster =
            new StartedCluster(new Topology(LEDGERS, 3, 1, 0, 0), Map.of(), Link.MAX_MESSAGE_BYTES);
    private final Scheduler scheduler = cluster.context.getScheduler();
    private long nextId = 1L << 40;

    @Test
    void replicasThatPauseTogetherKeepTheirFeeds() {
        var sliceRequests = recordMessages(node -> node.role() == Role.SEQUENCER, MessageType.FETCH_SLICE);
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        for (SimulatedMachine replica : findReplicas(USD)) {
            replica.pause();
            network.isolate(replica.getConfig().index());
        }
        submitPayments(3 * SECOND);
        findReplicas(USD).forEach(SimulatedMachine::resume);
        // A node's overdue timers may run before it reads its sockets.
        scheduler.runFor(MILLISECOND);
        network.heal();
        submitPayments(2 * SECOND);

        cluster.requireFinished(100 * MILLISECOND);
        assertThat(sliceRequests).isEmpty();
    }

    @Test
    void mostRepairRoundsSkipTheParticipantsThatHaveAnswered() {
        var requests = recordMessages(node -> node.ledgers().contains(USD), MessageType.FETCH_OUTCOMES);
        stallTransfer();
        scheduler.runFor(20 * SECOND);

        // A request names its target's ledger and then its sender's.
        requests.forEach(request -> request.body.readVarint());
        Map<Boolean, Long> countsByIsSibling = requests.stream()
                .collect(Collectors.partitioningBy(
                        request -> SchemaMessages.parseBody(FetchOutcomes.parser(), request.body)
                                        .getReplyLedger()
                                == USD,
                        Collectors.counting()));
        assertThat(countsByIsSibling.get(false)).isBetween(1L, countsByIsSibling.getOrDefault(true, 0L) / 4);
        findReplicas(EUR).forEach(SimulatedMachine::resume);
        cluster.requireFinished(30 * SECOND);
    }

    @Test
    void laggingReplicaAsksNoParticipantWhileItsSiblingsAnswer() {
        var requests = recordMessages(node -> node.role().hostsReplicas(), MessageType.FETCH_OUTCOMES);
        SimulatedMachine lagging = findReplicas(USD).getFirst();
        int laggingIndex = lagging.getConfig().index();
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        // It gets no results from a relay, and every reply takes longer than the interval of its rounds.
        for (SimulatedMachine relay : cluster.context.findMachines(node -> node.role() == Role.RELAY)) {
            network.block(relay.getConfig().index(), laggingIndex);
        }
        cluster.context
                .findMachines(node -> node.role().hostsReplicas())
                .forEach(peer -> network.setRouteDelayNanos(peer.getConfig().index(), laggingIndex, 400 * MILLISECOND));
        submitExchanges(5 * SECOND);
        requests.clear();
        submitExchanges(3 * SECOND);

        List<Long> targetLedgers =
                requests.stream().map(request -> request.body.readVarint()).toList();
        assertThat(targetLedgers).containsOnly((long) USD);
        network.heal();
        cluster.requireFinished(30 * SECOND);
    }

    @Test
    void largeBacklogHasOneRequestInFlightToEachSibling() {
        var requests = recordMessages(node -> node.role().hostsReplicas(), MessageType.FETCH_OUTCOMES);
        SimulatedNetwork network = cluster.context.getCluster().getNetwork();
        SimulatedMachine requester = findReplicas(USD).getFirst();
        int requesterIndex = requester.getConfig().index();
        findReplicas(USD)
                .forEach(peer -> network.setRouteDelayNanos(peer.getConfig().index(), requesterIndex, SECOND));
        findReplicas(EUR).forEach(SimulatedMachine::pause);
        cluster.submitTransfers(500);
        scheduler.runFor(550 * MILLISECOND);

        assertThat(requests.stream().filter(request -> request.senderIndex == requesterIndex))
                .hasSize(2);
        network.heal();
        findReplicas(EUR).forEach(SimulatedMachine::resume);
        cluster.requireFinished(30 * SECOND);
    }

    @Test
    void relaysRerouteAroundSlowReplicasInTwoZonesBeforeAnyNodeFetches() {
        var requests = recordMessages(node -> node.role().hostsReplicas(), MessageType.FETCH_OUTCOMES);
        submitExchanges(SECOND);
        findReplicas(USD).get(0).pause();
        findReplicas(EUR).get(1).pause();
        submitExchanges(SECOND);

        cluster.requireFinished(50 * MILLISECOND);
        assertThat(requests).isEmpty();
    }

    @Test
    void readsOfAStalledAccountDoNotAccumulateOnReplicas() {
        var publications = recordMessages(node -> node.role() == Role.RELAY, MessageType.PUBLICATION);
        stallTransfer();
        int readCount = 300;
        var replies = new ArrayList<Reply>();
        for (int index = 0; index < readCount; index++) {
            var read = new Request.ReadBalances(0, List.of(new Request.AccountKey(USD, FUNDED)));
            cluster.workload.getAdmin().sendRequestWithRetries(read, replies::add);
            scheduler.runFor(100 * MILLISECOND);
        }
        publications.clear();
        findReplicas(EUR).forEach(SimulatedMachine::resume);

        assertThat(scheduler.runUntil(() -> replies.size() == readCount, 30 * SECOND))
                .isTrue();
        assertThat(replies).hasOnlyElementsOfType(Reply.Balances.class);
        // The replicas answer every attempt that they kept, and gateways made one a second for each read.
        Map<List<Long>, Integer> answerCounts = countAnswersByAttempt(publications);
        assertThat(answerCounts.size()).isBetween(readCount, 2 * readCount);
        assertThat(answerCounts.values())
                .allMatch(count -> count <= findReplicas(USD).size());
    }

    /** The key is a relay's node index and an item id. A relay gives each attempt one item id, and sends it to several replicas. */
    private static Map<List<Long>, Integer> countAnswersByAttempt(List<RecordedMessage> publications) {
        var answerCounts = new HashMap<List<Long>, Integer>();
        for (RecordedMessage message : publications) {
            var collector = new ResultStream.Handler() {
                @Override
                public void onBalance(long itemId, long position, AccountRecord account) {
                    if (account.state() != ResultStream.STATE_RETRY) {
                        answerCounts.merge(List.of((long) message.nodeIndex, itemId), 1, Integer::sum);
                    }
                }
            };
            SectionWriter.decodeSections(message.body, (kind, _, body) -> {
                if (kind == FeedProtocol.BALANCES) {
                    ResultStream.decode(body, collector);
                }
            });
        }
        return answerCounts;
    }

    /** Leaves a transfer on all three ledgers waiting for EUR. */
    private void stallTransfer() {
        findReplicas(EUR).forEach(SimulatedMachine::pause);
        submitOperation(cluster.workload.getGenerator().createPairTransfer(LEDGERS, AccountUniverse.FUNDED_ACCOUNTS));
        scheduler.runFor(100 * MILLISECOND);
    }

    private void submitExchanges(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 2 * MILLISECOND) {
            submitOperation(
                    cluster.workload.getGenerator().createPairTransfer(LEDGERS, AccountUniverse.FUNDED_ACCOUNTS));
            scheduler.runFor(2 * MILLISECOND);
        }
    }

    private void submitPayments(long durationNanos) {
        for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += 20 * MILLISECOND) {
            submitOperation(Transfer.of(TransferId.of(nextId++), "USD", FUNDED, FUNDED + 1, 1));
            submitOperation(Transfer.of(TransferId.of(nextId++), "GBP", FUNDED, FUNDED + 1, 1));
            scheduler.runFor(20 * MILLISECOND);
        }
    }

    private void submitOperation(LedgerOperation operation) {
        cluster.workload.submitOperations(cluster.workload.getAdmin(), List.of(operation));
    }

    private List<SimulatedMachine> findReplicas(int ledger) {
        return cluster.context.findMachines(node -> node.ledgers().contains(ledger));
    }

    /** Restarts the selected nodes, and returns the list that gets their later messages of type, after that byte. */
    private List<RecordedMessage> recordMessages(Predicate<NodeConfig> isSelected, MessageType type) {
        var messages = new ArrayList<RecordedMessage>();
        for (SimulatedMachine machine : cluster.context.findMachines(isSelected)) {
            machine.crash();
            machine.start(runtime -> new RecordingNode(
                    NodeFactory.createNode(runtime), runtime.getSelf().index(), type, messages));
        }
        scheduler.runFor(10 * SECOND);
        messages.clear();
        return messages;
    }

    private record RecordedMessage(int nodeIndex, int senderIndex, ByteReader body) {}

    private record RecordingNode(Node node, int nodeIndex, MessageType type, List<RecordedMessage> messages)
            implements Node {
        @Override
        public void onMessage(Link link, ByteReader message) {
            if (MessageType.peek(message) == type) {
                messages.add(new RecordedMessage(
                        nodeIndex,
                        link.getPeer(),
                        new ByteReader()
                                .wrap(message.getArray(), message.getOffset() + 1, message.getRemaining() - 1)));
            }
            node.onMessage(link, message);
        }

        @Override
        public void onClosed(Link link) {
            node.onClosed(link);
        }

        @Override
        public long doWork(long nowNanos) {
            return node.doWork(nowNanos);
        }

        @Override
        public NodeStatus getStatus() {
            return node.getStatus();
        }
    }
}
