package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.files.SipHash;
import java.util.LinkedHashSet;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class IdIntervalsTest {
    private static final int DOMAIN_COUNT = 3;

    private record Id(long domain, long high, long low) {}

    static LongStream listSeeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void coverEveryIdWithinTheLimit(long seed) {
        var random = new Random(seed);
        int limit = 1 << (seed % 10);
        Set<Id> ids = new LinkedHashSet<>();
        IdIntervals intervals = IdIntervals.EMPTY;
        for (int partition = 0; partition < 5; partition++) {
            var histogram = new PartitionHistogram(limit, new SipHash(1, 2), null);
            for (int remaining = random.nextInt(1500); remaining > 0; remaining--) {
                var id = new Id(4L * random.nextInt(DOMAIN_COUNT) - 4, drawWord(random), drawWord(random));
                if (ids.add(id)) {
                    histogram.addId(id.domain, id.high, id.low, ids.size());
                }
                if (random.nextInt(500) == 0) {
                    var out = new ByteWriter();
                    histogram.encode(out);
                    histogram = PartitionHistogram.decode(new ByteReader(out.toByteArray()), limit, new SipHash(1, 2));
                }
            }
            var out = new ByteWriter();
            intervals.addAll(histogram.listIntervals(), limit).encode(out);
            intervals = IdIntervals.decode(new ByteReader(out.toByteArray()));
        }
        IdIntervals cover = intervals;
        assertThat(ids).allMatch(id -> cover.contains(id.domain, id.high, id.low));
        assertThat(cover.getCount()).isLessThanOrEqualTo(Math.max(limit, DOMAIN_COUNT));
        assertThat(PartitionHistogram.countIds(cover.asList())).isEqualTo(ids.size());
    }

    @Test
    void randomIdsOfAnyNumberAreNotOrdered() {
        var random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            var histogram = new DomainHistogram(0, 0, new SipHash(1, 2));
            int idCount = 1 + random.nextInt(1 << (1 + trial % 10));
            for (int position = 1; position <= idCount; position++) {
                histogram.addId(trial % 3 == 0 ? 0 : random.nextLong(), random.nextLong(), position);
            }
            assertThat(histogram.isOrdered()).as("trial=%d", trial).isFalse();
        }
    }

    /** Returns values near 0, 2^63 and 2^64, at all scales. */
    private static long drawWord(Random random) {
        return (random.nextLong() >> (random.nextInt(80) % 64) >> (60 * random.nextInt(2)))
                + ((long) random.nextInt(2) << 63);
    }
}
