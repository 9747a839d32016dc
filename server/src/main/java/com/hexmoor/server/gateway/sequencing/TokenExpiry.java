package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a token's expiry into a revocation. A gateway refuses the token by its own clock, but revokes it only once the log's time has
 * passed the expiry. It asks the leader about that every second, whatever its own clock shows. So a fast clock revokes no token,
 * and a slow one extends a token by about a second.
 */
public final class TokenExpiry {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long RETRY_INTERVAL_NANOS = 200 * NANOS_PER_MILLI;

    /** Bounds the effect of a step of the clock, and the conversion to nanoseconds. */
    private static final long MAX_SLEEP_MILLIS = 1000;

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final Consumer<TokenTable> onExpired;

    /** The valid tokens that have an expiry, earliest first. */
    private List<Token> expiringTokens = List.of();

    /** How many of expiringTokens onExpired has been called for. */
    private int reportedCount;

    private boolean isRevoking;
    private long nextAttemptNanos;

    /** onExpired receives the current table whenever one of its tokens has expired by this node's clock. */
    public TokenExpiry(NodeRuntime runtime, SequencerClient sequencer, Consumer<TokenTable> onExpired) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.onExpired = onExpired;
    }

    public void onTokenTableChanged(TokenTable table) {
        expiringTokens = table.getTokens().stream()
                .filter(token -> !token.revoked() && token.expiresAtMillis() != Token.NO_EXPIRY)
                .sorted(Comparator.comparingLong(Token::expiresAtMillis))
                .toList();
        reportedCount = 0;
    }

    public long doWork(long nowNanos) {
        if (expiringTokens.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long nowMillis = runtime.getEpochMillis();
        // A step back of the clock lets tokens connect again.
        while (reportedCount > 0 && !expiringTokens.get(reportedCount - 1).isExpired(nowMillis)) {
            reportedCount--;
        }
        int previousCount = reportedCount;
        while (reportedCount < expiringTokens.size()
                && expiringTokens.get(reportedCount).isExpired(nowMillis)) {
            reportedCount++;
        }
        if (reportedCount > previousCount) {
            onExpired.accept(Objects.requireNonNull(sequencer.getTokenTable()));
            nextAttemptNanos = 0;
        }
        if (!isRevoking && nowNanos >= nextAttemptNanos) {
            revokeToken(expiringTokens.getFirst());
        }
        long sleepMillis = reportedCount < expiringTokens.size()
                ? Math.min(MAX_SLEEP_MILLIS, expiringTokens.get(reportedCount).expiresAtMillis() - nowMillis)
                : MAX_SLEEP_MILLIS;
        return nowNanos
                + Math.min(sleepMillis * NANOS_PER_MILLI, reportedCount > 0 ? RETRY_INTERVAL_NANOS : Long.MAX_VALUE);
    }

    /** The token is its own caller. Several gateways may do this, because a repeated revocation has no effect. */
    private void revokeToken(Token token) {
        isRevoking = true;
        sequencer.advanceTimePast(token.expiresAtMillis() - 1, refusal -> {
            // A rollback of the log may have reassigned the id meanwhile.
            if (refusal != null || !expiringTokens.contains(token)) {
                finishAttempt(refusal);
            } else {
                sequencer.changeTokens(token.id(), new TokenCommand.Revoke(token.id()), this::finishAttempt);
            }
        });
    }

    private void finishAttempt(Reply.@Nullable Failure refusal) {
        isRevoking = false;
        long delayNanos = reportedCount > 0 ? RETRY_INTERVAL_NANOS : MAX_SLEEP_MILLIS * NANOS_PER_MILLI;
        nextAttemptNanos = refusal == null ? 0 : runtime.getNanoTime() + delayNanos;
    }
}
