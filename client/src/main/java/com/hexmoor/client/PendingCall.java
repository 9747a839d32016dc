package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteWriter;
import java.util.function.Consumer;

/** A batch or a request that awaits its answer. */
abstract sealed class PendingCall permits PendingBatch, PendingRequest {
    final RetrySchedule schedule;

    /** Set by {@link PendingCalls}; it increases in submission order. */
    long id;

    PendingCall(RetrySchedule schedule) {
        this.schedule = schedule;
    }

    abstract boolean hasInFlight();

    /** Returns whether an attempt may have taken effect, so that a refusal would leave the outcome unknown. */
    abstract boolean mayHaveTakenEffect();

    /** Makes what is in flight wait for another connection. */
    abstract void abandonAttempt();

    /** Sends whatever is neither in flight nor complete. */
    abstract void sendUnsent(long nowNanos, Consumer<ByteWriter> send);
}
