package com.hexmoor.cli.command;

import com.hexmoor.client.ClientConfig;
import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.GatewayTransport;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.model.HexmoorException;
import java.time.Duration;
import picocli.CommandLine.Option;

/** A command that prints a stream, and with --follow waits for more of it, also across outages. */
abstract class FollowingCommand extends ClientCommand {
    private static final Duration CONNECT_INTERVAL = Duration.ofSeconds(1);

    @Option(names = "--follow", description = "Keep printing new operations, also across outages.")
    boolean isFollowing;

    private final String streamName;

    FollowingCommand(String streamName) {
        super(BULK_TIMEOUT_MILLIS);
        this.streamName = streamName;
    }

    @Override
    protected HexmoorClient connectClient(ClientConfig config, ClientOptions options) throws InterruptedException {
        while (true) {
            try {
                return super.connectClient(config, options);
            } catch (HexmoorException e) {
                reportOutage(e);
                Thread.sleep(CONNECT_INTERVAL);
            }
        }
    }

    /** Throws e unless the command waits for its cause to end. */
    final void reportOutage(HexmoorException e) {
        if (!isFollowing
                || !e.getCode().isRetryable()
                || e.getMessage().contains(GatewayTransport.CERTIFICATE_REJECTED)) {
            throw e;
        }
        getDiagnostics().println("waiting for " + streamName + ": " + e.getMessage());
        getDiagnostics().flush();
    }
}
