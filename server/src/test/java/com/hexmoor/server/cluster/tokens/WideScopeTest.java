package com.hexmoor.server.cluster.tokens;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.frame.ScopeRange;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WideScopeTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 15, 16, 17, 200, 1024})
    void checkAgreesWithTheListOfRanges(int rangeCount) {
        var random = new Random(rangeCount);
        List<ScopeRange> ranges = Stream.generate(() -> {
                    long firstAccount = random.nextInt(2000);
                    int ledger = random.nextInt(9) == 0 ? ScopeRange.EVERY_LEDGER : random.nextInt(4);
                    return new ScopeRange(
                            ledger, firstAccount, firstAccount + random.nextInt(random.nextInt(30) == 0 ? 300 : 3));
                })
                .limit(rangeCount)
                .toList();
        var scope = new Scope(ranges);

        for (int ledger = 0; ledger < 5; ledger++) {
            for (long account = 0; account < 2400; account++) {
                assertThat(scope.allowsAccount(ledger, account))
                        .isEqualTo(ScopeRange.allowsAccount(ranges, ledger, account));
            }
        }
        assertThat(scope.ranges()).isEqualTo(ranges);
    }

    /** A scan would take 64 times as long. The minimum of many short rounds excludes pauses and compilation. */
    @Test
    void checkOfAnAllowedAccountDoesNotScanTheRanges() {
        assertThat(measureCheckNanos(1024)).isLessThan(16 * measureCheckNanos(16));
    }

    private static long measureCheckNanos(int rangeCount) {
        var scope = new Scope(LongStream.range(0, rangeCount)
                .mapToObj(index -> new ScopeRange(0, 2 * index, 2 * index))
                .toList());
        long minNanos = Long.MAX_VALUE;
        for (int round = 0; round < 500; round++) {
            boolean isAllowed = true;
            long startNanos = System.nanoTime();
            for (int index = 0; index < 1024; index++) {
                isAllowed &= scope.allowsAccount(0, 2L * (index % rangeCount));
            }
            minNanos = Math.min(minNanos, System.nanoTime() - startNanos);
            assertThat(isAllowed).isTrue();
        }
        return minNanos;
    }
}
