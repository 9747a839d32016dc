package com.hexmoor.cli.command;

import com.hexmoor.cli.io.StandardOutput;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.json.JsonOutput;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that needs only a connection made from the cluster directory's client.toml. */
public abstract class ClientCommand implements Callable<Integer> {
    protected static final int DEFAULT_TIMEOUT_MILLIS = 10_000;
    /** For commands whose requests scan a ledger or queue behind many others. */
    public static final int BULK_TIMEOUT_MILLIS = 60_000;
    /** Enough to keep a cluster busy, and little enough that a slow one answers it all within the timeout. */
    private static final int MAX_PENDING_BYTES = 8 << 20;

    @Mixin
    protected ClusterDirectory directory = new ClusterDirectory();

    @Option(
            names = "--timeout-ms",
            paramLabel = "MILLISECONDS",
            description = "The deadline of each request (default: ${DEFAULT-VALUE}).")
    int timeoutMillis;

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec command;

    protected ClientCommand(int defaultTimeoutMillis) {
        timeoutMillis = defaultTimeoutMillis;
    }

    /** Does the work, and throws an exception that names the cause of a failure. */
    protected abstract void runCommand(HexmoorClient client) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        checkOption(
                timeoutMillis > 0 && timeoutMillis <= FrameLimits.MAX_TIMEOUT_MILLIS,
                "--timeout-ms must be from 1 to " + FrameLimits.MAX_TIMEOUT_MILLIS);
        // A move between gateways reports the resent operations as duplicates, and commands need no low latency.
        ClientOptions options = ClientOptions.DEFAULTS
                .withSlowGatewayThreshold(Duration.ofSeconds(1))
                .withTimeout(getTimeout())
                .withMaxPendingBytes(MAX_PENDING_BYTES);
        try (HexmoorClient client = connectClient(loadConfig(), options)) {
            runCommand(client);
        } catch (OutOfMemoryError e) {
            throw new IllegalStateException(
                    "out of memory with a heap of " + (Runtime.getRuntime().maxMemory() >> 20)
                            + " MiB; set a larger -Xmx in HEXMOOR_JAVA_OPTIONS",
                    e);
        }
        return 0;
    }

    protected HexmoorClient connectClient(ClientConfig config, ClientOptions options) throws InterruptedException {
        return HexmoorClient.connect(config, options);
    }

    protected final ClientConfig loadConfig() throws IOException {
        return ClientConfig.load(directory.getClientFile());
    }

    protected final Duration getTimeout() {
        return Duration.ofMillis(timeoutMillis);
    }

    protected final void checkOption(boolean isValid, String requirement) {
        if (!isValid) {
            throw new ParameterException(command.commandLine(), requirement);
        }
    }

    protected final PrintWriter getTextOutput() {
        return command.commandLine().getOut();
    }

    protected final PrintWriter getDiagnostics() {
        return command.commandLine().getErr();
    }

    protected static JsonOutput openJsonOutput() throws IOException {
        return new JsonOutput(new StandardOutput());
    }
}
