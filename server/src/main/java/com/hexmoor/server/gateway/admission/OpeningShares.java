package com.hexmoor.server.gateway.admission;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.rpc.FairBudget;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The accounts that each principal's member_admin tokens have opened through this gateway since it started. By the rule of {@link FairBudget}, a
 * principal may have half of what the others leave, of which each gateway grants an equal part. An admin has no share.
 */
public final class OpeningShares {
    /** An opening counts from its admission, unless its outcome shows that it had no effect. */
    private final Long2LongCounterMap countsByPrincipal = new Long2LongCounterMap(0);

    /** Returns whether operation counts against the share of the principal of token. */
    public static boolean isCounted(Token token, Operation operation) {
        return token.role() == TokenRole.MEMBER_ADMIN && operation.opensAccount();
    }

    void addOpenings(Token token, int count) {
        countsByPrincipal.getAndAdd(token.principalNumber(), count);
    }

    /** freeCount is the number of accounts that the ledger of the next opening can still get. */
    boolean isExhausted(Token token, long freeCount, int gatewayCount) {
        return FairBudget.computeAvailableAmount(
                        countsByPrincipal.get(token.principalNumber()) * gatewayCount, freeCount)
                <= 0;
    }
}
