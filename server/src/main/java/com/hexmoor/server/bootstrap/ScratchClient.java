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
import java.util.List;
import java.util.SplittableRandom;

/** Sends a scratch gateway the usual kinds of calls: transfers on one and several ledgers, overdrafts, retries and reads. */
final class ScratchClient implements Node, ResultFrame.Handler {
    static final String TOKEN = "scratch";

    private static final int ACCOUNTS_PER_LEDGER = 64;
    private static final long OPENING_BALANCE = 1L << 40;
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
        for (int index = 0; index < ledgerCount * ACCOUNTS_PER_LEDGER; index++, operationCount++) {
            operation.resetOpening(
                    index % ledgerCount,
                    getAccountNumber(index / ledgerCount),
                    OPENING_BALANCE,
                    0,
                    Operation.STATE_OPEN);
            SubmitFrame.writeOperation(frame, operation);
        }
        link.send(frame);
    }

    void sendCalls(int transferCount) {
        ByteWriter frame = startSubmission();
        for (int index = 0; index < transferCount; index++, operationCount++) {
            boolean isRetry = operationCount % 100 == 0;
            fillTransfer(isRetry ? operationCount * 15 / 16 : operationCount);
            SubmitFrame.writeOperation(frame, operation);
        }
        link.send(frame);
        var account = new Request.AccountKey(operation.legLedgers[0], operation.legAccounts[0]);
        boolean isProbe = ++requestCount % 16 == 0;
        Request request =
                isProbe ? new Request.ReadPosition() : new Request.ReadBalances(requestCount % 2, List.of(account));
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
            fillTransfer(operationCount++ / 2);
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

    private ByteWriter startSubmission() {
        var frame = new ByteWriter();
        SubmitFrame.writeHeader(frame, operationCount, TIMEOUT_MILLIS);
        return frame;
    }

    private void fillTransfer(long transferNumber) {
        var random = new SplittableRandom(transferNumber);
        operation.resetTransfer(random.nextLong(), random.nextLong());
        int firstLedger = random.nextInt(ledgerCount);
        int participantCount = random.nextInt(6) == 0 ? random.nextInt(2, ledgerCount + 1) : 1;
        for (int index = 0; index < participantCount; index++) {
            int ledger = (firstLedger + index) % ledgerCount;
            int payer = random.nextInt(ACCOUNTS_PER_LEDGER);
            long amount = random.nextInt(100) == 0 ? 2 * OPENING_BALANCE : 1L << random.nextInt(24);
            operation
                    .addLeg(ledger, getAccountNumber(payer), -amount)
                    .addLeg(ledger, getAccountNumber(payer ^ 1), amount);
        }
    }

    /** The numbers have varints of one to five bytes. */
    private static long getAccountNumber(int index) {
        return (1L << (index / 2)) + index;
    }
}
