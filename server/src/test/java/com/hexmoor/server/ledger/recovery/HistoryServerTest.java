package com.hexmoor.server.ledger.recovery;

import static com.hexmoor.server.simulation.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.input.Inbox;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.schema.FetchHistory;
import com.hexmoor.server.simulation.ScriptedNode;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.server.simulation.SimulatedMachine;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HistoryServerTest {
    private static final int LEDGER_COUNT = 40;
    private static final int MEMORY_BYTES = 1 << 20;
    private static final int LAST_POSITION = 2000;

    private final SimulatedCluster cluster = new SimulatedCluster(
            1, new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", new Settings(Map.of())));
    private final SimulatedMachine source =
            cluster.getMachine(cluster.getConfig().getNode("ledger-usd-0").index());
    private final SimulatedMachine sibling =
            cluster.getMachine(cluster.getConfig().getNode("ledger-usd-1").index());
    private final List<Inbox> inboxes =
            Stream.generate(Inbox::new).limit(LEDGER_COUNT).toList();
    private final Set<Link> sourceLinks = new HashSet<>();

    @Test
    void siblingThatRequestsEveryLedgerAndStallsHoldsLittleMemory() {
        startSource(10);
        requestEveryLedger();
        cluster.getScheduler().runUntil(() -> !sourceLinks.isEmpty(), SECOND);
        sibling.pause();
        cluster.getScheduler().runFor(SECOND);

        assertThat(sourceLinks.iterator().next().getQueuedBytes()).isBetween(1L, MEMORY_BYTES / 16L);
        sibling.resume();
        requireEveryHistory();
    }

    @Test
    void recordsBetweenTwoMarksMayExceedAMessage() {
        startSource(1000);
        requestEveryLedger();

        requireEveryHistory();
    }

    private void requireEveryHistory() {
        cluster.getScheduler().runFor(10 * SECOND);
        assertThat(inboxes).allMatch(inbox -> inbox.getCursor().position() == LAST_POSITION);
    }

    private void startSource(int recordsPerMark) {
        cluster.getNetwork().setMaxMessageBytes(8192);
        source.setMemoryBytes(MEMORY_BYTES);
        source.start(runtime -> {
            var history = new History(runtime, "history", 0);
            var payload = new byte[20];
            for (int position = 1; position <= LAST_POSITION; position++) {
                history.write(history.reserve(position, 0, payload.length), payload, 0);
                if (position % recordsPerMark == 0) {
                    history.appendMark(new LogCursor(position, 0));
                }
            }
            var transfers = new TransferQueue(runtime);
            List<HistoryServer> servers = IntStream.range(0, LEDGER_COUNT)
                    .mapToObj(ledger -> new HistoryServer(ledger, history, transfers))
                    .toList();
            return new ScriptedNode(
                    (link, message) -> {
                        sourceLinks.add(link);
                        message.readByte();
                        servers.get(message.readVarintAsInt()).onFetchHistory(link, message);
                    },
                    nowNanos -> Math.min(transfers.doWork(nowNanos), history.doWork(nowNanos, 0)));
        });
    }

    private void requestEveryLedger() {
        sibling.start(runtime -> {
            Link requestLink = runtime.connect(source.getConfig().index());
            for (int ledger = 0; ledger < LEDGER_COUNT; ledger++) {
                requestLink.send(SchemaMessages.encodeMessage(
                        ledger,
                        0,
                        FetchHistory.newBuilder().setMaxBytes(4 << 20).build()));
            }

            return new ScriptedNode((_, message) -> receivePiece(message));
        });
    }

    private void receivePiece(ByteReader message) {
        assertThat(MessageType.read(message)).isEqualTo(MessageType.HISTORY);
        Inbox inbox = inboxes.get(message.readVarintAsInt());
        assertThat(message.readVarint()).as("request id").isZero();
        HistoryPiece piece = HistoryPiece.decode(message);
        inbox.addHistory(piece.afterPosition(), piece.records());
    }
}
