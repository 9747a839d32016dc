package com.hexmoor.server.gateway.sequencing;

import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.cluster.tokens.TokenCommand;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a token's expiry into a revocation, which frees its part of the table. The leader sequences nothing of an expired token
 * meanwhile. A gateway refuses the token by {@link SequencerClient#getTokenTimeMillis}, but revokes it only once the log's time has
 * passed the expiry, so a fast clock revokes no token.
 */
public final class TokenExpiry {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long RETRY_INTERVAL_NANOS = 200 * NANOS_PER_MILLI;

    /** Bounds the effect of a step of the clock, and the conversion to nanoseconds. */
    private static final long MAX_SLEEP_MILLIS = 1000;

    private static final int MAX_REVOCATIONS_PER_ROUND = 64;

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;
    private final Consumer<TokenTable> onExpired;

    /** The valid tokens that have an expiry, earliest first. */
    private final NavigableSet<Token> expiringTokens =
            new TreeSet<>(Comparator.comparingLong(Token::expiresAtMillis).thenComparingLong(Token::id));

    private TokenTable table = TokenTable.EMPTY;

    /** The last of expiringTokens that onExpired has been called for, or null. */
    private @Nullable Token lastReported;

    private int pendingCommandCount;
    private long nextAttemptNanos;

    /** onExpired receives the current table whenever one of its tokens has expired by this node's time. */
    public TokenExpiry(NodeRuntime runtime, SequencerClient sequencer, Consumer<TokenTable> onExpired) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.onExpired = onExpired;
    }

    public void onTokenTableChanged(TokenTable changed) {
        List<TokenCommand> commands = changed.findChangesSince(table.getChecksum());
        if (commands == null) {
            expiringTokens.clear();
            changed.getTokens().forEach(this::addIfExpiring);
        } else {
            for (TokenCommand command : commands) {
                switch (command) {
                    case TokenCommand.Create creation -> addIfExpiring(changed.findByHash(creation.hash()));
                    case TokenCommand.RevokeWithDescendants _ ->
                        expiringTokens.removeIf(token -> !changed.isValid(token.id()));
                    case TokenCommand.Revoke revocation -> {
                        Token revoked = table.findById(revocation.id());
                        if (revoked != null) {
                            expiringTokens.remove(revoked);
                        }
                    }
                }
            }
        }
        table = changed;
        lastReported = null;
    }

    public long doWork(long nowNanos) {
        if (expiringTokens.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long nowMillis = sequencer.getTokenTimeMillis();
        // A step back of the clock lets tokens connect again.
        while (lastReported != null && !lastReported.isExpired(nowMillis)) {
            lastReported = expiringTokens.lower(lastReported);
        }
        Token next = lastReported == null ? expiringTokens.getFirst() : expiringTokens.higher(lastReported);
        if (next != null && next.isExpired(nowMillis)) {
            for (; next != null && next.isExpired(nowMillis); next = expiringTokens.higher(next)) {
                lastReported = next;
            }
            onExpired.accept(table);
            nextAttemptNanos = 0;
        }
        if (pendingCommandCount == 0 && nowNanos >= nextAttemptNanos) {
            revokeTokens();
        }
        long sleepMillis =
                next == null ? MAX_SLEEP_MILLIS : Math.min(MAX_SLEEP_MILLIS, next.expiresAtMillis() - nowMillis);
        return nowNanos
                + Math.min(sleepMillis * NANOS_PER_MILLI, lastReported != null ? RETRY_INTERVAL_NANOS : Long.MAX_VALUE);
    }

    private void addIfExpiring(@Nullable Token token) {
        if (token != null && !token.revoked() && token.expiresAtMillis() != Token.NO_EXPIRY) {
            expiringTokens.add(token);
        }
    }

    /**
     * Revokes the first token, and the next ones that have expired by the leader's time. Each is its own caller. Several gateways may
     * do this, because a repeated revocation has no effect.
     */
    private void revokeTokens() {
        long timeMillis = Math.max(expiringTokens.getFirst().expiresAtMillis(), sequencer.estimateEpochMillis());
        List<Token> expired = expiringTokens.stream()
                .limit(MAX_REVOCATIONS_PER_ROUND)
                .takeWhile(token -> token.isExpired(timeMillis))
                .toList();
        pendingCommandCount++;
        sequencer.advanceTimePast(expired.getLast().expiresAtMillis() - 1, refusal -> {
            for (Token token : expired) {
                // A rollback of the log may have reassigned the id meanwhile.
                if (refusal == null && token.equals(table.findById(token.id()))) {
                    pendingCommandCount++;
                    sequencer.changeTokens(token.id(), new TokenCommand.Revoke(token.id()), this::finishAttempt);
                }
            }
            finishAttempt(refusal);
        });
    }

    private void finishAttempt(Reply.@Nullable Failure refusal) {
        pendingCommandCount--;
        long delayNanos = lastReported != null ? RETRY_INTERVAL_NANOS : MAX_SLEEP_MILLIS * NANOS_PER_MILLI;
        nextAttemptNanos = refusal == null ? 0 : runtime.getNanoTime() + delayNanos;
    }
}
