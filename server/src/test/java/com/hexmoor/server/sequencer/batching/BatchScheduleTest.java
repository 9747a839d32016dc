package com.hexmoor.server.sequencer.batching;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class BatchScheduleTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long SECOND = 1000 * MILLISECOND;

    @Test
    void burstIsFasterThanTheSustainedRate() {
        assertThat(countBatches(createSchedule(Map.of()), 10 * MILLISECOND, 0)).isEqualTo(10);
        assertThat(countBatches(createSchedule(Map.of()), SECOND, 0)).isEqualTo(508);
    }

    @Test
    void uncommittedEntriesLengthenTheInterval() {
        assertThat(countBatches(createSchedule(Map.of()), SECOND, 10)).isEqualTo(200);
    }

    @Test
    void settingReplacesTheBudget() {
        assertThat(countBatches(createSchedule(Map.of("batch_interval_micros", "500")), SECOND, 0))
                .isEqualTo(2000);
    }

    @Test
    void fullBatchesLeaveNoDebt() {
        BatchSchedule schedule = createSchedule(Map.of());
        for (int index = 0; index < 1000; index++) {
            schedule.recordBatch(SECOND, 0);
        }
        assertThat(schedule.getDueNanos(0)).isEqualTo(SECOND + 2 * MILLISECOND);
    }

    @Test
    void meanIntervalFollowsTheByteRate() {
        BatchSchedule schedule = createSchedule(Map.of());
        assertThat(measureIntervalMillis(schedule, SECOND, 16_000_000)).isEqualTo(2);
        assertThat(measureIntervalMillis(schedule, 3 * SECOND, 32_000_000)).isEqualTo(4);
        assertThat(measureIntervalMillis(schedule, 5 * SECOND, 100_000_000)).isEqualTo(5);
        assertThat(measureIntervalMillis(schedule, 7 * SECOND, 1_000_000)).isEqualTo(2);
        assertThat(measureIntervalMillis(createSchedule(Map.of("batch_interval_micros", "1000")), SECOND, 100_000_000))
                .isEqualTo(1);
    }

    @Test
    void meanIntervalFollowsTheCommitTimeWithinItsLimits() {
        BatchSchedule schedule = createSchedule(Map.of());
        recordCommits(schedule, 4 * MILLISECOND);
        assertThat(measureIntervalMillis(schedule, SECOND, 1_000_000)).isEqualTo(4);
        recordCommits(schedule, 60 * MILLISECOND);
        assertThat(measureIntervalMillis(schedule, 3 * SECOND, 1_000_000)).isEqualTo(5);
        recordCommits(schedule, MILLISECOND / 2);
        assertThat(measureIntervalMillis(schedule, 5 * SECOND, 1_000_000)).isEqualTo(2);
    }

    private static void recordCommits(BatchSchedule schedule, long durationNanos) {
        for (int index = 1; index <= 200; index++) {
            schedule.recordAppend(index, 0);
            schedule.recordCommit(index - 1, durationNanos / 2);
            schedule.recordCommit(index, durationNanos);
        }
    }

    /** Returns the last interval of one second of traffic. */
    private static long measureIntervalMillis(BatchSchedule schedule, long startNanos, long bytesPerSecond) {
        long intervalNanos = 0;
        for (long nowNanos = startNanos; nowNanos < startNanos + SECOND; nowNanos += intervalNanos) {
            schedule.recordBatch(nowNanos, bytesPerSecond * intervalNanos / SECOND);
            intervalNanos = schedule.getDueNanos(0) - nowNanos;
        }
        return Math.round((double) intervalNanos / MILLISECOND);
    }

    private static BatchSchedule createSchedule(Map<String, String> settings) {
        return new BatchSchedule(
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(1, 1), "", new Settings(settings)));
    }

    private static int countBatches(BatchSchedule schedule, long durationNanos, long uncommittedCount) {
        int batchCount = 0;
        for (long nowNanos = SECOND;
                nowNanos < SECOND + durationNanos;
                nowNanos = schedule.getDueNanos(uncommittedCount)) {
            schedule.recordBatch(nowNanos, 0);
            batchCount++;
        }
        return batchCount;
    }
}
