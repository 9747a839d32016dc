package com.hexmoor.testing.simulation;

import static com.hexmoor.server.simulation.Scheduler.MILLISECOND;
import static com.hexmoor.testing.history.PromiseViolation.require;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.OperationMapper;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One connection that speaks the binary protocol directly, so that the history has every single attempt. */
final class FrameConnection implements Connection, ResultFrame.Handler {
    /** How long after a call's own timeout the gateway is presumed dead. */
    private static final int GRACE_MILLIS = 500;

    private final Scheduler scheduler;
    private final LedgerCodes ledgers;
    private final boolean isGatewayReliable;
    private final Link link;
    private final Map<Long, Item> items = new TreeMap<>();
    private final Map<Long, Consumer<@Nullable Reply>> requests = new TreeMap<>();
    private final Operation encodable = new Operation();
    private long nextNumber;

    FrameConnection(SimulationContext context, int gateway, String token) {
        ledgers = context.getLedgers();
        scheduler = context.getScheduler();
        isGatewayReliable = context.getScenario() != Scenario.RANDOM_FAULTS;
        link = context.getCluster().getNetwork().connectClient(gateway, this::onFrame, this::onClosed);
        var out = new ByteWriter();
        new Hello(token).encode(out);
        link.send(out);
    }

    @Override
    public boolean isOpen() {
        return link.isOpen();
    }

    @Override
    public void close() {
        link.close();
    }

    @Override
    public void submitItems(List<Item> batch, int timeoutMillis) {
        long firstNumber = nextNumber;
        var out = new ByteWriter();
        SubmitFrame.writeHeader(out, firstNumber, timeoutMillis);
        for (Item item : batch) {
            OperationMapper.fillOperation(item.operation(), ledgers, encodable);
            SubmitFrame.writeOperation(out, encodable);
            items.put(nextNumber++, item);
        }
        link.send(out);
        closeIfUnanswered(
                timeoutMillis,
                () -> LongStream.range(firstNumber, firstNumber + batch.size()).anyMatch(items::containsKey));
    }

    @Override
    public void sendRequest(Request request, int timeoutMillis, Consumer<@Nullable Reply> onReply) {
        long requestId = nextNumber++;
        requests.put(requestId, onReply);
        var out = new ByteWriter();
        new RequestFrame(requestId, timeoutMillis, request).encode(out);
        link.send(out);
        closeIfUnanswered(timeoutMillis, () -> requests.containsKey(requestId));
    }

    @Override
    public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
        Item item = removeCall(items, operationNumber);
        item.onResult().accept(Result.fromOutcome(item.operation().id(), outcome, position, timeMillis));
    }

    @Override
    public void onError(long operationNumber, ErrorCode code, String message) {
        Item item = removeCall(items, operationNumber);
        item.onResult().accept(Result.fromFailure(item.operation().id(), ResultCode.fromError(code), message));
    }

    private void closeIfUnanswered(int timeoutMillis, BooleanSupplier isUnanswered) {
        scheduler.schedule((timeoutMillis + GRACE_MILLIS) * MILLISECOND, () -> {
            if (isUnanswered.getAsBoolean()) {
                require(!isGatewayReliable, "a gateway answers by the timeout", () -> "timeoutMillis=" + timeoutMillis);
                link.close();
            }
        });
    }

    private void onFrame(ByteReader in) {
        int type = in.readByte();
        switch (type) {
            case FrameType.WELCOME -> {}
            case FrameType.RESULTS -> ResultFrame.decode(in, this);
            case FrameType.REPLY -> {
                ReplyFrame frame = ReplyFrame.decode(in);
                removeCall(requests, frame.requestId()).accept(frame.reply());
            }
            case FrameType.GOODBYE -> {
                Reply.Failure failure = Reply.Failure.decodeBody(in);
                scheduler.trace(() -> "client disconnected by " + failure);
                link.close();
            }
            default -> throw new AssertionError("a gateway sent unknown frame type=" + type);
        }
    }

    private void onClosed() {
        List<Item> lostItems = List.copyOf(items.values());
        List<Consumer<@Nullable Reply>> lostRequests = List.copyOf(requests.values());
        items.clear();
        requests.clear();
        lostItems.forEach(item -> item.onResult().accept(null));
        lostRequests.forEach(onReply -> onReply.accept(null));
    }

    private static <T> T removeCall(Map<Long, T> calls, long number) {
        T call = calls.remove(number);
        require(call != null, "one answer per call", () -> "number=" + number + " is not outstanding");
        return call;
    }
}
