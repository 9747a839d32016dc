package com.hexmoor.server.gateway;

import static com.hexmoor.server.gateway.Operations.USD;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.simulation.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway slows its readers of events while transfers wait for its window. */
class EventOverloadTest {
    private static final int READER_COUNT = 100;

    private final GatewayFixture fixture =
            GatewayFixture.startCluster(Map.of("gateway_min_operations_in_flight", "100"));
    private final List<Reader> readers =
            IntStream.range(0, READER_COUNT).mapToObj(Reader::new).toList();
    private long nextId = 1;

    @Test
    void readersGetFewerPagesOnlyWhileTransfersWait() {
        runLoad(0);
        assertThat(runLoad(0)).isGreaterThan(4000);

        fixture.cluster.getNetwork().setMeanLatencyNanos(2 * Scheduler.MILLISECOND);
        runLoad(300);
        assertThat(runLoad(300)).isBetween(1000L, 2600L);

        runLoad(0);
        assertThat(runLoad(0)).isGreaterThan(4000);
    }

    /** Keeps pendingCount more transfers unanswered for a second, and returns the pages of that second. */
    private long runLoad(int pendingCount) {
        long pageCount = 0;
        for (int millis = 0; millis < 1000; millis += 2) {
            long missingCount = pendingCount - (nextId - 1 - countResults());
            fixture.admin.sendOperations(
                    FrameClient.TIMEOUT_MILLIS,
                    Stream.generate(this::createTransfer)
                            .limit(Math.max(1, missingCount))
                            .toArray(Operation[]::new));
            pageCount += readers.stream().filter(Reader::pollPage).count();
            fixture.runForMillis(2);
        }
        return pageCount;
    }

    private long countResults() {
        return fixture.admin.results.size() - 9L * Operations.LEDGERS.size();
    }

    /** The readers see one of ten. */
    private Operation createTransfer() {
        long id = nextId++;
        long firstAccount = id % 10 < 2 ? 1 : 3;
        return Operations.createTransfer(id, USD, firstAccount + id % 2, firstAccount + 1 - id % 2, 1);
    }

    private final class Reader {
        private final FrameClient client;
        private long requestId;

        Reader(int index) {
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
            requestId = client.sendRequest(60_000, new Request.ReadEvents(cursor, 0, List.of(), 10_000, 30_000));
        }
    }
}
