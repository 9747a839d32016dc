package com.hexmoor.cli.bench;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that a report is made from. instanceIndexes lists the instances that it covers. */
record RunResult(
        Description description,
        List<Integer> instanceIndexes,
        int connectionCount,
        long startEpochMillis,
        Measurements measurements,
        RunCheck check,
        ClusterProfile profile) {
    private static final long MAX_START_SKEW_MILLIS = 1000;

    /**
     * The settings that all instances of a run share.
     *
     * @param rate the offered transfers a second, "max" or "recorded"
     */
    record Description(
            String workload,
            int ledgerCount,
            long accountCount,
            String rate,
            long seed,
            int instanceCount,
            boolean batchesReads,
            @Nullable String splitLedger) {}

    /** Merges the results of all the instances of one run. It changes the first one's measurements. */
    static RunResult mergeResults(List<RunResult> results) {
        RunResult merged = results.stream().reduce(RunResult::mergeWith).orElseThrow();
        List<Integer> expected =
                IntStream.range(0, merged.description.instanceCount()).boxed().toList();
        if (!merged.instanceIndexes.equals(expected)) {
            throw new IllegalArgumentException(
                    "the reports are of instances " + merged.instanceIndexes + ", but the run has " + expected);
        }
        return merged;
    }

    private RunResult mergeWith(RunResult other) {
        requireEqual(description, other.description);
        requireEqual(measurements.schedule, other.measurements.schedule);
        long skewMillis = Math.abs(startEpochMillis - other.startEpochMillis);
        if (skewMillis > MAX_START_SKEW_MILLIS) {
            throw new IllegalArgumentException(
                    "the instances started " + skewMillis + " ms apart; give them the same --start-at");
        }
        measurements.addAll(other.measurements);
        List<Integer> indexes = Stream.concat(instanceIndexes.stream(), other.instanceIndexes.stream())
                .sorted()
                .toList();
        return new RunResult(
                description,
                indexes,
                connectionCount + other.connectionCount,
                startEpochMillis,
                measurements,
                check.mergeWith(other.check),
                profile.nodeCount() > 0 ? profile : other.profile);
    }

    private static void requireEqual(Object first, Object second) {
        if (!first.equals(second)) {
            throw new IllegalArgumentException("the reports are of different runs: " + first + " and " + second);
        }
    }
}
