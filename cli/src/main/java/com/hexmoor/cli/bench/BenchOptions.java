package com.hexmoor.cli.bench;

import com.hexmoor.protocol.codec.Texts;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the bench command. A null field was not given, and its default depends on the others. */
final class BenchOptions {
    private static final double DEFAULT_RATE = 200_000;
    private static final double DEFAULT_DURATION_SECONDS = 60;
    private static final double MAX_DEFAULT_WARM_UP_SECONDS = 10;
    /** A timeline indexes its milliseconds with an int. */
    private static final double MAX_SECONDS = 1_000_000;

    enum IdKind {
        RANDOM,
        ORDERED
    }

    @Option(
            names = "--workload",
            paramLabel = "NAME",
            description = "clearing (default), tight-makers, uniform, domestic or instant.")
    String workload = Workload.CLEARING.toString();

    @Option(names = "--accounts", paramLabel = "N", description = "Accounts on all ledgers (default: 30000000).")
    long accountCount = 30_000_000;

    @Option(
            names = "--rate",
            paramLabel = "R|max",
            description = "Transfers a second from all instances, or max for a closed loop (default: 200000).")
    @Nullable
    String rate;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured time (default: 60).")
    @Nullable
    Double durationSeconds;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "Unmeasured load before it (default: a third of the duration, at most 10).")
    @Nullable
    Double warmUpSeconds;

    @Option(names = "--seed", paramLabel = "S", description = "Selects the transfers; ids are always new (default: 1).")
    long seed = 1;

    @Option(names = "--ids", paramLabel = "KIND", description = "random (default) or ordered (UUIDv7).")
    IdKind idKind = IdKind.RANDOM;

    @Option(names = "--json", description = "Print the full report as JSON.")
    boolean printsJson;

    @Option(names = "--accounts-file", paramLabel = "FILE", description = "Import these accounts first.")
    @Nullable
    Path accountsFile;

    @Option(
            names = "--transfers-file",
            paramLabel = "FILE",
            description = "Replay these JSON Lines instead of a workload, paced by each line's at_us or by --rate.")
    @Nullable
    Path transfersFile;

    @Option(
            names = "--verify",
            paramLabel = "LEVEL",
            description = "none, results, replay or replicas (default: replay on instance 0, results on the others).")
    RunVerifier.@Nullable Level verificationLevel;

    @Option(names = "--instance", paramLabel = "I/N", description = "This process is number I of N that share the run.")
    String instance = "0/1";

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            description = "When the load starts (default: at once).")
    @Nullable
    Double startEpochSeconds;

    @Option(names = "--zone", paramLabel = "Z", description = "Send the load only to the gateways of this zone.")
    @Nullable
    Integer zone;

    @Option(names = "--open-only", description = "Open the accounts and run no load.")
    boolean opensOnly;

    @Option(names = "--threads", paramLabel = "N", description = "Sending threads (default: by rate and cores).")
    @Nullable
    Integer threadCount;

    @Option(
            names = "--connections",
            paramLabel = "N",
            description = "This instance's connections (default: the fewest that load all gateways equally).")
    @Nullable
    Integer connectionCount;

    @Option(
            names = "--window",
            paramLabel = "N",
            description = "This instance's unanswered calls at --rate max (default: 20000).")
    int window = 20_000;

    @Option(
            names = "--tick-us",
            paramLabel = "MICROSECONDS",
            description = "The least time between a thread's batches (default: 1000, and 5000 for instant).")
    @Nullable
    Integer tickMicros;

    @Option(
            names = "--members",
            paramLabel = "N",
            description = "The banks of instant, each with a token and a connection (default: 100).")
    @Nullable
    Integer memberCount;

    @Option(names = "--extra-reads", paramLabel = "R", description = "More balance reads a second, from all instances.")
    double extraReadRate;

    @Option(names = "--batch-reads", description = "Send a tick's reads as one request, not one request each.")
    boolean batchesReads;

    @Option(
            names = "--split-ledger",
            paramLabel = "LEDGER",
            description = "Also report the transfers that touch and avoid it.")
    @Nullable
    String splitLedger;

    @Option(
            names = "--interval-ms",
            paramLabel = "MILLISECONDS",
            description = "The timeline's resolution (default: 1000).")
    int intervalMillis = 1000;

    /** Throws IllegalArgumentException that names the first wrong option. */
    void checkValues() {
        Workload.parseName(workload);
        Instance.parseInstance(instance);
        require(accountsFile == null || transfersFile != null, "--accounts-file needs --transfers-file");
        require(idKind == IdKind.RANDOM || transfersFile == null, "--ids does not apply to --transfers-file");
        require(getRate() > 0, "--rate must be positive");
        require(
                durationSeconds == null || (durationSeconds > 0 && durationSeconds <= MAX_SECONDS),
                "--duration must be positive and at most 1000000");
        require(
                warmUpSeconds == null || (warmUpSeconds >= 0 && warmUpSeconds <= MAX_SECONDS),
                "--warm-up must be from 0 to 1000000");
        require(threadCount == null || threadCount > 0, "--threads must be positive");
        require(connectionCount == null || connectionCount > 0, "--connections must be positive");
        require(window > 0, "--window must be positive");
        require(getTickMicros() >= 0, "--tick-us must not be negative");
        require(memberCount == null || isInstant(), "--members needs --workload instant");
        require(memberCount == null || (memberCount > 0 && memberCount <= 1000), "--members must be from 1 to 1000");
        require(
                !isInstant() || (connectionCount == null && !batchesReads),
                "--connections and --batch-reads do not apply to instant, whose members each have one connection");
        require(extraReadRate >= 0 && Double.isFinite(extraReadRate), "--extra-reads must be finite and not negative");
        require(intervalMillis >= 10, "--interval-ms must be at least 10");
    }

    boolean isInstant() {
        return transfersFile == null && Workload.parseName(workload) == Workload.INSTANT;
    }

    int getTickMicros() {
        return Objects.requireNonNullElse(tickMicros, isInstant() ? 5000 : 1000);
    }

    /** Returns the offered transfers a second; infinite for a closed loop. */
    double getRate() {
        if (rate == null) {
            return DEFAULT_RATE;
        }
        require(
                rate.matches("(?i)max|[0-9]+(\\.[0-9]+)?"),
                "--rate must be a number or max, but is " + Texts.quote(rate));
        return rate.equalsIgnoreCase("max") ? Double.POSITIVE_INFINITY : Double.parseDouble(rate);
    }

    /** A replayed file runs to its end, with no warm-up, unless the options say otherwise. */
    Schedule createSchedule() {
        double duration = durationSeconds == null ? DEFAULT_DURATION_SECONDS : durationSeconds;
        double defaultWarmUp =
                transfersFile == null ? Math.min(MAX_DEFAULT_WARM_UP_SECONDS, Math.floor(duration / 3)) : 0;
        long warmUpNanos = (long) ((warmUpSeconds == null ? defaultWarmUp : warmUpSeconds) * 1e9);
        boolean runsToEnd = transfersFile != null && durationSeconds == null;
        return new Schedule(
                warmUpNanos,
                runsToEnd ? Schedule.UNTIL_EXHAUSTED : warmUpNanos + (long) (duration * 1e9),
                intervalMillis);
    }

    private static void require(boolean isValid, String requirement) {
        if (!isValid) {
            throw new IllegalArgumentException(requirement);
        }
    }
}
