package com.hexmoor.server.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimersTest {
    private final Timers timers = new Timers();
    private final List<String> calls = new ArrayList<>();

    @Test
    void runsNoTimerEarlyOrAfterItsCancellation() {
        timers.scheduleAt(2_000_001, () -> calls.add("late"));
        Timers.Timer cancelled = timers.scheduleAt(1_500_000, () -> calls.add("cancelled"));
        timers.scheduleAt(1_600_000, () -> calls.add("early"));
        timers.cancelTimer(cancelled);
        timers.cancelTimer(cancelled);

        timers.runExpired(2_000_000);

        assertThat(calls).containsExactly("early");
        assertThat(timers.getNextDeadline()).isEqualTo(3_000_000);
    }

    @Test
    void runsTimerThatAnActionSchedulesForTheSameMillisecond() {
        timers.scheduleAt(1, () -> timers.scheduleAt(2, () -> timers.scheduleAt(3, () -> calls.add("third"))));
        timers.scheduleAt(1, () -> calls.add("first"));

        timers.runExpired(1_000_000);

        assertThat(calls).containsExactly("first", "third");
        assertThat(timers.getNextDeadline()).isEqualTo(Long.MAX_VALUE);
    }
}
