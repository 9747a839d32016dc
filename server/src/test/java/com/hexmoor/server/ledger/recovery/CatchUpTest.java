package com.hexmoor.server.ledger.recovery;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.ledger.input.OutcomeCheck;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.ShadowLink;
import com.hexmoor.server.messages.Slice;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.FetchSlice;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class CatchUpTest {
    private static final long LOG_POSITION = 900;

    private final SimulatedCluster cluster = new SimulatedCluster(
            1, new Topology(List.of("USD"), 1, 1, 1).createCluster(new UUID(0, 1), "", new Settings(Map.of())));
    private final List<NodeConfig> replicas = cluster.getConfig().findReplicas(0);
    private final List<NodeConfig> siblings = replicas.subList(1, replicas.size());
    private final Inbox inbox = new Inbox();
    /** The cursor's position after each reply that advanced it. */
    private final List<Long> reachedPositions = new ArrayList<>();

    @Test
    void usesSiblingsThatAreAheadAndThenTheLog() {
        startSibling(0, 0, true);
        startSibling(1, 500, true);
        startSibling(2, 500, true);
        runCatchUp(500 * MILLISECOND);
        assertThat(reachedPositions).containsExactly(500L, LOG_POSITION);
    }

    @Test
    void pausedSiblingsDoNotDelayAFetchFromAnother() {
        startSibling(0, 700, true);
        startSibling(1, 700, true);
        startSibling(2, 500, true);
        cluster.getMachine(siblings.get(0).index()).pause();
        cluster.getMachine(siblings.get(1).index()).pause();
        runCatchUp(500 * MILLISECOND);
        assertThat(reachedPositions).containsExactly(500L);
        cluster.getScheduler().runFor(SECOND);
        assertThat(reachedPositions).containsExactly(500L, LOG_POSITION);
    }

    @Test
    void fallsBackToTheLogIfNoSiblingThatIsAheadServesItsHistory() {
        for (int index = 0; index < siblings.size(); index++) {
            startSibling(index, 500, false);
        }
        runCatchUp(4 * SECOND);
        assertThat(reachedPositions).containsExactly(LOG_POSITION);
    }

    @Test
    void itsOwnLongTurnsDoNotSendAReplicaToTheLog() {
        for (int index = 0; index < siblings.size(); index++) {
            startSibling(index, 500, true);
            cluster.getMachine(siblings.get(index).index()).pause();
        }
        runCatchUp(10 * MILLISECOND);
        cluster.getMachine(replicas.getFirst().index()).pause();
        cluster.getScheduler().runFor(2 * SECOND);
        // The replica's timers run before it has read any reply.
        cluster.getMachine(replicas.getFirst().index()).resume();
        cluster.getScheduler().runFor(100 * MILLISECOND);
        siblings.forEach(sibling -> cluster.getMachine(sibling.index()).resume());
        cluster.getScheduler().runFor(SECOND);

        assertThat(reachedPositions).containsExactly(500L, LOG_POSITION);
    }

    @Test
    void fetchesTheLogFromItsOwnZoneFirst() {
        // The other sequencers never answer, which would cost a timeout of 1 s each.
        for (NodeConfig sequencer : cluster.getConfig().findNodes(Role.SEQUENCER)) {
            cluster.getMachine(sequencer.index())
                    .start(_ -> new ScriptedNode(sequencer.zone() == 2 ? CatchUpTest::answerFetchSlice : (_, _) -> {}));
        }
        cluster.getMachine(cluster.getConfig().getNode("ledger-usd-2").index()).start(this::createReplica);
        // The replica first waits 1 s for its siblings, which are down.
        cluster.getScheduler().runFor(1500 * MILLISECOND);
        assertThat(reachedPositions).containsExactly(LOG_POSITION);
    }

    @Test
    void ignoresAReplyToTheReplicaThatItReplaced() {
        cluster.getMachine(replicas.getFirst().index()).start(runtime -> {
            var links = new PeerLinks(runtime);
            var reply = new ByteWriter().writeVarint(0).writeByte(Slice.STATUS_OK);
            new Slice(LogCursor.START).drainTo(new LogCursor(LOG_POSITION, 0), reply);
            createCatchUp(runtime, links).onReply(links.getLink(0), new ByteReader(reply.toByteArray()));
            return new ScriptedNode((_, _) -> {});
        });
        cluster.getScheduler().runFor(MILLISECOND);

        assertThat(inbox.isEmpty()).isTrue();
    }

    private void startSibling(int index, long position, boolean servesHistory) {
        cluster.getMachine(siblings.get(index).index()).start(runtime -> {
            var history = new History(runtime, "history", 0);
            var transfers = new TransferQueue(runtime);
            var server = new HistoryServer(0, history, transfers);
            history.appendMark(new LogCursor(position, 0));
            return new ScriptedNode(
                    (link, message) -> {
                        var reply = new ByteWriter();
                        MessageType type = MessageType.read(message);
                        message.readVarint();
                        if (type == MessageType.FETCH_POSITION) {
                            link.send(reply.writeByte(MessageType.POSITION.getNumber())
                                    .writeVarint(position));
                        } else if (servesHistory) {
                            server.onFetchHistory(link, message);
                        }
                    },
                    nowNanos -> Math.min(transfers.doWork(nowNanos), history.doWork(nowNanos, position)));
        });
    }

    private void runCatchUp(long durationNanos) {
        for (NodeConfig sequencer : cluster.getConfig().findNodes(Role.SEQUENCER)) {
            cluster.getMachine(sequencer.index()).start(_ -> new ScriptedNode(CatchUpTest::answerFetchSlice));
        }
        cluster.getMachine(replicas.getFirst().index()).start(this::createReplica);
        cluster.getScheduler().runFor(durationNanos);
    }

    private static void answerFetchSlice(Link link, ByteReader message) {
        MessageType.read(message);
        var reply = MessageType.SLICE
                .startMessage()
                .writeVarint(message.readVarint())
                .writeVarint(message.readVarint())
                .writeByte(Slice.STATUS_OK);
        FetchSlice request = SchemaMessages.parseBody(FetchSlice.parser(), message);
        new Slice(new LogCursor(request.getPosition(), request.getChecksum()))
                .drainTo(new LogCursor(LOG_POSITION, 0), reply);
        link.send(reply);
    }

    private CatchUp createCatchUp(NodeRuntime runtime, PeerLinks links) {
        var branchCheck = new BranchCheck(runtime, 0, inbox::getCursor, () -> 0, links);
        return new CatchUp(runtime, 0, inbox, OutcomeCheck.ACCEPT_ALL, branchCheck, () -> 0, links, 1 << 20);
    }

    private Node createReplica(NodeRuntime runtime) {

        var catchUp = createCatchUp(runtime, new PeerLinks(runtime));
        return new ScriptedNode(
                (link, message) -> {
                    // As on a ledger node, a shadow that is not running drops its messages.
                    if (ShadowLink.endsAtLocalShadow(link)) {
                        return;
                    }
                    long previousPosition = inbox.getCursor().position();
                    switch (MessageType.read(message)) {
                        case POSITION -> catchUp.onSiblingStatus(link.getPeer(), createStatus(message.readVarint()));
                        default -> {
                            message.readVarint();
                            catchUp.onReply(link, message);
                        }
                    }
                    if (inbox.getCursor().position() > previousPosition) {
                        reachedPositions.add(inbox.getCursor().position());
                    }
                },
                catchUp::doWork);
    }

    private static SiblingStatus createStatus(long position) {
        return new SiblingStatus(true, 0, new ReplicaReport(position, true, true, List.of(), List.of()), false, false);
    }
}
