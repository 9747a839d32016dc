package com.hexmoor.protocol.model;

import com.hexmoor.protocol.frame.TokenRole;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A token.
 *
 * @param scope empty for an unscoped token
 * @param secret present only in the reply to the token's creation
 * @param expiresAt null if the token lasts until it is revoked
 */
public record AccessToken(
        String id,
        String principal,
        TokenRole role,
        List<AccountRange> scope,
        @Nullable String secret,
        @Nullable Instant expiresAt) {
    public AccessToken(String id, String principal, TokenRole role, List<AccountRange> scope, @Nullable String secret) {
        this(id, principal, role, scope, secret, null);
    }

    @Override
    public String toString() {
        return "AccessToken[id=" + id + ", principal=" + principal + ", role=" + role + ", scope=" + scope
                + ", expiresAt=" + expiresAt + "]";
    }
}
