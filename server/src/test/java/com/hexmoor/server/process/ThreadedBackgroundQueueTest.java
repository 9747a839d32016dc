package com.hexmoor.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class ThreadedBackgroundQueueTest {
    @Test
    void keepsOrderWhenANewThreadRunsItsFirstTaskBeforeAQueuedOne() {
        var submissions = new ArrayList<Runnable>();
        var events = new ArrayList<Object>();
        var queue = new ThreadedBackgroundQueue(submissions::add, Runnable::run, events::add);
        queue.execute(() -> events.add("write"), () -> events.add("written"));
        queue.execute(() -> events.add("sync"), () -> events.add("synced"));

        submissions.reversed().forEach(Runnable::run);

        assertThat(events).containsExactly("write", "written", "sync", "synced");
    }
}
