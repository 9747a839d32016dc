package com.hexmoor.server.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.gateway.common.GatewaySettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FlushSchedulerTest {
    private static final long MILLISECOND = GatewaySettings.NANOS_PER_MILLI;

    private final List<ClientConnection> flushed = new ArrayList<>();
    private final FlushScheduler scheduler = new FlushScheduler(startNanos -> startNanos + MILLISECOND, flushed::add);
    private final ClientConnection answered = new ClientConnection(null);
    private final ClientConnection waiting = new ClientConnection(null);
    private long nowNanos = 10 * MILLISECOND;

    @Test
    void holdsNothingWhileFewConnectionsAreActive() {
        scheduleAfterActivity(50);

        advanceMillis(1);

        assertThat(flushed).containsExactly(waiting, answered);
    }

    @Test
    void holdsOnlyConnectionsThatAwaitAnswersAndAtMostEightMillis() {
        scheduleAfterActivity(5000);

        assertThat(advanceMillis(7)).isEqualTo(nowNanos + MILLISECOND);
        assertThat(flushed).containsExactly(answered);
        assertThat(advanceMillis(1)).isEqualTo(Long.MAX_VALUE);
        assertThat(flushed).containsExactly(answered, waiting);
    }

    private void scheduleAfterActivity(int connectionCount) {
        advanceMillis(1);
        Stream.generate(() -> new ClientConnection(null)).limit(connectionCount).forEach(scheduler::scheduleFlush);
        advanceMillis(1000);
        flushed.clear();
        waiting.operationsInFlight = 1;
        scheduler.scheduleFlush(waiting);
        scheduler.scheduleFlush(answered);
    }

    /** Returns the scheduler's next deadline. */
    private long advanceMillis(int durationMillis) {
        long deadlineNanos = 0;
        for (int elapsed = 0; elapsed < durationMillis; elapsed++) {
            nowNanos += MILLISECOND;
            deadlineNanos = scheduler.doWork(nowNanos);
        }
        return deadlineNanos;
    }
}
