package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LogPageMemoryTest {
    private static final int ITEM_COUNT = 20_000;

    private final QueryCluster cluster = new QueryCluster(3, 4, ITEM_COUNT);

    @Test
    void concurrentPagesShrinkToTheBudgetAndLaterOnesAreWholeAgain() {
        cluster.advanceAll(ITEM_COUNT, ITEM_COUNT);
        long wholeBytes = measureReply(startRead());
        List<List<Reply>> calls = Stream.generate(this::startRead).limit(30).toList();
        List<Long> pageBytes = calls.stream().map(this::measureReply).toList();

        // One principal gets half of the smallest budget.
        assertThat(wholeBytes * calls.size()).isGreaterThan(16 << 20);
        assertThat(pageBytes.stream().mapToLong(Long::longValue).sum()).isLessThan(9 << 20);
        assertThat(pageBytes).allMatch(byteCount -> byteCount > 1000);
        assertThat(measureReply(startRead())).isEqualTo(wholeBytes);
    }

    private List<Reply> startRead() {
        return cluster.startCall((caller, onReply) ->
                cluster.service.readLog(ITEM_COUNT, new Request.ReadLog(1, ITEM_COUNT), caller, onReply));
    }

    private long measureReply(List<Reply> call) {
        var out = new ByteWriter();
        cluster.awaitReply(call).encode(out);
        return out.getLength();
    }
}
