package com.hexmoor.server.cluster.tokens;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.simulation.ExpectedFailure;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TokenTableTest {
    private static final Scope SCOPE = new Scope(Collections.nCopies(100, new ScopeRange(0, 1L << 62, 1L << 62)));

    @Test
    void rotationsDoNotGrowTheTable() {
        TokenTable table = TokenTable.EMPTY
                .addToken(new TokenCommand.Create("first", "admin", TokenRole.ADMIN, Scope.UNRESTRICTED))
                .revokeToken(new TokenCommand.Revoke(1, false, 0));
        for (int id = 2; id <= 1500; id++) {
            table = table.addToken(
                            new TokenCommand.Create("hash" + id, id == 2 ? "early" : "late", TokenRole.READ, SCOPE))
                    .revokeToken(new TokenCommand.Revoke(id, false, 0));
        }
        byte[] bytes = table.encode(new ByteWriter()).toByteArray();
        TokenTable decoded = TokenTable.decode(new ByteReader(bytes))
                .addToken(new TokenCommand.Create("next", "early", TokenRole.READ, SCOPE));

        assertThat(bytes.length).isLessThan(32 * TokenTable.RETAINED_REVOCATION_COUNT);
        assertThat(decoded.findByHash("hash2")).isNull();
        assertThat(decoded.findByHash("first").revoked()).isTrue();
        assertThat(decoded.findValidToken("next"))
                .isEqualTo(new Token(
                        1501, "next", "early", 2, TokenRole.READ, SCOPE, false, Token.NO_EXPIRY, Ancestors.NONE));
        assertThat(decoded.getVersion()).isEqualTo(3001);
    }

    @Test
    void droppedLedgerLeavesNoAccessToItsIndex() {
        var kept = new ScopeRange(1, 0, 9);
        var dropped = new ScopeRange(2, 0, 9);

        TokenTable table = TokenTable.EMPTY
                .addToken(new TokenCommand.Create("all", "admin", TokenRole.ADMIN, Scope.UNRESTRICTED))
                .addToken(new TokenCommand.Create("both", "first", TokenRole.READ, new Scope(List.of(kept, dropped))))
                .addToken(new TokenCommand.Create("dropped", "second", TokenRole.READ, new Scope(List.of(dropped))))
                .retainLedgers(2);

        assertThat(table.findValidToken("all").scope()).isEqualTo(Scope.UNRESTRICTED);
        assertThat(table.findValidToken("both").scope().ranges()).containsExactly(kept);
        assertThat(table.findValidToken("dropped")).isNull();
    }

    @Test
    void tableOfFormatVersion1LosesItsRevokedScopes() {
        var out = new ByteWriter().writeVarint(2000);
        for (int id = 1; id <= 2000; id++) {
            out.writeVarint(id)
                    .writeString("hash" + id)
                    .writeString("member" + id % 2)
                    .writeVarint(3 - id % 2);
            SCOPE.encode(out.writeByte(TokenRole.READ.getWireValue()));
            out.writeBoolean(id < 2000);
        }

        TokenTable table = TokenTable.decode(new ByteReader(out.toByteArray()));

        assertThat(table.encode(new ByteWriter()).getLength()).isLessThan(out.getLength() / 100);
        assertThat(table.findValidToken("hash2000").scope()).isEqualTo(SCOPE);
        assertThat(table.findValidToken("hash1999")).isNull();
        assertThat(table.findPrincipalName(3)).isEqualTo("member0");
        assertThat(table.getVersion()).isEqualTo(3999);
    }

    @Test
    @ExpectedFailure("the table's growth")
    void principalsWithoutTokensDoNotGrowTheTable() {
        requireNoGrowth("member%04d"::formatted, true);
    }

    @Test
    void principalWithoutTokensTakesNoRoomAndKeepsItsNumber() {
        TokenTable table = TokenTable.EMPTY;
        for (int id = 1; id <= 1500; id++) {
            table = table.addToken(new TokenCommand.Create("hash" + id, "member" + id, TokenRole.READ, SCOPE))
                    .revokeToken(new TokenCommand.Revoke(id));
        }
        assertThat(table.getTokenBytes()).isZero();

        table = TokenTable.decode(new ByteReader(table.toBytes().toByteArray()))
                .addToken(new TokenCommand.Create("again", "member1", TokenRole.READ, SCOPE));
        assertThat(table.findValidToken("again").principalNumber()).isEqualTo(2);
    }

    @Test
    void restoredTableAssignsNoIdThatTheLostLogHad() {
        TokenTable archived =
                TokenTable.EMPTY.addToken(new TokenCommand.Create("first", "bank", TokenRole.READ, SCOPE));
        TokenTable lost = archived.addToken(new TokenCommand.Create("lost", "bank", TokenRole.READ, SCOPE));
        TokenTable restored = TokenTable.decode(new ByteReader(
                        archived.skipLostIds(new UUID(1, 1)).toBytes().toByteArray()))
                .addToken(new TokenCommand.Create("new", "bank", TokenRole.READ, SCOPE));

        assertThat(restored.findById(lost.findByHash("lost").id())).isNull();
        assertThat(restored.streamValidTokens(0)).map(Token::hash).containsExactly("first", "new");
    }

    @Test
    void decodedTableContinuesLikeTheOriginal() {
        var random = new Random(1);
        TokenTable original = TokenTable.EMPTY;
        TokenTable decoded = TokenTable.EMPTY;
        for (int step = 1; step <= 6000; step++) {
            List<ScopeRange> ranges = IntStream.range(0, random.nextInt(6))
                    .mapToObj(_ -> new ScopeRange(
                            random.nextInt(9) == 0 ? ScopeRange.EVERY_LEDGER : random.nextInt(3),
                            5,
                            5 + random.nextInt(2)))
                    .toList();
            assertThat(new Scope(ranges).ranges()).isEqualTo(ranges);
            TokenCommand command = random.nextBoolean()
                    ? new TokenCommand.Revoke(1 + random.nextLong(step / 2 + 1), random.nextBoolean(), 0)
                    : new TokenCommand.Create(
                            (random.nextBoolean() ? "%064x" : "%064X").formatted(step),
                            "member" + random.nextInt(50),
                            TokenRole.READ,
                            new Scope(ranges),
                            random.nextBoolean() ? step : Token.NO_EXPIRY);
            original = command.applyTo(original);
            decoded = command.applyTo(
                    step % 500 == 0
                            ? TokenTable.decode(new ByteReader(decoded.toBytes().toByteArray()))
                            : decoded);
        }

        assertThat(original.getRevocationCount()).isGreaterThan(TokenTable.RETAINED_REVOCATION_COUNT);
        assertThat(decoded.getTokens()).isEqualTo(original.getTokens());
        assertThat(decoded.getTokenBytes()).isEqualTo(original.getTokenBytes());
        assertThat(decoded.toBytes()).isEqualTo(original.toBytes());
    }

    /** Earlier releases mark no revocation as evictable. */
    @Test
    void adminTokensRevokedByAnEarlierReleaseDoNotGrowTheTable() {
        TokenTable table = requireNoGrowth(_ -> "admin", false);

        assertThat(table.findByHash("hash0001").revoked()).isTrue();
        assertThat(table.findByHash("hash0002").revoked()).isTrue();
        assertThat(table.findByHash("hash0003")).isNull();
        assertThat(table.findInitialCommand("hash0002")).isNull();
    }

    @Test
    void evictableAdminTokensDoNotGrowTheTable() {
        requireNoGrowth(_ -> "admin", true);
    }

    /** Compares the sizes after 1,200 and 1,500 rotations, when the retained revocations are at their limit. */
    private static TokenTable requireNoGrowth(IntFunction<String> principalById, boolean isEvictable) {
        TokenTable table = TokenTable.EMPTY;
        int expectedBytes = 0;
        for (int id = 1; id <= 1500; id++) {
            table = table.addToken(new TokenCommand.Create(
                            "hash%04d".formatted(id), principalById.apply(id), TokenRole.ADMIN, Scope.UNRESTRICTED))
                    .revokeToken(new TokenCommand.Revoke(id, isEvictable, 0));
            if (!isEvictable && (id == 1200 || id == 1500)) {
                table = startTerm(table, "hash0002");
            }
            if (id == 1200) {
                expectedBytes = table.encode(new ByteWriter()).getLength();
            }
        }
        assertThat(table.encode(new ByteWriter()).getLength() - expectedBytes)
                .as("the table's growth")
                .isZero();
        return table;
    }

    private static TokenTable startTerm(TokenTable table, String configuredHash) {
        var entry = new ByteWriter();
        table.findInitialCommand(configuredHash).encode(entry);
        return TokenCommand.decode(new ByteReader(entry.toByteArray())).applyTo(table);
    }

    @Test
    void restoreKeepsARangeOnEveryLedgerAndAnExpiry() {
        var scope = new Scope(List.of(new ScopeRange(ScopeRange.EVERY_LEDGER, 5, 9)));
        TokenTable table = new TokenCommand.Create("hash", "bank", TokenRole.READ, scope, 5000)
                .applyTo(TokenTable.EMPTY)
                .retainLedgers(1);
        Token token = TokenTable.decode(
                        new ByteReader(table.encode(new ByteWriter()).toByteArray()))
                .findValidToken("hash");

        assertThat(token.expiresAtMillis()).isEqualTo(5000);
        assertThat(token.scope().allowsAccount(40, 9)).isTrue();
        assertThat(token.scope().allowsAccount(0, 10)).isFalse();
    }
}
