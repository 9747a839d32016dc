package com.hexmoor.server.cluster.tokens;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenLimitsTest {
    private final TokenLimits limits = new TokenLimits(128 << 20);
    private TokenTable table = TokenTable.EMPTY
            .addToken(new TokenCommand.Create("admin", "admin", TokenRole.ADMIN, Scope.UNRESTRICTED))
            .addToken(new TokenCommand.Create("first", "first", TokenRole.MEMBER_ADMIN, Scope.UNRESTRICTED))
            .addToken(new TokenCommand.Create("second", "second", TokenRole.MEMBER_ADMIN, Scope.UNRESTRICTED));

    @Test
    void smallHeapFitsTwoTokensOf15000MembersOn40Ledgers() {
        for (long member = 0; member < 15_000; member++) {
            long account = 2000 * member;
            var scope = new Scope(IntStream.range(0, 40)
                    .mapToObj(ledger -> new ScopeRange(ledger, account, account + 1999))
                    .toList());
            assertThat(createToken("admin", "bank-" + member, scope, 0)).isNull();
            assertThat(createToken("admin", "bank-" + member, scope, 0)).isNull();
        }

        assertThat(table.toBytes().size()).isLessThan(2 << 20);
    }

    @Test
    void memberHasALimitedNumberOfTokens() {
        for (int count = 1; count < TokenLimits.MAX_MEMBER_TOKEN_COUNT; count++) {
            assertThat(createToken("first", "first", Scope.UNRESTRICTED, 0)).isNull();
        }

        assertThat(createToken("first", "first", Scope.UNRESTRICTED, 0)).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(createToken("admin", "first", Scope.UNRESTRICTED, 0)).isNull();
    }

    @Test
    void memberHasALimitedRate() {
        for (int count = 0; count < TokenLimits.MEMBER_BURST_COUNT; count++) {
            assertThat(createToken("first", "first", Scope.UNRESTRICTED, 0)).isNull();
            table = table.revokeToken(
                    new TokenCommand.Revoke(table.getTokens().getLast().id()));
        }

        assertThat(createToken("first", "first", Scope.UNRESTRICTED, 0)).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(createToken("second", "second", Scope.UNRESTRICTED, 0)).isNull();
        assertThat(createToken("first", "first", Scope.UNRESTRICTED, TokenLimits.MEMBER_INTERVAL_NANOS))
                .isNull();
        assertThat(createToken("first", "first", Scope.UNRESTRICTED, TokenLimits.MEMBER_INTERVAL_NANOS))
                .isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void limitOfNamesRefusesOnlyNewPrincipals() {
        int principalCount = 0;
        while (createToken("admin", "%064d".formatted(principalCount), Scope.UNRESTRICTED, 0) == null) {
            table = table.revokeToken(new TokenCommand.Revoke(4 + principalCount++));
            assertThat(table.getPrincipalBytes()).isLessThan(1 << 20);
        }

        assertThat(principalCount).isGreaterThan(10_000);
        assertThat(createToken("admin", "%064d".formatted(0), Scope.UNRESTRICTED, 0))
                .isNull();
    }

    @Test
    void fullTableStillTakesTheApprovalKey() {
        var scope = new Scope(Collections.nCopies(1024, new ScopeRange(0, 1L << 62, Long.MAX_VALUE)));
        while (createToken("admin", "large", scope, 0) == null
                || createToken("admin", "large", Scope.UNRESTRICTED, 0) == null) {
            assertThat(table.getTokenBytes()).isLessThan(8 << 20);
        }

        TokenTable changed = table.addToken(TokenCommand.createApprovalKey("key"));
        assertThat(limits.admitCreation(table.findByHash("first"), table, changed, 0))
                .isNull();
    }

    /** Returns the code of the refusal, or null. */
    private ErrorCode createToken(String callerHash, String principal, Scope scope, long nowNanos) {
        TokenTable changed = table.addToken(
                new TokenCommand.Create("%064x".formatted(table.getVersion()), principal, TokenRole.READ, scope));
        Reply.Failure refusal = limits.admitCreation(table.findByHash(callerHash), table, changed, nowNanos);
        table = refusal == null ? changed : table;
        return refusal == null ? null : refusal.code();
    }
}
