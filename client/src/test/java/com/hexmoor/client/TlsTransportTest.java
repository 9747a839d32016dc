package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.model.HexmoorException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TlsTransportTest {
    @Test
    void blockedNameLookupDelaysNoDeadline() throws Exception {
        var requestedHost = new CompletableFuture<String>();
        var released = new CompletableFuture<Boolean>();
        var config = new ClientConfig(List.of("gateway.invalid:1"), List.of(), "token", null);
        var transport = new TlsTransport(config, null, new BackgroundResolver(host -> {
            requestedHost.complete(host);
            released.join();
            throw new UnknownHostException(host);
        }));
        try {
            var connected = HexmoorClient.connect(
                    transport,
                    transport.getEventLoop(),
                    "token",
                    ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(1)));

            assertThat(requestedHost.get(30, TimeUnit.SECONDS)).isEqualTo("gateway.invalid");
            assertThatThrownBy(() -> connected.get(30, TimeUnit.SECONDS)).hasCauseInstanceOf(HexmoorException.class);
        } finally {
            released.complete(true);
        }
    }
}
