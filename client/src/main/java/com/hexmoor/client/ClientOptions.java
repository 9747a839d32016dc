package com.hexmoor.client;

import java.time.Duration;

/**
 * The tunable behaviour of a {@link HexmoorClient}.
 *
 * @param timeout the deadline of each call, including its retries
 * @param failoverTimeout how long a gateway may be silent before the client uses another
 * @param retryRefusals whether a retryable refusal is retried until the deadline, or reported at once. An operation
 *     that may have been sequenced is always retried.
 * @param preferredGateway the index in endpoints (modulo their count) to try first, or {@link #RANDOM_GATEWAY} for
 *     the one that answers first, which is any of the nearest region
 * @param maxPendingBytes the memory for unanswered calls, above which a new call blocks
 * @param monotonicReads whether reads use the highest position seen instead of asking the sequencer. They then work
 *     without a sequencer and never go backwards, but may miss another client's latest writes.
 * @param slowGatewayThreshold how long a round trip to the sequencer through a gateway may take before the client looks
 *     for one that is faster by as much; at least 50 ms applies. A busy client also moves for a persistent gain of 6%
 *     of it.
 */
public record ClientOptions(
        Duration timeout,
        Duration failoverTimeout,
        boolean retryRefusals,
        int preferredGateway,
        long maxPendingBytes,
        boolean monotonicReads,
        Duration slowGatewayThreshold) {
    public static final int RANDOM_GATEWAY = -1;
    public static final ClientOptions DEFAULTS =
            new ClientOptions(Duration.ofSeconds(10), Duration.ofMillis(750), true, RANDOM_GATEWAY, 64 << 20, false);

    public ClientOptions {
        checkPositive("timeout", timeout);
        checkPositive("failoverTimeout", failoverTimeout);
        checkPositive("slowGatewayThreshold", slowGatewayThreshold);
    }

    /** Creates options with the default slowGatewayThreshold. */
    public ClientOptions(
            Duration timeout,
            Duration failoverTimeout,
            boolean retryRefusals,
            int preferredGateway,
            long maxPendingBytes,
            boolean monotonicReads) {
        this(
                timeout,
                failoverTimeout,
                retryRefusals,
                preferredGateway,
                maxPendingBytes,
                monotonicReads,
                Duration.ofMillis(50));
    }

    public ClientOptions withTimeout(Duration value) {
        return new ClientOptions(
                value,
                failoverTimeout,
                retryRefusals,
                preferredGateway,
                maxPendingBytes,
                monotonicReads,
                slowGatewayThreshold);
    }

    public ClientOptions withFailoverTimeout(Duration value) {
        return new ClientOptions(
                timeout, value, retryRefusals, preferredGateway, maxPendingBytes, monotonicReads, slowGatewayThreshold);
    }

    public ClientOptions withRetryRefusals(boolean value) {
        return new ClientOptions(
                timeout,
                failoverTimeout,
                value,
                preferredGateway,
                maxPendingBytes,
                monotonicReads,
                slowGatewayThreshold);
    }

    public ClientOptions withPreferredGateway(int value) {
        return new ClientOptions(
                timeout, failoverTimeout, retryRefusals, value, maxPendingBytes, monotonicReads, slowGatewayThreshold);
    }

    public ClientOptions withMaxPendingBytes(long value) {
        return new ClientOptions(
                timeout, failoverTimeout, retryRefusals, preferredGateway, value, monotonicReads, slowGatewayThreshold);
    }

    public ClientOptions withMonotonicReads(boolean value) {
        return new ClientOptions(
                timeout,
                failoverTimeout,
                retryRefusals,
                preferredGateway,
                maxPendingBytes,
                value,
                slowGatewayThreshold);
    }

    public ClientOptions withSlowGatewayThreshold(Duration value) {
        return new ClientOptions(
                timeout, failoverTimeout, retryRefusals, preferredGateway, maxPendingBytes, monotonicReads, value);
    }

    private static void checkPositive(String name, Duration value) {
        if (value.isNegative() || value.isZero()) {
            throw new IllegalArgumentException(name + "=" + value + " is not positive");
        }
    }
}
