package com.hexmoor.cli.bench;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * What a run measured, in a form that merges exactly across threads and instances. Counts and latencies cover the
 * transfers that were due in the measured period; rates cover the results that arrived in it.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class Measurements {
    // A transfer's category is a combination of these.
    static final int FX = 1;
    static final int MARKET_MAKER = 2;
    static final int TOUCHES_SPLIT_LEDGER = 4;

    // The steps of an instant payment that follow its hold.
    static final String EVENT_STEP = "event";
    static final String RESOLUTION_STEP = "resolution";
    static final String EXPIRY_STEP = "expiry";

    private static final int CATEGORY_COUNT = 8;

    final Schedule schedule;
    final List<LatencyDistribution> latencyByCategory = Stream.generate(LatencyDistribution::createPrecise)
            .limit(CATEGORY_COUNT)
            .toList();
    final long[] arrivedByCategory = new long[CATEGORY_COUNT];
    final Timeline avoidingTimeline;
    final Timeline touchingTimeline;
    final LatencyDistribution readLatency = LatencyDistribution.createPrecise();
    final Map<String, Long> failuresByCode = new TreeMap<>();
    final Map<String, LatencyDistribution> latencyByStep = new TreeMap<>();
    long committedCount;
    long rejectedCount;
    long fxRejectedCount;
    long refusedCount;
    long unknownCount;
    long repeatCount;
    long arrivedReadCount;
    long warmUpCount;
    long maxSendLagNanos;
    long lastArrivalNanos;

    @JsonCreator
    Measurements(@JsonProperty("schedule") Schedule schedule) {
        this.schedule = schedule;
        avoidingTimeline = new Timeline(schedule.intervalMillis());
        touchingTimeline = new Timeline(schedule.intervalMillis());
    }

    /** Adds the first final result of a transfer. */
    synchronized void addOutcome(int category, long dueNanos, long nowNanos, boolean isCommitted) {
        selectTimeline(category).addAcknowledgement(nowNanos, nowNanos - dueNanos);
        lastArrivalNanos = nowNanos;
        arrivedByCategory[category] += schedule.isMeasured(nowNanos) ? 1 : 0;
        if (!schedule.isMeasured(dueNanos)) {
            warmUpCount++;
            return;
        }
        latencyByCategory.get(category).addLatency(nowNanos - dueNanos);
        if (isCommitted) {
            committedCount++;
        } else {
            rejectedCount++;
            fxRejectedCount += (category & FX) == 0 ? 0 : 1;
        }
    }

    /** Adds the final result of a retry, or of a transfer that was already in the log. */
    synchronized void addRepeat(long dueNanos, long nowNanos) {
        lastArrivalNanos = nowNanos;
        repeatCount += schedule.isMeasured(dueNanos) ? 1 : 0;
    }

    synchronized void addFailure(int category, long dueNanos, long nowNanos, String code, boolean isUnknown) {
        selectTimeline(category).addFailure(nowNanos);
        lastArrivalNanos = nowNanos;
        if (schedule.isMeasured(dueNanos)) {
            latencyByCategory.get(category).addInfiniteLatency();
            failuresByCode.merge(code, 1L, Long::sum);
            unknownCount += isUnknown ? 1 : 0;
            refusedCount += isUnknown ? 0 : 1;
        }
    }

    synchronized void addRead(long dueNanos, long nowNanos, boolean isAnswered) {
        arrivedReadCount += isAnswered && schedule.isMeasured(nowNanos) ? 1 : 0;
        if (!schedule.isMeasured(dueNanos)) {
            return;
        }
        if (isAnswered) {
            readLatency.addLatency(nowNanos - dueNanos);
        } else {
            readLatency.addInfiniteLatency();
        }
    }

    synchronized void addStep(String step, long dueNanos, long nowNanos, boolean hasSucceeded) {
        if (schedule.isMeasured(dueNanos) && hasSucceeded) {
            getStepLatency(step).addLatency(Math.max(0, nowNanos - dueNanos));
        } else if (schedule.isMeasured(dueNanos)) {
            getStepLatency(step).addInfiniteLatency();
        }
    }

    /** Counts a failure of a later step, also in the warm-up. */
    synchronized void countFailure(String code) {
        failuresByCode.merge(code, 1L, Long::sum);
    }

    synchronized void addSendLag(long dueNanos, long nowNanos) {
        if (schedule.isMeasured(dueNanos)) {
            maxSendLagNanos = Math.max(maxSendLagNanos, nowNanos - dueNanos);
        }
    }

    /** Adds measurements that are complete. */
    void addAll(Measurements other) {
        for (int category = 0; category < CATEGORY_COUNT; category++) {
            latencyByCategory.get(category).addAll(other.latencyByCategory.get(category));
            arrivedByCategory[category] += other.arrivedByCategory[category];
        }
        avoidingTimeline.addAll(other.avoidingTimeline);
        touchingTimeline.addAll(other.touchingTimeline);
        readLatency.addAll(other.readLatency);
        other.failuresByCode.forEach((code, count) -> failuresByCode.merge(code, count, Long::sum));
        other.latencyByStep.forEach((step, latencies) -> getStepLatency(step).addAll(latencies));
        committedCount += other.committedCount;
        rejectedCount += other.rejectedCount;
        fxRejectedCount += other.fxRejectedCount;
        refusedCount += other.refusedCount;
        unknownCount += other.unknownCount;
        repeatCount += other.repeatCount;
        arrivedReadCount += other.arrivedReadCount;
        warmUpCount += other.warmUpCount;
        maxSendLagNanos = Math.max(maxSendLagNanos, other.maxSendLagNanos);
        lastArrivalNanos = Math.max(lastArrivalNanos, other.lastArrivalNanos);
    }

    /** Adds the results that arrived in one timeline interval to target, while the run continues. */
    synchronized void copyInterval(int index, LatencyDistribution target) {
        target.addAll(avoidingTimeline.getInterval(index));
        target.addAll(touchingTimeline.getInterval(index));
    }

    LatencyDistribution sumLatencies(IntPredicate includesCategory) {
        LatencyDistribution sum = LatencyDistribution.createPrecise();
        for (int category = 0; category < CATEGORY_COUNT; category++) {
            if (includesCategory.test(category)) {
                sum.addAll(latencyByCategory.get(category));
            }
        }
        return sum;
    }

    long sumArrivals(IntPredicate includesCategory) {
        long sum = 0;
        for (int category = 0; category < CATEGORY_COUNT; category++) {
            sum += includesCategory.test(category) ? arrivedByCategory[category] : 0;
        }
        return sum;
    }

    /** Returns the end of the measured period. */
    long findEndNanos() {
        return schedule.endNanos() == Schedule.UNTIL_EXHAUSTED
                ? Math.max(lastArrivalNanos, schedule.warmUpNanos() + 1)
                : schedule.endNanos();
    }

    private LatencyDistribution getStepLatency(String step) {
        return latencyByStep.computeIfAbsent(step, _ -> LatencyDistribution.createPrecise());
    }

    private Timeline selectTimeline(int category) {
        return (category & TOUCHES_SPLIT_LEDGER) == 0 ? avoidingTimeline : touchingTimeline;
    }
}
