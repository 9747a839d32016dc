package com.hexmoor.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class UploadQueueTest {
    @Test
    void anUploadWaitsOnlyForEarlierOnesOfItsOwner() {
        var queue = new UploadQueue(2);
        var first = new CompletableFuture<Boolean>();
        assertThat(queue.addUpload("busy", first)).isDone();
        assertThat(queue.addUpload("busy", new CompletableFuture<>())).isDone();
        CompletableFuture<?> third = queue.addUpload("busy", new CompletableFuture<>());

        assertThat(third).isNotDone();
        assertThat(queue.addUpload("quiet", new CompletableFuture<>())).isDone();
        first.complete(true);
        assertThat(third).isDone();
    }
}
