package com.hexmoor.client;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedCluster;
import com.hexmoor.testing.simulation.Connection;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the client library's batching, failover and retries on the simulated clock and network. It is in the library's
 * package because {@link ClientSession} is not public.
 */
public final class LibraryConnection implements Connection {
    private static final int SMALL_WINDOW_BYTES = 256;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final LedgerCodes ledgers;
    private final ClientSession session;
    private final Operation encodable = new Operation();
    private final boolean retriesRefusals;
    private final Runnable onSaturationRefusal;
    private boolean open = true;
    private boolean isTickScheduled;

    /** onSaturationRefusal runs on each refusal for waiting checks or ids, which the library may hide by a retry. */
    public LibraryConnection(
            SimulatedCluster cluster,
            LedgerCodes ledgers,
            String token,
            Runnable onSaturationRefusal,
            LongConsumer onResentDuplicate) {
        this.onSaturationRefusal = onSaturationRefusal;
        this.cluster = cluster;
        this.ledgers = ledgers;
        scheduler = cluster.getScheduler();
        retriesRefusals = scheduler.getRandom().nextBoolean();
        int firstGateway = scheduler.getRandom().nextInt();
        // The default window never fills in a simulation.
        int windowBytes = Math.floorMod(firstGateway >> 8, 3) == 0 ? SMALL_WINDOW_BYTES : SendWindow.DEFAULT_BYTES;
        session = new ClientSession(
                new ResendObserver(new SimulatedTransport(), onResentDuplicate),
                token,
                ClientOptions.DEFAULTS.withRetryRefusals(retriesRefusals),
                firstGateway,
                windowBytes,
                new MemoryBudget(Long.MAX_VALUE),
                scheduler::getNowNanos);
    }

    public HistoryMark getHistoryMark() {
        return session.getHistoryMark();
    }

    public long getHighestPosition() {
        return session.getHighestPosition();
    }

    public boolean retriesRefusals() {
        return retriesRefusals;
    }

    @Override
    public void submitItems(List<Item> batch, int timeoutMillis) {
        var operations = new OperationBatch();
        for (Item item : batch) {
            OperationMapper.fillOperation(item.operation(), ledgers, encodable);
            operations.add(encodable, operations.getCount());
        }
        var pending = new PendingBatch(operations, new ItemListener(batch), createSchedule(timeoutMillis));
        callSession(() -> session.addBatch(pending));
    }

    @Override
    public void sendRequest(Request request, int timeoutMillis, Consumer<@Nullable Reply> onReply) {
        var pending = new PendingRequest(request, createSchedule(timeoutMillis));
        pending.future.whenComplete((reply, failure) -> runCallback(
                () -> onReply.accept(failure == null ? reply : convertFailure((HexmoorException) failure))));
        callSession(() -> session.addRequest(pending));
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public void close() {
        open = false;
        session.close();
    }

    private static @Nullable Reply convertFailure(HexmoorException failure) {
        return Arrays.stream(ErrorCode.values())
                .filter(code -> ResultCode.fromError(code) == failure.getCode())
                .findFirst()
                .map(code -> new Reply.Failure(code, failure.getMessage()))
                .orElse(null);
    }

    private void detectSaturation(ByteReader frame) {
        String text =
                new String(frame.getArray(), frame.getOffset(), frame.getRemaining(), StandardCharsets.ISO_8859_1);
        if (text.contains("too many checks") || text.contains("check this id")) {
            onSaturationRefusal.run();
        }
    }

    private RetrySchedule createSchedule(int timeoutMillis) {
        return new RetrySchedule(scheduler.getNowNanos(), timeoutMillis * MILLISECOND);
    }

    /** The library would swallow a failed check inside its callback, so the callback is an event of its own. */
    private void runCallback(Runnable callback) {
        scheduler.schedule(0, callback);
    }

    private void callSession(Runnable call) {
        call.run();
        session.flush();
        if (!isTickScheduled && session.hasPendingCalls()) {
            isTickScheduled = true;
            scheduler.schedule(GatewayConnector.TICK_MILLIS * MILLISECOND, () -> {
                isTickScheduled = false;
                callSession(session::onTick);
            });
        }
    }

    private final class ItemListener implements ResultListener {
        private final List<Item> items;

        ItemListener(List<Item> items) {
            this.items = items;
        }

        @Override
        public void onOutcome(long tag, int outcome, long position, long timeMillis) {
            completeItem(tag, id -> Result.fromOutcome(id, outcome, position, timeMillis));
        }

        @Override
        public void onFailure(long tag, ResultCode code, String message) {
            completeItem(tag, id -> Result.fromFailure(id, code, message));
        }

        private void completeItem(long tag, Function<@Nullable TransferId, Result> createResult) {
            Item item = items.get((int) tag);
            runCallback(() ->
                    item.onResult().accept(createResult.apply(item.operation().id())));
        }
    }

    private final class SimulatedTransport implements GatewayTransport {
        private final List<NodeConfig> gateways = cluster.getConfig().findClientEndpoints();

        @Override
        public List<String> getGatewayNames() {
            return gateways.stream().map(NodeConfig::id).toList();
        }

        @Override
        public GatewayTransport.Connection connect(int gatewayIndex, Listener listener) {
            return new LinkConnection(cluster.getNetwork()
                    .connectClient(
                            gateways.get(gatewayIndex).index(),
                            frame -> {
                                detectSaturation(frame);
                                listener.onFrame(frame);
                            },
                            () -> listener.onClosed("closed")));
        }
    }

    private record LinkConnection(Link link) implements GatewayTransport.Connection {
        @Override
        public void send(ByteWriter frame) {
            link.send(frame);
        }

        @Override
        public void flush() {}

        @Override
        public void close() {
            link.close();
        }
    }
}
