package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a new hold while overload would take too much of the time until its deadline. Its resolution would otherwise be late, and an
 * expiry and a late resolution cost more than a timely one, so the overload would sustain itself. See journal/holds.md.
 */
public final class HoldDeadlines {
    /** A hold may be delayed by the time until its deadline divided by this. A payment has several steps, each with a similar delay. */
    private static final int LIFETIME_DIVISOR = 12;

    /** A shorter delay is no overload. */
    private static final long MIN_DELAY_LIMIT_MILLIS = 200;

    private final SequencerClient sequencer;
    private final IntToLongFunction estimateEventDelayNanos;
    private final RefusalCause holdDelayed;

    /** estimateEventDelayNanos takes a ledger. */
    public HoldDeadlines(NodeRuntime runtime, SequencerClient sequencer, IntToLongFunction estimateEventDelayNanos) {
        this.sequencer = sequencer;
        this.estimateEventDelayNanos = estimateEventDelayNanos;
        holdDelayed = new RefusalCause(
                runtime,
                "hold_delay",
                ErrorCode.OVERLOADED,
                "admission and events are delayed by too much of the time until hold.until",
                RefusalCause.ALL_LEDGERS);
    }

    /** Returns the cause for which hold is refused after waitNanos in the queue of the admission window, or null. */
    @Nullable
    RefusalCause checkHold(Operation hold, long waitNanos) {
        long eventDelayNanos = 0;
        for (int index = 0; index < hold.participantCount; index++) {
            eventDelayNanos = Math.max(eventDelayNanos, estimateEventDelayNanos.applyAsLong(hold.participants[index]));
        }
        long delayMillis = (waitNanos + eventDelayNanos) / GatewaySettings.NANOS_PER_MILLI;
        return delayMillis > MIN_DELAY_LIMIT_MILLIS
                        && delayMillis * LIFETIME_DIVISOR
                                > hold.holdUntilMicros / 1000 - sequencer.estimateEpochMillis()
                ? holdDelayed
                : null;
    }
}
