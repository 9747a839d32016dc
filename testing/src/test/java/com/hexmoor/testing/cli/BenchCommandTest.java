package com.hexmoor.testing.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.hexmoor.testing.api.SharedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BenchCommandTest {
    @ParameterizedTest
    @ValueSource(strings = {"clearing", "tight-makers", "uniform"})
    void openLoopRunSendsTheSeededTransfersAndVerifies(String workload) throws IOException {
        JsonNode report = runBench("--workload", workload, "--accounts=1000", "--rate=500", "--duration=1");

        assertThat(report.path("verified").asBoolean()).isTrue();
        assertThat(report.at("/latency_ms/all/count").asInt())
                .isBetween(400, 600)
                .isEqualTo(countResults(report));
        assertThat(report.at("/latency_ms/fx/count").asInt()).isPositive();
        assertThat(report.at("/reads/latency_ms/count").asInt()).isEqualTo(countResults(report) / 20);
    }

    @Test
    void domesticRunVerifies() throws IOException {
        JsonNode report = runBench("--workload=domestic", "--accounts=3000", "--rate=500", "--duration=1");

        assertThat(report.path("verified").asBoolean()).isTrue();
        assertThat(countResults(report)).isBetween(400, 600);
    }

    /** The verification compares the payees' events and the resolutions' results with the log. */
    @Test
    void instantRunVerifiesAndRevokesItsTokens() throws IOException {
        JsonNode report =
                runBench("--workload=instant", "--accounts=1000", "--members=4", "--rate=300", "--duration=1");

        assertThat(report.path("verified").asBoolean()).isTrue();
        assertThat(countResults(report)).isBetween(200, 400);
        assertThat(report.path("failures").has("forbidden")).isFalse();
        assertThat(report.path("connections").asInt()).isEqualTo(7);
        assertThat(SharedCluster.getClient().listTokens().join())
                .noneMatch(token -> token.principal().startsWith("bench-"));
    }

    @Test
    void secondRunOpensNoAccountAndUsesNewIds() throws IOException {
        runCommand("bench", "--accounts=1000", "--open-only").assertSuccess();
        long position = SharedCluster.getClient().readPosition().join();
        runCommand("bench", "--accounts=1000", "--open-only").assertSuccess();
        assertThat(SharedCluster.getClient().readPosition().join()).isEqualTo(position);

        for (int run = 0; run < 2; run++) {
            JsonNode report = runBench("--accounts=1000", "--rate=100", "--duration=1", "--verify=results");
            assertThat(report.path("repeated").asInt()).isZero();
            assertThat(report.at("/latency_ms/all/count").asInt()).isPositive();
            assertThat(report.path("verified").asBoolean()).isFalse();
        }
    }

    @Test
    void closedLoopOnSeveralConnectionsLeavesAVerifiableCluster() throws IOException {
        JsonNode report = runBench(
                "--accounts=1000",
                "--rate=max",
                "--window=50",
                "--duration=1",
                "--threads=2",
                "--connections=5",
                "--extra-reads=100",
                "--batch-reads",
                "--split-ledger=gbp");

        assertThat(report.path("verified").asBoolean()).isTrue();
        assertThat(report.at("/split/touching/latency_ms/count").asInt()
                        + report.at("/split/avoiding/latency_ms/count").asInt())
                .isPositive()
                .isEqualTo(countResults(report));
        assertThat(runCommand("verify", "--require-all-replicas")
                        .assertSuccess()
                        .output())
                .contains("on 9 of 9 replicas");
    }

    @Test
    void userTrafficIsReplayedInOrderAtItsOwnPace(@TempDir Path directory) throws IOException {
        long payer = SharedCluster.allocateAccount();
        long payee = SharedCluster.allocateAccount();
        Path accounts = Files.write(
                directory.resolve("accounts.csv"),
                List.of(
                        "ledger,account,opening_balance,overdraft_limit",
                        "USD," + payer + ",7,0",
                        "USD," + payee + ",0,0"));
        Path transfers = Files.write(
                directory.resolve("transfers.jsonl"),
                IntStream.range(0, 11)
                        .mapToObj(index -> ClientCommandsTest.formatTransfer(UUID.randomUUID(), payer, payee, 1)
                                .replaceFirst("\\{", "{\"at_us\":" + (1_700_000_000_000_000L + index * 50_000L) + ","))
                        .toList());

        JsonNode first = runBench("--accounts-file", accounts, "--transfers-file", transfers);
        JsonNode second = runBench("--accounts-file", accounts, "--transfers-file", transfers);

        assertThat(first.path("committed").asInt()).isEqualTo(7);
        assertThat(first.path("rejected").asInt()).isEqualTo(4);
        assertThat(first.path("duration_seconds").asDouble()).isGreaterThanOrEqualTo(0.5);
        assertThat(second.path("repeated").asInt()).isEqualTo(11);
        assertThat(List.of(first, second))
                .allMatch(report -> report.path("verified").asBoolean());
    }

    private static int countResults(JsonNode report) {
        return Stream.of("committed", "rejected", "refused", "unknown")
                .mapToInt(field -> report.path(field).asInt())
                .sum();
    }

    private static JsonNode runBench(Object... options) throws IOException {
        Object[] arguments = Stream.concat(Stream.of("bench", "--json", "--timeout-ms=60000"), Stream.of(options))
                .toArray();
        return runCommand(arguments).assertSuccess().parseLines().getFirst();
    }

    private static CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(SharedCluster.getDirectory(), arguments);
    }
}
