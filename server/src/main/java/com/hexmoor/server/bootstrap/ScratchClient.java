package com.hexmoor.server.bootstrap;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import java.util.stream.IntStream;

/** Sends a scratch gateway the usual kinds of calls: {@link ScratchOperations}, retries, balance reads and lookups. */
final class ScratchClient implements Node, ResultFrame.Handler {
    static final String TOKEN = "scratch";

    private static final int TIMEOUT_MILLIS = 10_000;

    private final Link link;
    private final int ledgerCount;
    private final Operation operation = new Operation();
    private long operationCount;
    private long requestCount;
    private long committedCount;

    ScratchClient(NodeRuntime runtime, int gateway) {
        link = runtime.connect(gateway);
        ledgerCount = runtime.getCluster().ledgers().size();
        var frame = new ByteWriter();
        new Hello(Hello.VERSION, TOKEN, true).encode(frame);
        link.send(frame);
    }

    long getCommittedCount() {
        return committedCount;
    }

    void openAccounts() {
        ByteWriter frame = startSubmission();
        for (int index = 0; index < ledgerCount * ScratchOperations.ACCOUNTS_PER_LEDGER; index++, operationCount++) {
            ScratchOperations.fillOpening(operation, index % ledgerCount, index / ledgerCount);
            SubmitFrame.writeOperation(frame, operation);
        }
        link.send(frame);
    }

    void sendCalls(int transferCount) {
        ByteWriter frame = startSubmission();
        for (int index = 0; index < transferCount; index++, operationCount++) {
            boolean isRetry = operationCount % 100 == 0;
            ScratchOperations.fillTransfer(operation, isRetry ? operationCount * 15 / 16 : operationCount, ledgerCount);
            SubmitFrame.writeOperation(frame, operation);
        }
        link.send(frame);
        boolean isProbe = ++requestCount % 16 == 0;
        Request request = isProbe ? new Request.ReadPosition() : createRead();
        new RequestFrame(requestCount, TIMEOUT_MILLIS, request).encode(frame.clear());
        link.send(frame);
        if (isProbe) {
            link.send(frame.clear().writeByte(FrameType.PING));
        }
    }

    /** Sends a few of the transfers so far again. */
    void resendTransfers() {
        ByteWriter frame = startSubmission();
        for (int index = 0; index < 4; index++) {
            ScratchOperations.fillTransfer(operation, operationCount++ / 2, ledgerCount);
            SubmitFrame.writeOperation(frame, operation);
        }
        link.send(frame);
    }

    @Override
    public void onMessage(Link source, ByteReader frame) {
        if (frame.readByte() == FrameType.RESULTS) {
            ResultFrame.decode(frame, this);
        }
    }

    @Override
    public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
        committedCount += outcome == Outcome.COMMITTED ? 1 : 0;
    }

    @Override
    public void onError(long operationNumber, ErrorCode code, String message) {}

    @Override
    public void onClosed(Link source) {}

    @Override
    public long doWork(long nowNanos) {
        return Long.MAX_VALUE;
    }

    @Override
    public NodeStatus getStatus() {
        throw new UnsupportedOperationException("a client has no status");
    }

    /** Reads the last transfer, its payer, or all of its accounts. */
    private Request createRead() {
        if (requestCount % 16 == 8) {
            return new Request.LookupTransfer(0, operation.legLedgers[0], operation.idHigh, operation.idLow, "");
        }
        return new Request.ReadBalances(
                requestCount % 2,
                IntStream.range(0, requestCount % 3 == 0 ? operation.legCount : 1)
                        .mapToObj(leg -> new Request.AccountKey(operation.legLedgers[leg], operation.legAccounts[leg]))
                        .toList());
    }

    private ByteWriter startSubmission() {
        var frame = new ByteWriter();
        SubmitFrame.writeHeader(frame, operationCount, TIMEOUT_MILLIS);
        return frame;
    }
}
