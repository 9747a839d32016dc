package com.hexmoor.testing.simulation;

import com.hexmoor.client.ReplyMapper;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.testing.history.EventStream;
import com.hexmoor.testing.history.PromiseViolation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows one token's events through any gateway, and records the pages in the client history. */
final class EventReader {
    private static final int TIMEOUT_MILLIS = 2000;

    private final SimulationContext context;
    private final EventStream stream;
    private final String secret;
    private final Map<Integer, Connection> connectionsByGateway = new TreeMap<>();
    private String cursor = "";

    EventReader(SimulationContext context, EventStream.Reader reader, String secret) {
        this.context = context;
        this.secret = secret;
        stream = context.getHistory().addEventStream(reader);
    }

    /** Passes onReader a reader with a new token. */
    static void createReader(
            SimulationContext context,
            SimulatedClient admin,
            EventStream.Reader reader,
            Consumer<EventReader> onReader) {
        List<ScopeRange> scope = reader.scope().stream()
                .map(range -> new ScopeRange(
                        range.ledger().equals("*")
                                ? ScopeRange.EVERY_LEDGER
                                : context.getLedgers().getIndex(range.ledger()),
                        range.firstAccount(),
                        range.lastAccount()))
                .toList();
        admin.sendRequestWithRetries(
                new Request.CreateToken(reader.principal(), reader.role(), scope),
                reply -> onReader.accept(new EventReader(context, reader, ((Reply.CreatedToken) reply).secret())));
    }

    /** Reads the next page. onReply gets null if the connection closes. */
    void readPage(int gateway, int limit, int waitMillis, Consumer<@Nullable Reply> onReply) {
        EventStream.Reader reader = stream.getReader();
        var request = new Request.ReadEvents(
                cursor,
                cursor.isEmpty() ? reader.fromPosition() : 0,
                reader.ledgers().stream().map(context.getLedgers()::getIndex).toList(),
                limit,
                waitMillis);
        long minPosition = waitMillis == 0 ? context.getHistory().getObservedPosition() : 0;
        Connection connection = connectionsByGateway.compute(
                gateway,
                (_, current) ->
                        current != null && current.isOpen() ? current : new FrameConnection(context, gateway, secret));
        connection.sendRequest(request, TIMEOUT_MILLIS + waitMillis, reply -> {
            context.getScheduler().trace(() -> "client " + reader.principal() + " " + request + " -> " + reply);
            if (reply instanceof Reply.Events events) {
                EventPage page = ReplyMapper.createEventPage(events, context.getLedgers());
                PromiseViolation.require(
                        page.events().size() <= limit, "a page has at most limit events", page::toString);
                context.getHistory().recordEvents(stream, minPosition, page);
                page.events()
                        .forEach(event -> context.getStatistics()
                                .addCount(
                                        "events." + event.status() + (event.entry() == null ? ".redacted" : ".whole"),
                                        1));
                cursor = page.nextCursor();
            }
            onReply.accept(reply);
        });
    }

    void closeConnections() {
        connectionsByGateway.values().forEach(Connection::close);
    }
}
