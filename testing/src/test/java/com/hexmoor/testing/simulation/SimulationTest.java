package com.hexmoor.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.hexmoor.server.simulation.ExpectedFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class SimulationTest {
    private static final int SEED_COUNT = 1000;
    private static final int REPEATED_SEED_COUNT = 40;

    @Test
    void fixedSeedsKeepEveryPromise() {
        var command = new CommandLine(new SimulateCommand());
        assertThat(command.execute("0", "--count", Integer.toString(SEED_COUNT)))
                .as("exit code; replay a failing seed with bin/simulate SEED --trace")
                .isZero();
    }

    /**
     * Seeds that have failed. A change to a node shifts their delays, but they keep their topology, settings and bursts.
     * Each cause also has a scripted test, which docs/internals/testing.md lists. They failed without holds
     * and with three fixed sequencers, so they draw no others.
     */
    @ParameterizedTest
    @ValueSource(
            longs = {
                122823, 126228, 652305, 657677, 902961, 957032, 2002597, 4004142, 4013312, 4040651, 4042950, 6210998,
                7020694, 7080477, 10003057, 10003922, 10004316, 10045103, 24000417, 25021952, 70000989, 70002039,
                91004830, 91014569, 92003707, 92039191
            })
    void formerlyFailingSeedKeepsEveryPromise(long seed) {
        assertThatCode(new Simulation(
                        seed,
                        null,
                        Map.of(
                                HoldTraffic.ENABLED_OVERRIDE,
                                "false",
                                RepairFaults.ENABLED_OVERRIDE,
                                "false",
                                EventTraffic.ENABLED_OVERRIDE,
                                "false",
                                SequencerChangeFaults.ENABLED_OVERRIDE,
                                "false",
                                ClusterGenerator.SEQUENCER_COUNT,
                                "3",
                                ControlOptions.ENABLED_OVERRIDE,
                                "false"))::run)
                .doesNotThrowAnyException();
    }

    @Test
    @ExpectedFailure(DeadlineCheck.PROMISE)
    void longChainUnderLocksMeetsItsDeadline() {
        formerlyFailingSeedKeepsEveryPromise(5008617);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void seedGivesTheSameTraceTwice(long seed) {
        List<String> trace = recordTrace(seed);
        assertThat(trace).hasSizeGreaterThan(1000);
        assertThat(recordTrace(seed)).isEqualTo(trace);
    }

    /** The iteration order of Set.of and Map.of changes with each JVM, so a second run in the same one cannot show it. */
    @Test
    void seedsGiveTheSameTraceHashInAnotherJvm() throws IOException {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SimulateCommand.class.getName(),
                        "0",
                        "--count",
                        Integer.toString(REPEATED_SEED_COUNT),
                        "--threads",
                        "2")
                .redirectErrorStream(true)
                .start();
        try (BufferedReader output = process.inputReader()) {
            long traceHashSum = 0;
            for (int seed = 0; seed < REPEATED_SEED_COUNT; seed++) {
                var simulation = new Simulation(seed, null, Map.of());
                simulation.run();
                traceHashSum += simulation.getScheduler().getTraceHash();
            }
            assertThat(output.readAllAsString()).contains("0 failed, trace hash %016x".formatted(traceHashSum));
        } finally {
            process.destroy();
        }
    }

    private static List<String> recordTrace(long seed) {
        var trace = new ArrayList<String>();
        var simulation = new Simulation(seed, null, Map.of());
        simulation.getScheduler().setTraceOutput(trace::add);
        simulation.run();
        trace.add("hash " + simulation.getScheduler().getTraceHash());
        return trace;
    }
}
