package com.hexmoor.cli.bench;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Results by the time at which they arrived, in milliseconds from the start of the run. */
final class Timeline {
    @JsonProperty
    private final int intervalMillis;

    @JsonProperty
    private final List<LatencyDistribution> intervals;

    /** The milliseconds in which an acknowledgement arrived. Unlike gaps, these can be merged. */
    private final BitSet activeMillis;

    Timeline(int intervalMillis) {
        this(intervalMillis, new ArrayList<>(), new byte[0]);
    }

    @JsonCreator
    private Timeline(
            @JsonProperty("intervalMillis") int intervalMillis,
            @JsonProperty("intervals") List<LatencyDistribution> intervals,
            @JsonProperty("activeMillis") byte[] activeMillis) {
        this.intervalMillis = intervalMillis;
        this.intervals = intervals;
        this.activeMillis = BitSet.valueOf(activeMillis);
    }

    @JsonProperty("activeMillis")
    byte[] encodeActiveMillis() {
        return activeMillis.toByteArray();
    }

    void addAcknowledgement(long nowNanos, long latencyNanos) {
        int nowMillis = (int) TimeUnit.NANOSECONDS.toMillis(nowNanos);
        activeMillis.set(nowMillis);
        getInterval(nowMillis / intervalMillis).addLatency(latencyNanos);
    }

    void addFailure(long nowNanos) {
        getInterval((int) TimeUnit.NANOSECONDS.toMillis(nowNanos) / intervalMillis)
                .addInfiniteLatency();
    }

    void addAll(Timeline other) {
        activeMillis.or(other.activeMillis);
        for (int index = 0; index < other.intervals.size(); index++) {
            getInterval(index).addAll(other.intervals.get(index));
        }
    }

    LatencyDistribution getInterval(int index) {
        while (intervals.size() <= index) {
            intervals.add(LatencyDistribution.createCompact());
        }
        return intervals.get(index);
    }

    /** Returns the longest time without an acknowledgement, from the start of the run, reached in [from, to). */
    int findLongestGapMillis(int fromMillis, int toMillis) {
        int longestMillis = 0;
        int previousMillis = Math.max(0, activeMillis.previousSetBit(fromMillis - 1));
        while (previousMillis < toMillis) {
            int nextMillis = activeMillis.nextSetBit(previousMillis + 1);
            nextMillis = nextMillis < 0 ? toMillis : Math.min(nextMillis, toMillis);
            longestMillis = Math.max(longestMillis, nextMillis - previousMillis);
            previousMillis = nextMillis;
        }
        return longestMillis;
    }
}
