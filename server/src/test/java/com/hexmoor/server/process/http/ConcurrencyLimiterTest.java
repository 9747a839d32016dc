package com.hexmoor.server.process.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
    @Test
    void aTaskWaitsOnlyForEarlierOnesOfItsOwner() {
        var queue = new ConcurrencyLimiter(2);
        var first = new CompletableFuture<Boolean>();
        assertThat(queue.addTask("busy", first)).isDone();
        assertThat(queue.addTask("busy", new CompletableFuture<>())).isDone();
        CompletableFuture<?> third = queue.addTask("busy", new CompletableFuture<>());

        assertThat(third).isNotDone();
        assertThat(queue.addTask("quiet", new CompletableFuture<>())).isDone();
        first.complete(true);
        assertThat(third).isDone();
    }
}
