package com.hexmoor.server.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SipHashBatchTest {
    /** The samples are enough for the compiler to vectorize the rounds. */
    @Test
    void hashesEqualThoseOfSingleInputs() {
        var random = new Random(1);
        var hasher = new SipHash(random.nextLong(), random.nextLong());
        var batch = new SipHashBatch(hasher);
        for (int sample = 0; sample < 10_000; sample++) {
            int count = sample % 300;
            long[] words = random.longs(3L * count).toArray();
            long[] hashes = new long[count];

            batch.hashTriples(words, hashes, count);

            assertThat(hashes)
                    .isEqualTo(IntStream.range(0, count)
                            .mapToLong(index ->
                                    hasher.hashLongs(words[3 * index], words[3 * index + 1], words[3 * index + 2]))
                            .toArray());
        }
    }
}
