package com.hexmoor.server.bootstrap;

import static com.hexmoor.server.bootstrap.LogActivity.State.ADVANCING;
import static com.hexmoor.server.bootstrap.LogActivity.State.IDLE;
import static com.hexmoor.server.bootstrap.LogActivity.State.UNKNOWN;
import static com.hexmoor.server.bootstrap.LogActivity.State.UNREADY;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.NodeStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogActivityTest {
    @Test
    void learningThePositionIsNoTraffic() {
        assertThat(findFirstMillis(1000, millis -> millis < 1000 ? 0 : 500)).isEqualTo(Map.of(UNKNOWN, 0, IDLE, 1200));
    }

    @Test
    void aNodeThatReachesNoClusterStopsWaiting() {
        assertThat(findFirstMillis(Integer.MAX_VALUE, _ -> 0)).isEqualTo(Map.of(UNKNOWN, 0, UNREADY, 4950));
    }

    @Test
    void theLogIsIdleTwoSecondsAfterItsLastAdvance() {
        assertThat(findFirstMillis(0, millis -> Math.min(millis, 7000)))
                .isEqualTo(Map.of(UNKNOWN, 0, ADVANCING, 50, IDLE, 9000));
    }

    @ParameterizedTest
    @CsvSource({"0, 200", "40, 200", "41, 30200"})
    void onlyANewClusterIsUnusedBeforeItsLedgersCanHaveRecovered(long position, int expectedMillis) {
        var activity = new LogActivity();
        int millis = -LogActivity.POLL_MILLIS;
        for (; !activity.isUnused(40); millis += LogActivity.POLL_MILLIS) {
            activity.addSample(new NodeStatus(true, false, position, List.of(), List.of()));
        }
        assertThat(millis).isEqualTo(expectedMillis);
    }

    private static Map<LogActivity.State, Integer> findFirstMillis(int readyMillis, IntToLongFunction getPosition) {
        var activity = new LogActivity();
        Map<LogActivity.State, Integer> firstMillis = new EnumMap<>(LogActivity.State.class);
        for (int millis = 0; millis < 20_000; millis += LogActivity.POLL_MILLIS) {
            var status =
                    new NodeStatus(millis >= readyMillis, false, getPosition.applyAsLong(millis), List.of(), List.of());
            firstMillis.putIfAbsent(activity.addSample(status), millis);
        }
        return firstMillis;
    }
}
