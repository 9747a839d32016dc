package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one authenticated connection to some gateway. A slow handshake is hedged with the next gateway's, and the
 * first to finish wins. Time is counted in ticks, so that a pause of this process is not blamed on the gateway.
 */
final class GatewayConnector {
    static final int TICK_MILLIS = 25;

    private static final int PING_TICKS = 100 / TICK_MILLIS;
    private static final int RECONNECT_TICKS = 100 / TICK_MILLIS;
    private static final int HANDSHAKE_TICKS = 10_000 / TICK_MILLIS;

    /** With no other gateway to use, a new connection helps only if the old one was silently dropped. */
    private static final int SOLE_GATEWAY_TIMEOUT_FACTOR = 10;

    private final GatewayTransport transport;
    private final String token;
    private final boolean fencesRefusals;
    private final Handler handler;
    private final int gatewayCount;
    private final int failoverTicks;
    private final int windowBytes;
    private final List<Attempt> handshakes = new ArrayList<>();
    /** The failures by gateway index since the last success or the last complete round. */
    private final Map<Integer, Refusal> failures = new HashMap<>();

    private @Nullable Attempt current;
    private Refusal latestFailure =
            new Refusal(ResultCode.GATEWAY_UNAVAILABLE, "no gateway answered before the deadline");
    private int nextGateway;
    private int ticksUntilNextAttempt;

    /** The user of the connection. */
    interface Handler {
        void onConnected(Welcome welcome);

        void onFrame(int type, ByteReader body);

        void onDisconnected();

        /** Every gateway has failed once; reason is the most specific of the failures. */
        void onAllGatewaysFailed(Refusal reason);
    }

    GatewayConnector(
            GatewayTransport transport,
            String token,
            ClientOptions options,
            int firstGateway,
            int windowBytes,
            Handler handler) {
        this.windowBytes = windowBytes;
        this.transport = transport;
        this.token = token;
        fencesRefusals = options.retryRefusals();
        this.handler = handler;
        gatewayCount = transport.getGatewayNames().size();
        nextGateway = Math.floorMod(firstGateway, gatewayCount);
        long timeoutMillis =
                options.failoverTimeout().toMillis() * (gatewayCount == 1 ? SOLE_GATEWAY_TIMEOUT_FACTOR : 1);
        failoverTicks = (int) Math.min(Integer.MAX_VALUE, Math.max(2 * PING_TICKS, timeoutMillis / TICK_MILLIS));
    }

    boolean isConnected() {
        return current != null;
    }

    boolean hasAlternative() {
        return gatewayCount > 1;
    }

    Refusal getLatestFailure() {
        return latestFailure;
    }

    boolean canSend() {
        return current != null && !current.window.isFull();
    }

    void send(ByteWriter frame) {
        if (current != null) {
            current.connection.send(frame);
            if (current.window.addFrame(frame.getLength())) {
                current.sendPing();
            }
        }
    }

    void flush() {
        if (current != null) {
            current.connection.flush();
        }
    }

    /** Starts a handshake if there is no connection and one is due. */
    void connectIfDue() {
        for (int skipped = 0; current == null && ticksUntilNextAttempt <= 0 && skipped < gatewayCount; skipped++) {
            int gateway = nextGateway;
            nextGateway = (gateway + 1) % gatewayCount;
            if (handshakes.stream().noneMatch(attempt -> attempt.gateway == gateway)) {
                ticksUntilNextAttempt = failoverTicks;
                handshakes.add(new Attempt(gateway));
            }
        }
    }

    /** Runs the timers. It is called only while some call is unanswered, so an idle client sends nothing. */
    void onTick() {
        ticksUntilNextAttempt = Math.max(0, ticksUntilNextAttempt - 1);
        for (Attempt attempt : List.copyOf(handshakes)) {
            if (++attempt.silentTicks >= HANDSHAKE_TICKS) {
                attempt.onClosed("the handshake timed out");
            }
        }
        if (current != null) {
            int silentTicks = ++current.silentTicks;
            if (silentTicks == PING_TICKS) {
                current.sendPing();
            } else if (silentTicks >= failoverTicks) {
                disconnect("no answer for " + silentTicks * TICK_MILLIS + " ms");
            }
        }
        connectIfDue();
    }

    /** Leaves the current gateway; the next connection goes to the one after it. */
    void disconnect(String reason) {
        if (current != null) {
            current.onClosed(reason);
        }
    }

    void close() {
        closeHandshakes();
        if (current != null) {
            current.closeConnection();
            current = null;
        }
        transport.close();
    }

    private void closeHandshakes() {
        handshakes.forEach(Attempt::closeConnection);
        handshakes.clear();
    }

    private void acceptWelcome(Attempt attempt, Welcome welcome) {
        handshakes.remove(attempt);
        closeHandshakes();
        failures.clear();
        current = attempt;
        nextGateway = (attempt.gateway + 1) % gatewayCount;
        handler.onConnected(welcome);
    }

    private void handleFailure(Attempt attempt, ResultCode code, String reason) {
        attempt.closeConnection();
        String prefix = code == ResultCode.GATEWAY_UNAVAILABLE
                ? "gateway " + transport.getGatewayNames().get(attempt.gateway) + ": "
                : "";
        latestFailure = new Refusal(code, prefix + reason);
        ticksUntilNextAttempt = 0;
        if (!handshakes.remove(attempt)) {
            current = null;
            handler.onDisconnected();
            return;
        }
        failures.put(attempt.gateway, latestFailure);
        if (failures.size() < gatewayCount) {
            ticksUntilNextAttempt = failures.containsKey(nextGateway) ? RECONNECT_TICKS : 0;
            connectIfDue();
            return;
        }
        latestFailure = failures.values().stream()
                .filter(failure -> failure.code() != ResultCode.GATEWAY_UNAVAILABLE)
                .findFirst()
                .orElse(latestFailure);
        failures.clear();
        ticksUntilNextAttempt = RECONNECT_TICKS;
        handler.onAllGatewaysFailed(latestFailure);
    }

    /** One connection, from its handshake on. */
    private final class Attempt implements GatewayTransport.Listener {
        final int gateway;
        final GatewayTransport.Connection connection;
        final SendWindow window = new SendWindow(windowBytes);
        int silentTicks;
        private boolean isWelcomed;
        private boolean isClosed;

        Attempt(int gateway) {
            this.gateway = gateway;
            connection = transport.connect(gateway, this);
            ByteWriter hello = new ByteWriter();
            new Hello(Hello.VERSION, token, fencesRefusals).encode(hello);
            connection.send(hello);
            connection.flush();
        }

        @Override
        public void onFrame(ByteReader frame) {
            if (isClosed) {
                return;
            }
            silentTicks = 0;
            try {
                int type = frame.readByte();
                if (type == FrameType.GOODBYE) {
                    Reply.Failure failure = Reply.Failure.decodeBody(frame);
                    handleFailure(this, ResultCode.fromError(failure.code()), failure.message());
                } else if (isWelcomed) {
                    if (type == FrameType.PONG) {
                        window.onPong();
                    }
                    handler.onFrame(type, frame);
                } else if (type == FrameType.WELCOME) {
                    isWelcomed = true;
                    acceptWelcome(this, Welcome.decode(frame));
                }
            } catch (MalformedDataException e) {
                onClosed("malformed frame: " + e.getMessage());
            }
        }

        @Override
        public void onClosed(String reason) {
            if (!isClosed) {
                handleFailure(this, ResultCode.GATEWAY_UNAVAILABLE, reason);
            }
        }

        void sendPing() {
            window.addPing();
            connection.send(new ByteWriter(1).writeByte(FrameType.PING));
        }

        void closeConnection() {
            isClosed = true;
            connection.close();
        }
    }
}
