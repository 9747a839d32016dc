package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.simulation.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway slows its readers of events while transfers wait for its window. */
class EventOverloadTest {
    private static final int READER_COUNT = 100;

    private final GatewayFixture fixture =
            GatewayFixture.startCluster(Map.of("gateway_min_operations_in_flight", "100"));
    private final FrameClient floodingClient = fixture.connectClient(0, GatewayFixture.ADMIN_SECRET);
    private final FrameClient otherGatewayClient = fixture.connectClient(1, GatewayFixture.ADMIN_SECRET);
    private List<Reader> readers = List.of();
    private long sentCount;
    private long nextId = 1;

    @ParameterizedTest
    @ValueSource(ints = {0, 30_000})
    void readersGetFewerPagesOnlyWhileTransfersWait(int waitMillis) {
        readers = IntStream.range(0, READER_COUNT)
                .mapToObj(index -> new Reader(index, waitMillis))
                .toList();
        int gateway = fixture.getGateway(0).getSelf().index();
        fixture.findMachines(Role.RELAY)
                .forEach(relay -> fixture.cluster
                        .getNetwork()
                        .setRouteDelayNanos(relay.getConfig().index(), gateway, 200 * Scheduler.MILLISECOND));
        assertThat(runLoad(0)).isGreaterThan(4000);

        runLoad(300);
        assertThat(runLoad(300)).isBetween(1000L, 2600L);

        // The interval shrinks by 5 ms, or a sixteenth, every 100 ms.
        IntStream.range(0, 3).forEach(_ -> runLoad(0));
        assertThat(runLoad(0)).isGreaterThan(4000);
    }

    /** Keeps pendingCount transfers unanswered on the readers' gateway for a second, and returns the pages of that second. */
    private long runLoad(int pendingCount) {
        long pageCount = 0;
        for (int millis = 0; millis < 1000; millis += 2) {
            for (; sentCount < floodingClient.results.size() + pendingCount; sentCount++) {
                floodingClient.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(3, 4));
            }
            if (millis % 10 == 0) {
                otherGatewayClient.sendOperations(FrameClient.TIMEOUT_MILLIS, createTransfer(1, 2));
            }
            pageCount += readers.stream().filter(Reader::pollPage).count();
            fixture.runForMillis(2);
        }
        return pageCount;
    }

    private Operation createTransfer(long payer, long payee) {
        return Operations.createTransfer(nextId++, USD, payer, payee, 1);
    }

    private final class Reader {
        private final FrameClient client;
        private final int waitMillis;
        private long requestId;

        Reader(int index, int waitMillis) {
            this.waitMillis = waitMillis;
            client = fixture.connectWithNewToken("reader" + index, TokenRole.READ, new ScopeRange(USD, 1, 1));
            sendRead("");
        }

        /** Returns whether a page has arrived, and then asks for the next one. */
        boolean pollPage() {
            Reply reply = client.replies.remove(requestId);
            if (reply != null) {
                sendRead(((Reply.Events) reply).nextCursor());
            }
            return reply != null;
        }

        private void sendRead(String cursor) {
            requestId = client.sendRequest(60_000, new Request.ReadEvents(cursor, 0, List.of(), 10_000, waitMillis));
        }
    }
}
