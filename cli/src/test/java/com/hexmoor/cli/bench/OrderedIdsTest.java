package com.hexmoor.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OrderedIdsTest {
    private static final int RETRY_DISTANCE_BITS = 8;

    @Test
    void idsAreDistinctVersion7UuidsThatRetriesRepeat() {
        var ids = new OrderedIds(7, RETRY_DISTANCE_BITS, new AtomicLong(1_800_000_000_000L)::incrementAndGet);
        List<UUID> sent = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            sent.add(createId(ids, index));
            int retriedIndex = Math.max(0, index + 1 - (1 << RETRY_DISTANCE_BITS));
            assertThat(createId(ids, retriedIndex)).isEqualTo(sent.get(retriedIndex));
        }
        assertThat(sent)
                .doesNotHaveDuplicates()
                .allMatch(id -> id.version() == 7 && id.variant() == 2)
                .allMatch(id -> OrderedIds.isGeneratedId(7, id.getMostSignificantBits(), id.getLeastSignificantBits()))
                .noneMatch(
                        id -> OrderedIds.isGeneratedId(8, id.getMostSignificantBits(), id.getLeastSignificantBits()));
        assertThat(sent.stream().map(id -> id.getMostSignificantBits() >>> 16)).isSorted();
    }

    private static UUID createId(OrderedIds ids, long index) {
        var transfer = new Operation();
        ids.setId(index, 3 * index + 1, transfer);
        return new UUID(transfer.idHigh, transfer.idLow);
    }
}
