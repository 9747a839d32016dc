package com.hexmoor.server.cluster.tokens;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.ScopeRange;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.server.simulation.RetainedHeap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader has two tables that share no token, so a full one may take a quarter of its heap. */
class TokenHeapTest {
    private static final long HEAP_BYTES = 128 << 20;

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "30, 1", "1024, 1", "1024, 1000000000000000"})
    void fullTableTakesAQuarterOfTheHeap(int rangeCount, long accountStep) {
        long retainedBytes = RetainedHeap.measureBytes(() -> {
            var limits = new TokenLimits(HEAP_BYTES);
            TokenTable table = TokenTable.EMPTY.addToken(
                    new TokenCommand.Create("admin", "admin", TokenRole.ADMIN, Scope.UNRESTRICTED));
            Token admin = table.findById(1);
            for (int index = 0; ; index++) {
                TokenTable changed = table.addToken(createCommand(index, rangeCount, accountStep));
                if (limits.admitCreation(admin, table, changed, 0) != null) {
                    assertThat(table.toBytes()).isNotEmpty();
                    return table;
                }
                table = changed;
            }
        });

        assertThat(retainedBytes).isBetween(HEAP_BYTES / 24, HEAP_BYTES / 4);
    }

    @Test
    void revocationFreesTheScope() {
        long retainedBytes = RetainedHeap.measureBytes(() -> {
            TokenTable table = TokenTable.EMPTY;
            for (int index = 0; index < 600; index++) {
                table = table.addToken(createCommand(index, 1024, 1_000_000_000_000_000L))
                        .revokeToken(new TokenCommand.Revoke(index + 1));
            }
            return table;
        });

        assertThat(retainedBytes).isLessThan(3 << 20);
    }

    @Test
    void ancestorsAreStoredAndTakeAtMostSixTimesTheirCount() {
        var ancestors = Ancestors.create(LongStream.range(1000, 1008).boxed().toList(), 0);
        TokenTable table = TokenTable.EMPTY;
        for (int index = 0; index < 20_000; index++) {
            table = table.addToken(new TokenCommand.Create(
                    "%064x".formatted(index),
                    "member-" + index,
                    TokenRole.READ,
                    Scope.UNRESTRICTED,
                    Token.NO_EXPIRY,
                    ancestors));
        }
        byte[] encoding = table.toBytes().toByteArray();

        assertThat(TokenTable.decode(new ByteReader(encoding)).getTokens()).isEqualTo(table.getTokens());
        assertThat(RetainedHeap.measureBytes(() -> TokenTable.decode(new ByteReader(encoding))))
                .isLessThan(6 * table.getTokenBytes());
    }

    private static TokenCommand.Create createCommand(int index, int rangeCount, long accountStep) {
        var scope = new Scope(IntStream.range(0, rangeCount)
                .mapToObj(range -> new ScopeRange(range / 128, range % 128 * accountStep, range % 128 * accountStep))
                .toList());
        return new TokenCommand.Create("%064x".formatted(index), "member-" + index, TokenRole.TRANSFER, scope);
    }
}
