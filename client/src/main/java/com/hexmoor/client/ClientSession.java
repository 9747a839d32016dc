package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.ResultCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Handles a connection's events: it decides when to send or retry the {@link PendingCalls}, and when to leave a gateway.
 * It does no I/O, and one thread calls all its mutators.
 */
final class ClientSession implements GatewayConnector.Handler, ResultFrame.Handler {
    /** How long a round's resends may wait for their refusals before a stalled gateway is left with them in flight. */
    private static final long RESEND_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MIN_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Above this many unanswered calls, a move costs more than a gain of a few milliseconds is worth. */
    private static final int MAX_CHEAP_RESEND_COUNT = 4096;

    private static final Refusal DEFERRED = new Refusal(
            ResultCode.GATEWAY_UNAVAILABLE, "the deadline passed before the gateway resumed the connection");
    private static final Refusal BACKLOGGED =
            new Refusal(ResultCode.OVERLOADED, "the client submits more than its connection carries");
    static final Refusal CLOSED = new Refusal(ResultCode.GATEWAY_UNAVAILABLE, "the client is closed");

    private final GatewayConnector connector;
    private final PendingCalls calls;
    private final SendQueue queue;
    private final LongSupplier clock;
    private final boolean retryRefusals;
    private final RetrySchedule connectSchedule;
    private final RetryRounds rounds = new RetryRounds();
    private final StallDetector stalls = new StallDetector();

    private final CompletableFuture<Void> firstConnection = new CompletableFuture<>();

    private volatile LedgerCodes ledgers = new LedgerCodes(List.of());
    private volatile String principal = "";
    private volatile String clusterId = "";
    private volatile List<ScopeRange> scope = List.of();
    private volatile long highestPosition;
    private volatile HistoryMark historyMark = HistoryMark.NONE;
    private long nowNanos;
    private long connectedNanos;
    private long resendDeadlineNanos;
    private Refusal latestRefusal = PendingCalls.NO_ANSWER;
    private boolean isSequencerUnreachable;
    private boolean isGatewayStopping;

    ClientSession(
            GatewayTransport transport,
            String token,
            ClientOptions options,
            int firstGateway,
            int windowBytes,
            MemoryBudget budget,
            LongSupplier clock) {
        calls = new PendingCalls(budget);
        this.clock = clock;
        retryRefusals = options.retryRefusals();
        connectSchedule = new RetrySchedule(clock.getAsLong(), options.timeout().toNanos());
        connector = new GatewayConnector(transport, token, options, firstGateway, windowBytes, clock, this);
        queue = new SendQueue(connector);
    }

    void preferNearestGateway() {
        connector.preferNearestGateway();
    }

    CompletableFuture<Void> getFirstConnection() {
        return firstConnection;
    }

    String getPrincipal() {
        return principal;
    }

    String getClusterId() {
        return clusterId;
    }

    List<ScopeRange> getScope() {
        return scope;
    }

    LedgerCodes getLedgers() {
        return ledgers;
    }

    HistoryMark getHistoryMark() {
        return historyMark;
    }

    long getHighestPosition() {
        return highestPosition;
    }

    /** Returns true while {@link #onTick} must be called. */
    boolean hasPendingCalls() {
        return !calls.isEmpty() || !firstConnection.isDone() || connector.needsTicks();
    }

    /** Returns whether the only unanswered call is a read of events that has been sent. */
    boolean awaitsOnlyEvents() {
        if (calls.hasBatches() || calls.getRequests().size() != 1) {
            return false;
        }
        PendingRequest pending = calls.getRequests().iterator().next();
        return pending.isInFlight && pending.request instanceof Request.ReadEvents;
    }

    void addBatch(PendingBatch batch) {
        nowNanos = clock.getAsLong();
        disconnectIfIdleAndStalled();
        if (!calls.hasBatches()) {
            stalls.operations.startWait(nowNanos);
            // Fences can outlive the operations that they were for.
            startRound(true);
            rounds.resetBackoff();
        }
        calls.addCall(batch);
        if (connector.isConnected() && !rounds.isAwaitingGateway()) {
            queue.addCall(batch);
        }
    }

    void addRequest(PendingRequest request) {
        nowNanos = clock.getAsLong();
        disconnectIfIdleAndStalled();
        if (!(request.request instanceof Request.ReadBalances && calls.hasBalanceReads())) {
            stalls.getProgress(request.request).startWait(nowNanos);
        }
        calls.addCall(request);
        if (connector.isConnected()) {
            queue.addCall(request);
        }
    }

    /** Ends a burst of added calls or received frames. */
    void flush() {
        queue.sendCalls(nowNanos, calls::settleBatch);
        if (hasPendingCalls()) {
            connector.connectIfDue();
            connector.flush();
        }
        calls.releaseCompletedBytes();
    }

    void onTick() {
        nowNanos = clock.getAsLong();
        expireCalls();
        calls.compactBatches();
        queue.shedOverdueCalls(nowNanos, retryRefusals, call -> calls.failUnsent(call, BACKLOGGED));
        if (hasPendingCalls()) {
            disconnectIfStalled();
            connector.onTick();
            if (!queue.isResending()) {
                startRound(false);
            }
        }
        queue.releaseDueRequests(nowNanos);
        flush();
    }

    void close() {
        failAll(CLOSED);
        connector.close();
        flush();
    }

    @Override
    public void onConnected(Welcome welcome) {
        nowNanos = clock.getAsLong();
        principal = welcome.principal();
        clusterId = connector.getClusterId();
        scope = List.copyOf(welcome.scope());
        connectedNanos = nowNanos;
        resendDeadlineNanos = nowNanos;
        stalls.onConnected(nowNanos);
        isSequencerUnreachable = false;
        isGatewayStopping = false;
        onWelcome(welcome);
        if (historyMark.position() > 0) {
            connector.send(historyMark.encode(new ByteWriter().writeByte(FrameType.HISTORY_MARK)));
        }
        queue.addResends(calls.streamUnsentBatches());
        calls.getRequests().forEach(queue::addDelayedRequest);
        queue.releaseDueRequests(nowNanos);
        flush();
        firstConnection.complete(null);
    }

    @Override
    public void onWelcome(Welcome welcome) {
        if (welcome.ledgers().size() > ledgers.getCodes().size()) {
            ledgers = new LedgerCodes(welcome.ledgers());
        }
    }

    @Override
    public boolean canResendCalls() {
        return calls.getRequests().stream().allMatch(PendingRequest::isIdempotent);
    }

    @Override
    public boolean isBacklogged() {
        return !rounds.isIdle() || calls.hasMoreUnansweredThan(MAX_CHEAP_RESEND_COUNT);
    }

    @Override
    public boolean hasRestartedQuery() {
        return calls.hasRestartedQuery();
    }

    /** An outcome holds for every attempt, but an error says nothing about the attempt on the current connection. */
    @Override
    public void onDrainedResults(ByteReader body) {
        nowNanos = clock.getAsLong();
        ResultFrame.decode(body, new ResultFrame.Handler() {
            @Override
            public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
                PendingBatch batch = calls.findBatch(operationNumber >>> PendingBatch.INDEX_BITS);
                if (batch != null) {
                    completeOperation(batch, batch.findDraining(operationNumber), outcome, position, timeMillis);
                }
            }

            @Override
            public void onError(long operationNumber, ErrorCode code, String message) {
                PendingBatch batch = calls.findBatch(operationNumber >>> PendingBatch.INDEX_BITS);
                int index = batch == null ? -1 : batch.findDraining(operationNumber);
                if (batch != null && index >= 0) {
                    batch.endDraining(index, code == ErrorCode.TIMEOUT);
                }
            }
        });
        flush();
    }

    @Override
    public void onDrainStarted() {
        calls.startDraining();
    }

    @Override
    public boolean hasDrainingOperations() {
        return calls.hasDrainingOperations();
    }

    @Override
    public void onDisconnected() {
        rounds.finishRound();
        queue.clear();
        calls.abandonAttempts();
        flush();
    }

    @Override
    public void onAllGatewaysFailed(Refusal reason) {
        boolean mayRecover = reason.code().isRetryable()
                && (firstConnection.isDone() || (retryRefusals && reason.code() != ResultCode.GATEWAY_UNAVAILABLE));
        if (!mayRecover) {
            failAll(reason);
            flush();
        }
    }

    @Override
    public void onFrame(int type, ByteReader body) {
        nowNanos = clock.getAsLong();
        if (type == FrameType.RESULTS) {
            ResultFrame.decode(body, this);
            if (isGatewayStopping && nowNanos - connectedNanos >= MIN_CONNECTION_NANOS) {
                startRound(true);
            }
        } else if (type == FrameType.REPLY) {
            handleReply(ReplyFrame.decode(body));
        } else if (type == FrameType.HISTORY_MARK) {
            HistoryMark mark = HistoryMark.decode(body);
            if (mark.position() > historyMark.position()) {
                historyMark = mark;
            }
            return;
        } else if (type == FrameType.RESUMED) {
            rounds.finishRound();
            resendDeadlineNanos = nowNanos;
            disconnectIfStalled();
            if (connector.isConnected()) {
                resendDeadlineNanos = nowNanos + RESEND_TIMEOUT_NANOS;
                queue.addResends(calls.streamUnsentBatches());
            }
        }
        flush();
    }

    @Override
    public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
        PendingBatch batch = calls.findBatch(operationNumber >>> PendingBatch.INDEX_BITS);
        if (batch != null) {
            completeOperation(batch, batch.findInFlight(operationNumber), outcome, position, timeMillis);
        }
    }

    /** Does nothing if index is negative. */
    private void completeOperation(PendingBatch batch, int index, int outcome, long position, long timeMillis) {
        if (index >= 0) {
            recordProgress(stalls.operations, position);
            isSequencerUnreachable = false;
            if (batch.wasRefused(index)) {
                rounds.resetBackoff();
            }
            batch.completeWithOutcome(index, outcome, position, timeMillis);
            calls.settleBatch(batch);
        }
    }

    @Override
    public void onError(long operationNumber, ErrorCode code, String message) {
        PendingBatch batch = calls.findBatch(operationNumber >>> PendingBatch.INDEX_BITS);
        int index = batch == null ? -1 : batch.findInFlight(operationNumber);
        boolean isRetried = false;
        if (batch != null && index >= 0) {
            isRetried = batch.handleRefusal(
                    index,
                    recordRefusal(stalls.operations, code, message),
                    retryRefusals || isGatewayStopping,
                    nowNanos);
            calls.settleBatch(batch);
        }
        // The gateway has set a fence even if this operation is not retried.
        if (isRetried || (retryRefusals && code.isRetryable() && code != ErrorCode.TIMEOUT)) {
            rounds.scheduleRound(nowNanos);
        }
    }

    private void handleReply(ReplyFrame frame) {
        PendingRequest request = calls.findRequest(frame.requestId());
        if (request == null) {
            return;
        }
        request.isInFlight = false;
        Reply.Failure failure = request.acceptReply(frame.reply());
        long position = frame.reply().position();
        if (StallDetector.isStalledPage(request.request, frame.reply())) {
            stalls.getProgress(request.request).recordFailure(nowNanos);
        } else if (failure == null || position > 0) {
            // Some resolutions of a request can have results while others fail.
            recordProgress(stalls.getProgress(request.request), position);
        }
        if (failure != null) {
            Refusal refusal = recordRefusal(stalls.getProgress(request.request), failure.code(), failure.message());
            request.latestRefusal = refusal;
            boolean canRetry = (retryRefusals || isGatewayStopping)
                    && request.isIdempotent()
                    && refusal.code().isRetryable();
            if (canRetry && request.schedule.scheduleRetry(nowNanos)) {
                queue.addDelayedRequest(request);
            } else {
                calls.failRequest(request, refusal);
            }
        } else {
            calls.completeRequest(request, frame.reply());
        }
    }

    private void recordProgress(StallDetector.Progress progress, long position) {
        progress.recordSuccess(nowNanos);
        if (position > highestPosition) {
            highestPosition = position;
        }
    }

    private Refusal recordRefusal(StallDetector.Progress progress, ErrorCode code, String message) {
        isSequencerUnreachable |= code == ErrorCode.SEQUENCER_UNAVAILABLE;
        if (!code.isRetryable()) {
            progress.recordSuccess(nowNanos);
        } else {
            progress.recordFailure(nowNanos);
        }
        ResultCode resultCode = ResultCode.fromError(code);
        if (latestRefusal.code() != resultCode || !latestRefusal.message().equals(message)) {
            latestRefusal = new Refusal(resultCode, message);
        }
        isGatewayStopping |= message.equals(Reply.Failure.SHUTTING_DOWN.message()) && connector.hasAlternative();
        return latestRefusal;
    }

    /**
     * A gateway that is cut off from the cluster still answers pings, so liveness alone does not detect it. A pending
     * round is awaited, so that its operations are known to be refused and not left unknown.
     */
    private void disconnectIfStalled() {
        if (!connector.hasAlternative() || !rounds.isIdle()) {
            return;
        }
        if (isGatewayStopping) {
            connector.disconnect("it is shutting down");
        } else if (isSequencerUnreachable && nowNanos - connectedNanos >= MIN_CONNECTION_NANOS) {
            connector.disconnect("it reaches no sequencer");
        } else if (stalls.isStalled(nowNanos, calls)
                && nowNanos - resendDeadlineNanos >= 0
                && !isAwaitingRestartedQuery()
                && canResendCalls()) {
            connector.abandonGateway("it completes no operation");
        }
    }

    /**
     * While a ledger is lost every gateway seems stalled, and a long query would restart without end. This gateway may really
     * be stalled, however, so half of the query's time is kept for the next one.
     */
    private boolean isAwaitingRestartedQuery() {
        return connector.mayBeReceivingRestartedQuery()
                || calls.getRequests().stream()
                        .anyMatch(request -> request.isRestartedQuery() && request.isInFirstHalf(nowNanos));
    }

    /** Calls that are refused at once complete before any tick. */
    private void disconnectIfIdleAndStalled() {
        if (calls.isEmpty()) {
            disconnectIfStalled();
        }
    }

    private void startRound(boolean ignoresBackoff) {
        if (rounds.startRound(nowNanos, ignoresBackoff)) {
            queue.removeBatches();
            connector.send(new ByteWriter(1).writeByte(FrameType.RESUME));
        }
    }

    private void expireCalls() {
        Refusal unsentReason = connector.isConnected() ? DEFERRED : connector.getLatestFailure();
        if (!firstConnection.isDone() && connectSchedule.isExpired(nowNanos, false)) {
            failAll(unsentReason);
        }
        calls.expireCalls(nowNanos, unsentReason);
    }

    private void failAll(Refusal reason) {
        calls.failAll(reason);
        firstConnection.completeExceptionally(reason.createException());
    }
}
