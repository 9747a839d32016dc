package com.hexmoor.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.simulation.Scheduler;
import com.hexmoor.server.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A client that speaks raw frames to a simulated gateway, without retries, and records what comes back. */
final class FrameClient implements ResultFrame.Handler {
    static final int TIMEOUT_MILLIS = 10_000;

    /** An operation's result; code is null if it has an outcome. */
    record Result(int outcome, long position, long timeMillis, ErrorCode code, String message, long latencyNanos) {}

    final Link link;
    final Map<Long, Result> results = new LinkedHashMap<>();
    final Map<Long, Reply> replies = new LinkedHashMap<>();
    HistoryMark mark = HistoryMark.NONE;
    Welcome welcome;
    Reply.Failure goodbye;
    int resultFrameCount;
    int pongCount;
    int resumedCount;

    private final Scheduler scheduler;
    private final List<Long> sendNanos = new ArrayList<>();
    private long lastRequestId;

    FrameClient(SimulatedCluster cluster, int gatewayNode) {
        scheduler = cluster.getScheduler();
        link = cluster.getNetwork().connectClient(gatewayNode, this::handleFrame, () -> {});
    }

    void sendFrame(Consumer<ByteWriter> encoder) {
        var out = new ByteWriter();
        encoder.accept(out);
        link.send(out);
    }

    /** Sends one frame of encoded items, and returns the first one's operation number. */
    long sendItems(int timeoutMillis, List<byte[]> items) {
        long firstNumber = sendNanos.size();
        sendNanos.addAll(Collections.nCopies(items.size(), scheduler.getNowNanos()));
        sendFrame(out -> {
            SubmitFrame.writeHeader(out, firstNumber, timeoutMillis);
            items.forEach(item -> SubmitFrame.writeEncodedOperation(out, item, 0, item.length));
        });
        return firstNumber;
    }

    long sendOperations(int timeoutMillis, Operation... operations) {
        return sendItems(
                timeoutMillis, Stream.of(operations).map(Operations::encodeItem).toList());
    }

    List<Result> submitOperations(Operation... operations) {
        long firstNumber = sendOperations(TIMEOUT_MILLIS, operations);
        return LongStream.range(firstNumber, firstNumber + operations.length)
                .mapToObj(this::waitForResult)
                .toList();
    }

    Result submitOperation(Operation operation) {
        return submitOperations(operation).getFirst();
    }

    Result waitForResult(long operationNumber) {
        waitUntil(() -> results.containsKey(operationNumber));
        return results.get(operationNumber);
    }

    void waitForAllResults() {
        waitUntil(() -> results.size() == sendNanos.size());
    }

    long sendRequest(int timeoutMillis, Request request) {
        sendFrame(new RequestFrame(++lastRequestId, timeoutMillis, request)::encode);
        return lastRequestId;
    }

    Reply waitForReply(long requestId) {
        waitUntil(() -> replies.containsKey(requestId));
        return replies.get(requestId);
    }

    <T extends Reply> T callGateway(Request request, Class<T> expectedType) {
        Reply reply = waitForReply(sendRequest(TIMEOUT_MILLIS, request));
        assertThat(reply).isInstanceOf(expectedType);
        return expectedType.cast(reply);
    }

    ErrorCode getFailureCode(Request request) {
        return callGateway(request, Reply.Failure.class).code();
    }

    Reply.Failure waitForGoodbye() {
        waitUntil(() -> goodbye != null);
        return goodbye;
    }

    void waitUntil(BooleanSupplier condition) {
        assertThat(scheduler.runUntil(condition, 60 * Scheduler.SECOND))
                .as("the condition holds within 60 simulated seconds")
                .isTrue();
    }

    @Override
    public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
        addResult(
                operationNumber, new Result(outcome, position, timeMillis, null, "", measureLatency(operationNumber)));
    }

    @Override
    public void onError(long operationNumber, ErrorCode code, String message) {
        addResult(operationNumber, new Result(Outcome.UNDECIDED, 0, 0, code, message, measureLatency(operationNumber)));
    }

    private long measureLatency(long operationNumber) {
        return scheduler.getNowNanos() - sendNanos.get(Math.toIntExact(operationNumber));
    }

    private void addResult(long operationNumber, Result result) {
        if (results.put(operationNumber, result) != null) {
            throw new AssertionError("operationNumber=" + operationNumber + " has a second result");
        }
    }

    private void handleFrame(ByteReader frame) {
        int type = frame.readByte();
        switch (type) {
            case FrameType.WELCOME -> welcome = Welcome.decode(frame);
            case FrameType.GOODBYE -> goodbye = Reply.Failure.decodeBody(frame);
            case FrameType.HISTORY_MARK -> mark = HistoryMark.decode(frame);
            case FrameType.PONG -> pongCount++;
            case FrameType.RESUMED -> resumedCount++;
            case FrameType.RESULTS -> {
                resultFrameCount++;
                ResultFrame.decode(frame, this);
            }
            case FrameType.REPLY -> {
                ReplyFrame reply = ReplyFrame.decode(frame);
                assertThat(replies.put(reply.requestId(), reply.reply())).isNull();
            }
            default -> throw new AssertionError("unexpected frame type=" + type);
        }
    }
}
