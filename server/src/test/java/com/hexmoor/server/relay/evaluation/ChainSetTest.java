package com.hexmoor.server.relay.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.junit.jupiter.api.Test;

class ChainSetTest {
    private static final long FIRST_INVERSE = invertMultiplier(0xBF58476D1CE4E5B9L);
    private static final long SECOND_INVERSE = invertMultiplier(0x94D049BB133111EBL);

    /** Linear probing takes 45 billion steps for either half of the accounts. */
    @Test
    void accountsThatCollideUnderPublicHashesTakeLittleCpuTime() {
        long[] equalHalves =
                LongStream.range(0, 300_000).map(half -> half << 32 | half).toArray();
        long[] preimages =
                Arrays.stream(equalHalves).map(ChainSetTest::invertSplitMix).toArray();
        assertThat(Arrays.stream(equalHalves).mapToInt(Long::hashCode).distinct())
                .hasSize(1);
        assertThat(Arrays.stream(preimages).mapToInt(Hashing::hash).distinct()).hasSize(1);
        var chains = new ChainSet();
        var chain = new Chain(null, chains);
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();

        LongStream.concat(Arrays.stream(equalHalves), Arrays.stream(preimages))
                .forEach(account -> chains.byAccount.put(account, chain));

        assertThat(Duration.ofNanos(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos))
                .isLessThan(Duration.ofSeconds(10));
    }

    private static long invertSplitMix(long hash) {
        long value = (hash ^ (hash >>> 31) ^ (hash >>> 62)) * SECOND_INVERSE;
        value = (value ^ (value >>> 27) ^ (value >>> 54)) * FIRST_INVERSE;
        return value ^ (value >>> 30) ^ (value >>> 60);
    }

    private static long invertMultiplier(long multiplier) {
        return BigInteger.valueOf(multiplier)
                .modInverse(BigInteger.ONE.shiftLeft(Long.SIZE))
                .longValue();
    }
}
