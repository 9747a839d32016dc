package com.hexmoor.testing.scenario;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;

/** A bench process whose load starts at a known time, so that faults can be aligned with its timeline. */
final class LoadRun {
    private static final long START_DELAY_SECONDS = 7;

    private final Process process;
    private final Path reportFile;
    private final long measuredFromMillis;

    LoadRun(ScenarioCluster cluster, String arguments, int warmUpSeconds) throws IOException {
        long startSeconds = Math.ceilDiv(System.currentTimeMillis(), 1000) + START_DELAY_SECONDS;
        measuredFromMillis = 1000 * (startSeconds + warmUpSeconds);
        reportFile = cluster.directory.resolve("bench-" + startSeconds + ".json");
        process = cluster.startCommand(
                "bench --json " + arguments + " --warm-up " + warmUpSeconds + " --start-at " + startSeconds,
                reportFile);
    }

    /** Sleeps until second, counted from the end of the warm-up. */
    void sleepUntil(double second) throws InterruptedException {
        Thread.sleep(Math.max(0, measuredFromMillis + (long) (1000 * second) - System.currentTimeMillis()));
    }

    LoadReport awaitReport() throws IOException, InterruptedException {
        return awaitReport(process, reportFile);
    }

    /** Runs bench with no delay before its start. */
    static LoadReport runImmediately(ScenarioCluster cluster, String arguments)
            throws IOException, InterruptedException {
        Path reportFile = cluster.directory.resolve("probe-" + System.currentTimeMillis() + ".json");
        return awaitReport(cluster.startCommand("bench --json " + arguments, reportFile), reportFile);
    }

    private static LoadReport awaitReport(Process process, Path reportFile) throws IOException, InterruptedException {
        ScenarioCluster.awaitCommand(process, reportFile);
        return new LoadReport(new ObjectMapper().readTree(reportFile.toFile()));
    }
}
