package com.hexmoor.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.TokenRole;
import com.hexmoor.protocol.frame.Welcome;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A gateway has one in-process client for each token that waits for events over HTTP, so such a client must be nearly idle. */
class InProcessTicksTest implements GatewayTransport, GatewayTransport.Connection {
    private static final long TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<Listener> listeners = new ArrayList<>();

    @Test
    void onlyAWaitForEventsHasSlowTicks() {
        channel.freezeTime();
        var dispatcher = new Dispatcher(this, channel.eventLoop(), "token", ClientOptions.DEFAULTS);
        dispatcher.connect();
        channel.runPendingTasks();
        var welcome = new ByteWriter();
        new Welcome(List.of("USD"), "member", TokenRole.READ, List.of()).encode(welcome);
        listeners.get(0).onFrame(new ByteReader(welcome.toByteArray()));

        dispatcher.sendRequest(new Request.ReadEvents("", 1, List.of(), 10, 30_000), TIMEOUT_NANOS);
        channel.runPendingTasks();
        channel.advanceTimeBy(GatewayConnector.TICK_MILLIS, TimeUnit.MILLISECONDS);
        assertThat(channel.runScheduledPendingTasks()).isEqualTo(TimeUnit.SECONDS.toNanos(1));

        dispatcher.sendRequest(new Request.ReadPosition(), TIMEOUT_NANOS);
        channel.runPendingTasks();
        assertThat(channel.runScheduledPendingTasks())
                .isEqualTo(TimeUnit.MILLISECONDS.toNanos(GatewayConnector.TICK_MILLIS));
    }

    @Override
    public List<String> getGatewayNames() {
        return List.of("in this process");
    }

    @Override
    public boolean isInProcess() {
        return true;
    }

    @Override
    public Connection connect(int gatewayIndex, Listener listener) {
        listeners.add(listener);
        return this;
    }

    @Override
    public void send(ByteWriter frame) {}

    @Override
    public void flush() {}

    @Override
    public void close() {}
}
