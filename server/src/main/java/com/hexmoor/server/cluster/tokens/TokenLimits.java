package com.hexmoor.server.cluster.tokens;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.TokenRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One leader's limits on the creation of tokens. Revocations have none, and are bounded by the creations. */
public final class TokenLimits {
    static final int MAX_MEMBER_TOKEN_COUNT = 100;
    static final int MEMBER_BURST_COUNT = 100;
    static final long MEMBER_INTERVAL_NANOS = 1_000_000_000;

    /** A start state can hold the table twice, and must leave room in a log segment. */
    private static final long MAX_TABLE_BYTES = 12 << 20;

    private final long maxTokenBytes;

    /** By principal number, the time at which its token bucket is full again. */
    private final Map<Long, Long> refillNanos = new HashMap<>();

    /** A token takes up to six times its counted size on the heap of heapBytes, and a leader has two tables. */
    public TokenLimits(long heapBytes) {
        maxTokenBytes = Math.clamp(heapBytes / 24, 256 << 10, MAX_TABLE_BYTES);
    }

    /** Returns the refusal of caller's creation that turns previous into changed, or counts it and returns null. */
    public Reply.@Nullable Failure admitCreation(Token caller, TokenTable previous, TokenTable changed, long nowNanos) {
        if (previous.getApprovalKeys().isEmpty() && !changed.getApprovalKeys().isEmpty()) {
            return null;
        }
        boolean isMember = caller.role() == TokenRole.MEMBER_ADMIN
                && changed.getApprovalKeys().size()
                        == previous.getApprovalKeys().size();
        String excess = isMember ? findMemberExcess(caller, changed) : findTableExcess(previous, changed);
        if (excess != null) {
            return new Reply.Failure(ErrorCode.INVALID_REQUEST, excess);
        }
        if (isMember) {
            long fullNanos = Math.max(nowNanos, refillNanos.getOrDefault(caller.principalNumber(), nowNanos))
                    + MEMBER_INTERVAL_NANOS;
            if (fullNanos - nowNanos > MEMBER_BURST_COUNT * MEMBER_INTERVAL_NANOS) {
                return new Reply.Failure(
                        ErrorCode.OVERLOADED,
                        "a member_admin may create " + MEMBER_BURST_COUNT + " tokens at once, and then one a second");
            }
            refillNanos.put(caller.principalNumber(), fullNanos);
        }
        return null;
    }

    private @Nullable String findTableExcess(TokenTable previous, TokenTable changed) {
        if (changed.getTokenBytes() > maxTokenBytes) {
            return "the tokens would take " + changed.getTokenBytes() + " bytes, above the limit of " + maxTokenBytes
                    + "; revoke unused tokens or use fewer ranges";
        }
        return changed.getPrincipalBytes() > Math.max(previous.getPrincipalBytes(), maxTokenBytes / 8)
                ? "the principals' names would take " + changed.getPrincipalBytes() + " bytes, above the limit of "
                        + maxTokenBytes / 8 + "; use an existing principal"
                : null;
    }

    /** Members leave an eighth of the table to the admins, and each other as much as they take. */
    private @Nullable String findMemberExcess(Token caller, TokenTable changed) {
        List<Token> owned = changed.getValidTokens(caller.principalNumber());
        long ownedBytes = owned.stream().mapToLong(Token::countBytes).sum();
        if (owned.size() <= MAX_MEMBER_TOKEN_COUNT
                && ownedBytes <= maxTokenBytes - maxTokenBytes / 8 - changed.getTokenBytes()) {
            return null;
        }
        return "the principal would have " + owned.size() + " tokens of " + ownedBytes
                + " bytes, above its share of the token table (at most " + MAX_MEMBER_TOKEN_COUNT
                + " tokens); revoke unused tokens or use fewer ranges";
    }
}
