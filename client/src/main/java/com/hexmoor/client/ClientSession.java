package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.ResultFrame;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.ResultCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Correlation, retries and deadlines of a client's calls. It does no I/O, and one thread calls all its mutators. */
final class ClientSession implements GatewayConnector.Handler, ResultFrame.Handler {
    /** How long a gateway that answers pings may complete nothing while operations wait. Scans may take longer. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long MIN_CONNECTION_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Enough for the read of one balance. */
    private static final int REQUEST_FRAME_BYTES = 48;

    private static final Refusal NO_ANSWER = new Refusal(ResultCode.TIMEOUT, "no answer before the deadline");
    private static final Refusal HELD = new Refusal(
            ResultCode.GATEWAY_UNAVAILABLE, "the deadline passed before the gateway resumed the connection");
    private static final Refusal CLOSED = new Refusal(ResultCode.GATEWAY_UNAVAILABLE, "the client is closed");

    private final GatewayConnector connector;
    private final MemoryBudget budget;
    private final LongSupplier clock;
    private final boolean retryRefusals;
    private final RetrySchedule connectSchedule;
    private final RetryRounds rounds = new RetryRounds();

    private final CompletableFuture<Void> firstConnection = new CompletableFuture<>();
    /** In submission order, which is the order of resending. */
    private final Map<Long, PendingBatch> batches = new LinkedHashMap<>();

    private final Map<Long, PendingRequest> requests = new LinkedHashMap<>();

    private volatile LedgerCodes ledgers = new LedgerCodes(List.of());
    private volatile long highestPosition;
    private long lastId;
    private long nowNanos;
    private long connectedNanos;
    private long progressNanos;
    private long completedBytes;
    private Refusal latestRefusal = NO_ANSWER;

    // Results arrive in runs of one batch, so most need no map lookup.
    private long cachedBatchId;
    private @Nullable PendingBatch cachedBatch;

    private boolean isSequencerUnreachable;

    ClientSession(
            GatewayTransport transport,
            String token,
            ClientOptions options,
            int firstGateway,
            MemoryBudget budget,
            LongSupplier clock) {
        this.budget = budget;
        this.clock = clock;
        retryRefusals = options.retryRefusals();
        connectSchedule = new RetrySchedule(clock.getAsLong(), options.timeout().toNanos());
        connector = new GatewayConnector(transport, token, options, firstGateway, this);
    }

    CompletableFuture<Void> getFirstConnection() {
        return firstConnection;
    }

    LedgerCodes getLedgers() {
        return ledgers;
    }

    long getHighestPosition() {
        return highestPosition;
    }

    /** Returns true while {@link #onTick} must be called. */
    boolean hasPendingCalls() {
        return !batches.isEmpty() || !requests.isEmpty() || !firstConnection.isDone();
    }

    void addBatch(PendingBatch batch) {
        nowNanos = clock.getAsLong();
        if (batches.isEmpty()) {
            progressNanos = nowNanos;
            // Fences can outlive the operations that they were for.
            startRound(true);
            rounds.resetBackoff();
        }
        batches.put(++lastId, batch);
        if (connector.isConnected() && !rounds.isAwaitingGateway()) {
            batch.sendUnsent(lastId, nowNanos, connector::send);
        }
    }

    void addRequest(PendingRequest request) {
        nowNanos = clock.getAsLong();
        requests.put(++lastId, request);
        if (connector.isConnected()) {
            sendRequest(lastId, request);
        }
    }

    /** Ends a burst of added calls or received frames. */
    void flush() {
        if (hasPendingCalls()) {
            connector.connectIfDue();
            connector.flush();
        }
        if (completedBytes > 0) {
            budget.releaseBytes(completedBytes);
            completedBytes = 0;
        }
    }

    void onTick() {
        nowNanos = clock.getAsLong();
        expireCalls();
        if (hasPendingCalls()) {

            disconnectIfStalled();
            connector.onTick();
            startRound(false);
            sendWaitingRequests();
        }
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
        connectedNanos = nowNanos;
        progressNanos = nowNanos;
        isSequencerUnreachable = false;
        if (welcome.ledgers().size() > ledgers.getCodes().size()) {
            ledgers = new LedgerCodes(welcome.ledgers());
        }
        sendWaitingOperations();
        sendWaitingRequests();
        flush();
        firstConnection.complete(null);
    }

    @Override
    public void onDisconnected() {
        rounds.finishRound();
        batches.values().forEach(PendingBatch::abandonAttempt);
        for (var entry : List.copyOf(requests.entrySet())) {
            PendingRequest request = entry.getValue();
            if (request.isInFlight && !request.isIdempotent()) {
                failRequest(
                        entry.getKey(),
                        new Refusal(ResultCode.TIMEOUT, "the connection was lost; the command may have taken effect"));
            }
            request.isInFlight = false;
        }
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
        } else if (type == FrameType.REPLY) {
            handleReply(ReplyFrame.decode(body));
        } else if (type == FrameType.RESUMED) {
            rounds.finishRound();
            disconnectIfStalled();
            sendWaitingOperations();
        }
        flush();
    }

    @Override
    public void onOutcome(long operationNumber, int outcome, long position, long timeMillis) {
        PendingBatch batch = findBatch(operationNumber);
        int index = batch == null ? -1 : batch.findInFlight(operationNumber);
        if (batch != null && index >= 0) {
            recordProgress(position);
            isSequencerUnreachable = false;
            if (batch.wasRefused(index)) {
                rounds.resetBackoff();
            }
            batch.completeWithOutcome(index, outcome, position, timeMillis);
            settleBatch(cachedBatchId, batch);
        }
    }

    @Override
    public void onError(long operationNumber, ErrorCode code, String message) {
        PendingBatch batch = findBatch(operationNumber);
        int index = batch == null ? -1 : batch.findInFlight(operationNumber);
        boolean isRetried = false;
        if (batch != null && index >= 0) {
            isRetried = batch.handleRefusal(index, recordRefusal(code, message), retryRefusals, nowNanos);
            settleBatch(cachedBatchId, batch);
        }
        // The gateway has set a fence even if this operation is not retried.
        if (isRetried || (retryRefusals && code.isRetryable() && code != ErrorCode.TIMEOUT)) {
            rounds.scheduleRound(nowNanos);
        }
    }

    private void handleReply(ReplyFrame frame) {
        PendingRequest request = requests.get(frame.requestId());
        if (request == null) {
            return;
        }
        request.isInFlight = false;
        if (frame.reply() instanceof Reply.Failure failure) {
            Refusal refusal = recordRefusal(failure.code(), failure.message());
            request.latestRefusal = refusal;
            boolean canRetry =
                    retryRefusals && request.isIdempotent() && refusal.code().isRetryable();
            if (!canRetry || !request.schedule.scheduleRetry(nowNanos)) {
                failRequest(frame.requestId(), refusal);
            }
        } else {
            recordProgress(ReplyMapper.getPosition(frame.reply()));
            removeRequest(frame.requestId()).complete(frame.reply());
        }
    }

    private void recordProgress(long position) {
        progressNanos = nowNanos;
        if (position > highestPosition) {
            highestPosition = position;
        }
    }

    private Refusal recordRefusal(ErrorCode code, String message) {
        isSequencerUnreachable |= code == ErrorCode.SEQUENCER_UNAVAILABLE;
        if (!code.isRetryable()) {
            progressNanos = nowNanos;
        }
        ResultCode resultCode = ResultCode.fromError(code);
        if (latestRefusal.code() != resultCode || !latestRefusal.message().equals(message)) {
            latestRefusal = new Refusal(resultCode, message);
        }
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
        if (isSequencerUnreachable && nowNanos - connectedNanos >= MIN_CONNECTION_NANOS) {
            connector.disconnect("it reaches no sequencer");
        } else if (!batches.isEmpty() && nowNanos - progressNanos >= STALL_NANOS) {
            connector.disconnect("it completes no operation");
        }
    }

    private void startRound(boolean ignoresBackoff) {
        if (rounds.startRound(nowNanos, ignoresBackoff)) {
            connector.send(new ByteWriter(1).writeByte(FrameType.RESUME));
        }
    }

    private void sendWaitingOperations() {
        if (connector.isConnected()) {
            batches.forEach((id, batch) -> batch.sendUnsent(id, nowNanos, connector::send));
        }
    }

    private void sendWaitingRequests() {
        if (connector.isConnected()) {
            requests.forEach((id, request) -> {
                if (!request.isInFlight && request.schedule.isDue(nowNanos)) {
                    sendRequest(id, request);
                }
            });
        }
    }

    private void sendRequest(long id, PendingRequest request) {
        ByteWriter frame = new ByteWriter(REQUEST_FRAME_BYTES);
        new RequestFrame(id, request.schedule.getRemainingMillis(nowNanos), request.request).encode(frame);
        request.isInFlight = true;
        connector.send(frame);
    }

    private void expireCalls() {
        Refusal unsentReason = connector.isConnected() ? HELD : connector.getLatestFailure();
        if (!firstConnection.isDone() && connectSchedule.isExpired(nowNanos, false)) {
            failAll(unsentReason);
        }
        for (var entry : List.copyOf(batches.entrySet())) {
            PendingBatch batch = entry.getValue();
            if (batch.schedule.isExpired(nowNanos, batch.hasInFlight())) {
                batch.failRemaining(batch.hasInFlight() ? NO_ANSWER : unsentReason);
                settleBatch(entry.getKey(), batch);
            } else {
                batch.compact();
            }
        }
        for (var entry : List.copyOf(requests.entrySet())) {
            PendingRequest request = entry.getValue();
            if (request.schedule.isExpired(nowNanos, request.isInFlight)) {
                Refusal fallback = request.isInFlight ? NO_ANSWER : unsentReason;
                failRequest(entry.getKey(), request.latestRefusal == null ? fallback : request.latestRefusal);
            }
        }
    }

    private void failAll(Refusal reason) {
        for (var entry : List.copyOf(batches.entrySet())) {
            entry.getValue().failRemaining(reason);
            settleBatch(entry.getKey(), entry.getValue());
        }
        List.copyOf(requests.keySet()).forEach(id -> failRequest(id, reason));
        firstConnection.completeExceptionally(reason.createException());
    }

    private @Nullable PendingBatch findBatch(long operationNumber) {
        long batchId = operationNumber >>> PendingBatch.INDEX_BITS;
        if (batchId != cachedBatchId) {
            cachedBatchId = batchId;
            cachedBatch = batches.get(batchId);
        }
        return cachedBatch;
    }

    private void settleBatch(long id, PendingBatch batch) {
        completedBytes += batch.takeCompletedBytes();
        if (batch.isDone()) {
            batches.remove(id);
            cachedBatchId = 0;
            cachedBatch = null;
        }
    }

    private void failRequest(long id, Refusal reason) {
        removeRequest(id).completeExceptionally(reason.createException());
    }

    private CompletableFuture<Reply> removeRequest(long id) {
        PendingRequest request = requests.remove(id);
        if (request == null) {
            throw new IllegalStateException("request id=" + id + " is not pending");
        }
        completedBytes += PendingRequest.getBudgetedBytes(request.request);
        return request.future;
    }
}
