package com.hexmoor.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The calls that wait for the current connection's {@link SendWindow}, in order, and the requests that back off. */
final class SendQueue {
    private final GatewayConnector connector;
    private final Queue<PendingCall> calls = new ArrayDeque<>();
    private final List<PendingRequest> delayedRequests = new ArrayList<>();

    /** The number of calls at the head that were queued no later than the last resend. */
    private int resendCount;

    SendQueue(GatewayConnector connector) {
        this.connector = connector;
    }

    /** Returns whether another retry round would pass over operations that the last one has not yet sent. */
    boolean isResending() {
        return resendCount > 0;
    }

    void addCall(PendingCall call) {
        calls.add(call);
    }

    void addResends(Stream<? extends PendingCall> unsentCalls) {
        unsentCalls.forEachOrdered(calls::add);
        resendCount = calls.size();
    }

    /** Queues request once its schedule says that it is due. */
    void addDelayedRequest(PendingRequest request) {
        delayedRequests.add(request);
    }

    void releaseDueRequests(long nowNanos) {
        delayedRequests.removeIf(request -> request.schedule.isDue(nowNanos) && calls.add(request));
    }

    void removeBatches() {
        calls.removeIf(PendingBatch.class::isInstance);
        resendCount = 0;
    }

    void clear() {
        calls.clear();
        delayedRequests.clear();
        resendCount = 0;
    }

    /** Sends what the window allows. onRefused receives each batch of which an attempt check has completed a part. */
    void sendCalls(long nowNanos, Consumer<PendingBatch> onRefused) {
        while (!calls.isEmpty() && connector.canSend()) {
            PendingCall call = removeHead();
            if (call instanceof PendingBatch batch && batch.runAttemptChecks()) {
                onRefused.accept(batch);
            }
            call.sendUnsent(nowNanos, connector::send);
        }
    }

    /**
     * Passes to refuse the calls that have waited too long for the window. Under a lasting overload they would otherwise
     * all be sent just before their deadline, and time out.
     */
    void shedOverdueCalls(long nowNanos, boolean retryRefusals, Consumer<PendingCall> refuse) {
        for (PendingCall head = calls.peek();
                head != null && head.schedule.isOverdue(nowNanos, retryRefusals || head.mayHaveTakenEffect());
                head = calls.peek()) {
            refuse.accept(removeHead());
        }
    }

    private PendingCall removeHead() {
        resendCount = Math.max(0, resendCount - 1);
        return calls.remove();
    }
}
