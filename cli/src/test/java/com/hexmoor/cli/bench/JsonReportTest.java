package com.hexmoor.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JsonReportTest {
    private static final long MILLISECOND = 1_000_000;
    private static final Schedule SCHEDULE = new Schedule(1000 * MILLISECOND, 3000 * MILLISECOND, 1000);
    private static final RunCheck REPLAYED = new RunCheck(true, 100, 100, 0, List.of());

    @Test
    void failuresCountAsInfiniteLatencyAndWarmUpIsExcluded() throws IOException {
        Measurements measurements = new Measurements(SCHEDULE);
        measurements.addOutcome(0, 0, 900 * MILLISECOND, true);
        for (int index = 0; index < 198; index++) {
            measurements.addOutcome(0, 1500 * MILLISECOND, 1510 * MILLISECOND, index > 0);
        }
        measurements.addFailure(Measurements.FX, 1500 * MILLISECOND, 1501 * MILLISECOND, "overloaded", false);
        measurements.addFailure(Measurements.FX, 1500 * MILLISECOND, 9000 * MILLISECOND, "timeout", true);

        JsonNode report = parseReport(createResult(0, 1, measurements, REPLAYED));

        assertThat(report.path("acknowledged_per_second").asDouble()).isEqualTo(99);
        assertThat(List.of("committed", "rejected", "refused", "unknown"))
                .map(name -> report.path(name).asInt())
                .containsExactly(197, 1, 1, 1);
        assertThat(report.at("/latency_ms/all/p99").asDouble()).isCloseTo(10, withinPercentage(0.2));
        assertThat(report.at("/latency_ms/all/p999").asDouble()).isInfinite();
        assertThat(report.at("/latency_ms/fx/p50").asDouble()).isInfinite();
        assertThat(report.at("/latency_ms/single_ledger/max").asDouble()).isCloseTo(10, withinPercentage(0.2));
        assertThat(report.path("longest_gap_ms").asInt()).isEqualTo(1490);
        assertThat(report.at("/timeline/1/longest_gap_ms").asInt()).isEqualTo(610);
    }

    @Test
    void mergeCombinesHistogramsAndGapsExactly(@TempDir Path directory) throws IOException {
        Measurements first = new Measurements(SCHEDULE);
        Measurements second = new Measurements(SCHEDULE);
        for (long millis = 1000; millis < 3000; millis += 200) {
            first.addOutcome(0, millis * MILLISECOND, (millis + 1) * MILLISECOND, true);
            second.addOutcome(
                    Measurements.TOUCHES_SPLIT_LEDGER, millis * MILLISECOND, (millis + 101) * MILLISECOND, true);
        }
        second.addFailure(0, 1000 * MILLISECOND, 1000 * MILLISECOND, "overloaded", false);
        RunResult firstResult = saveAndRead(directory, createResult(0, 2, first, REPLAYED));
        RunResult secondResult =
                saveAndRead(directory, createResult(1, 2, second, new RunCheck(true, 90, 0, 0, List.of())));
        assertThat(parseReport(secondResult).path("verified").asBoolean()).isFalse();

        JsonNode report = parseReport(RunResult.mergeResults(List.of(secondResult, firstResult)));

        assertThat(report.path("acknowledged_per_second").asDouble()).isEqualTo(10);
        assertThat(report.at("/failures/overloaded").asInt()).isEqualTo(1);
        assertThat(report.at("/latency_ms/all/p50").asDouble()).isCloseTo(101, withinPercentage(0.2));
        assertThat(report.at("/timeline/2/longest_gap_ms").asInt()).isEqualTo(100);
        assertThat(report.at("/timeline/2/avoiding/longest_gap_ms").asInt()).isEqualTo(200);
        assertThat(report.at("/split/touching/acknowledged_per_second").asDouble())
                .isEqualTo(5);
        assertThat(report.path("verified").asBoolean()).isTrue();
    }

    @Test
    void runIsNotVerifiedIfTheReplayEndsBeforeAnotherInstanceResults() {
        assertThat(REPLAYED.mergeWith(new RunCheck(true, 101, 0, 0, List.of())).provesRun())
                .isFalse();
        assertThat(REPLAYED.mergeWith(new RunCheck(false, 90, 0, 0, List.of())).provesRun())
                .isFalse();
    }

    @Test
    void mergeRefusesAMissingOrRepeatedInstance() {
        RunResult first = createResult(0, 2, new Measurements(SCHEDULE), REPLAYED);
        RunResult repeat = createResult(0, 2, new Measurements(SCHEDULE), REPLAYED);
        assertThatThrownBy(() -> RunResult.mergeResults(List.of(first))).hasMessageContaining("[0, 1]");
        assertThatThrownBy(() -> RunResult.mergeResults(List.of(first, repeat))).hasMessageContaining("[0, 0]");
    }

    private static RunResult createResult(int index, int count, Measurements measurements, RunCheck check) {
        RunResult.Description description = new RunResult.Description("clearing", 3, 100, "10", 1, count, false, "USD");
        return new RunResult(
                description,
                List.of(index),
                1,
                0,
                measurements,
                check,
                ClusterProfile.computeFrom(MetricSample.parseAll(List.of()), 1));
    }

    private static JsonNode parseReport(RunResult result) throws IOException {
        return new ObjectMapper().readTree(new JsonReport(result).buildReport().toString());
    }

    private static RunResult saveAndRead(Path directory, RunResult result) throws IOException {
        String report = new JsonReport(result).buildReport().toString();
        return JsonReport.readResult(Files.writeString(directory.resolve("report.json"), report));
    }
}
