package com.hexmoor.server.gateway.retry;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.IdRanges;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.schema.ArchivedIdIntervals;
import com.hexmoor.server.simulation.RetainedHeap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ArchivedIdsTest {
    private static final long HEAP_BYTES = 64 << 20;

    @Test
    void coverWithinTheBudgetIsExact() {
        ArchivedIds ids = receiveCover(1000);

        assertThat(ids.coversId(999, 0, 1)).isTrue();
        assertThat(ids.coversId(999, 0, 2)).isFalse();
    }

    @Test
    void coverAboveTheBudgetStillContainsItsIds() {
        assertThat(RetainedHeap.measureBytes(() -> receiveCover(200_000))).isLessThan(HEAP_BYTES / 8);
        assertThat(receiveCover(200_000).coversId(999, 0, 1)).isTrue();
    }

    /** The cover has the id 1 of each domain. */
    private static ArchivedIds receiveCover(int domainCount) {
        var ranges = new ByteWriter();
        new IdRanges(LongStream.range(0, domainCount)
                        .flatMap(domain -> LongStream.of(domain, 0, 1, 0, 1, 1))
                        .toArray())
                .encode(ranges);
        var reply = ArchivedIdIntervals.newBuilder()
                .setPosition(1)
                .setIntervals(SchemaMessages.toField(ranges))
                .setOrderedIntervals(SchemaMessages.toField(ranges))
                .build();
        var ids = new ArchivedIds(true);
        ids.onIntervals(new ByteReader(reply.toByteArray()), HEAP_BYTES);
        return ids;
    }
}
