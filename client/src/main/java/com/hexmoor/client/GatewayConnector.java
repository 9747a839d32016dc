package com.hexmoor.client;

import com.hexmoor.client.PendingBatch.Refusal;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one authenticated connection to some gateway. A slow handshake is hedged with the next gateway's, and the
 * first to finish wins. Time is counted in ticks, so that a pause of this process is not blamed on the gateway.
 */
final class GatewayConnector implements GatewayConnection.Owner {
    static final int TICK_MILLIS = 25;
    static final int TICKS_PER_SECOND = 1000 / TICK_MILLIS;

    static final int PING_TICKS = 100 / TICK_MILLIS;
    private static final int RECONNECT_TICKS = 100 / TICK_MILLIS;
    private static final int HANDSHAKE_TICKS = 10_000 / TICK_MILLIS;

    /** With no other gateway to use, a new connection helps only if the old one was silently dropped. */
    private static final int SOLE_GATEWAY_TIMEOUT_FACTOR = 10;

    private static final int MAX_TIMEOUT_DOUBLINGS = 4;

    /** Bounds the cost of a connection in a cluster with many gateways. */
    private static final int MAX_CONCURRENT_HANDSHAKES = 12;

    private final GatewayTransport transport;
    private final Hello hello;
    private final GatewaySelector selector;
    private final Handler handler;
    private final LongSupplier clock;
    private final int failoverTicks;
    private final int windowBytes;
    private final List<GatewayConnection> handshakes = new ArrayList<>();
    /** The failures by gateway index since the last success or the last complete round. */
    private final Map<Integer, Refusal> failures = new HashMap<>();

    private @Nullable GatewayConnection current;

    /**
     * The connection before a move, until its operations are answered. Its outcomes arrive sooner than those of the resent
     * operations, and are the only ones if their ledger has become unavailable.
     */
    private @Nullable GatewayConnection draining;

    /** The connections left for silence since the last answer to a call. Each doubles the timeout, for a slow uplink. */
    private int silentConnectionCount;

    private Refusal latestFailure =
            new Refusal(ResultCode.GATEWAY_UNAVAILABLE, "no gateway answered before the deadline");

    /** That of the first gateway that has named one. A client talks to one cluster, because an id can commit once in each. */
    private String clusterId = "";

    private int ledgerCount;
    private int nextGateway;
    private int ticksUntilNextAttempt;
    private boolean prefersNearest;
    private boolean isHomeUndecided;

    /** The number of handshakes that the next attempt starts at once. */
    private int concurrentHandshakeCount;

    /** The user of the connection. */
    interface Handler {
        void onConnected(Welcome welcome);

        /** The ledgers or gateways have changed. */
        void onWelcome(Welcome welcome);

        void onFrame(int type, ByteReader body);

        /** Precedes {@link #onDisconnected} if the connection stays open for the results of the operations in flight. */
        void onDrainStarted();

        /** Returns whether an operation still awaits a result of the previous connection. */
        boolean hasDrainingOperations();

        /** Handles a RESULTS frame of the previous connection. */
        void onDrainedResults(ByteReader body);

        /** Returns whether every unanswered call may be sent again. */
        boolean canResendCalls();

        /** Returns whether operations await a retry, or so many are unanswered that resending them would delay others. */
        boolean isBacklogged();

        /** Returns whether a query in flight has already been abandoned on another connection. */
        boolean hasRestartedQuery();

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
            LongSupplier clock,
            Handler handler) {
        this.clock = clock;
        this.windowBytes = windowBytes;
        this.transport = transport;
        hello = new Hello(Hello.VERSION, token, options.retryRefusals(), true);
        this.handler = handler;
        nextGateway = Math.floorMod(firstGateway, getGatewayCount());
        selector = new GatewaySelector(
                this::getGatewayCount,
                this::openConnection,
                this::isMoveCheap,
                nextGateway,
                options.slowGatewayThreshold(),
                clock.getAsLong());
        long timeoutMillis =
                options.failoverTimeout().toMillis() * (getGatewayCount() == 1 ? SOLE_GATEWAY_TIMEOUT_FACTOR : 1);
        failoverTicks = (int) Math.min(Integer.MAX_VALUE, Math.max(2 * PING_TICKS, timeoutMillis / TICK_MILLIS));
    }

    /** Makes the first connection, and each after a failure, go to the gateway whose handshake ends first. */
    void preferNearestGateway() {
        prefersNearest = true;
        isHomeUndecided = true;
        concurrentHandshakeCount = Math.min(MAX_CONCURRENT_HANDSHAKES, getGatewayCount());
    }

    String getClusterId() {
        return clusterId;
    }

    boolean isConnected() {
        return current != null;
    }

    boolean hasAlternative() {
        return getGatewayCount() > 1;
    }

    /** Returns whether a second connection is open, which only {@link #onTick} closes. */
    boolean needsTicks() {
        return draining != null || selector.hasCandidates();
    }

    Refusal getLatestFailure() {
        return latestFailure;
    }

    boolean canSend() {
        return current != null && !current.window.isFull();
    }

    void send(ByteWriter frame) {
        if (current != null) {
            current.send(frame);
            selector.addSentBytes(frame.getLength());
        }
    }

    void flush() {
        if (current != null) {
            current.flush();
        }
    }

    /** Starts a handshake if there is no connection and one is due. */
    void connectIfDue() {
        for (int skipped = 0; current == null && ticksUntilNextAttempt <= 0 && skipped < getGatewayCount(); skipped++) {
            int gateway = nextGateway;
            nextGateway = (gateway + 1) % getGatewayCount();
            if (handshakes.stream().noneMatch(attempt -> attempt.gateway == gateway)) {
                concurrentHandshakeCount = Math.max(0, concurrentHandshakeCount - 1);
                ticksUntilNextAttempt = concurrentHandshakeCount > 0 ? 0 : failoverTicks;
                handshakes.add(openConnection(gateway));
            }
        }
    }

    /** Runs the timers. It is called only while some call is unanswered, so an idle client sends nothing. */
    void onTick() {
        ticksUntilNextAttempt = Math.max(0, ticksUntilNextAttempt - 1);
        for (GatewayConnection attempt : List.copyOf(handshakes)) {
            attempt.onTick();
            if (attempt.getSilentTicks() >= HANDSHAKE_TICKS) {
                attempt.onClosed("the handshake timed out");
            }
        }
        if (current != null) {
            current.onTick();
            int silentTicks = current.getSilentTicks();
            if (silentTicks == PING_TICKS) {
                current.sendPing();
            } else if ((silentTicks >> silentConnectionCount) >= failoverTicks) {
                silentConnectionCount = Math.min(silentConnectionCount + 1, MAX_TIMEOUT_DOUBLINGS);
                disconnect("no answer for " + silentTicks * TICK_MILLIS + " ms");
            }
        }
        if (draining != null && (draining.isClosed() || !handler.hasDrainingOperations())) {
            closeDraining();
        }
        GatewayConnection replacement = current == null ? null : selector.onTick(current);
        if (replacement != null) {
            moveTo(replacement);
        }
        connectIfDue();
    }

    /** Leaves the current gateway; the next connection goes to the one after it. */
    void disconnect(String reason) {
        if (current != null) {
            current.onClosed(reason);
        }
    }

    /** Leaves the current gateway, and does not return to it while another works. */
    void abandonGateway(String reason) {
        if (current != null) {
            selector.avoidGateway(current.gateway);
            disconnect(reason);
        }
    }

    void close() {
        closeHandshakes();
        closeDraining();
        selector.closeCandidates();
        if (current != null) {
            current.close();
            current = null;
        }
        transport.close();
    }

    @Override
    public void onWelcome(GatewayConnection connection, Welcome welcome) {
        clusterId = clusterId.isEmpty() ? welcome.clusterId() : clusterId;
        if (!welcome.clusterId().isEmpty() && !welcome.clusterId().equals(clusterId)) {
            connection.fail(
                    ResultCode.HISTORY_LOST,
                    "gateway " + transport.getGatewayNames().get(connection.gateway) + " has cluster_id="
                            + welcome.clusterId() + ", but this client has used cluster_id=" + clusterId
                            + "; after a restore, reconcile and create a new client");
            return;
        }
        if (welcome.ledgers().size() < ledgerCount) {
            // It would refuse operations on the newer ledgers as invalid, and they would not be retried.
            connection.onClosed("it has not learned of the newest ledger");
            return;
        }
        ledgerCount = welcome.ledgers().size();
        transport.addGateways(welcome.gateways());
        if (handshakes.remove(connection)) {
            closeHandshakes();
            adoptConnection(connection, welcome);
        } else if (connection.equals(current)) {
            handler.onWelcome(welcome);
        } else {
            selector.onCandidateWelcomed();
        }
    }

    @Override
    public void onFrame(GatewayConnection connection, int type, ByteReader body) {
        if (connection.equals(current)) {
            if (type == FrameType.RESULTS || type == FrameType.REPLY) {
                silentConnectionCount = 0;
            }
            handler.onFrame(type, body);
        } else if (connection.equals(draining) && type == FrameType.RESULTS) {
            handler.onDrainedResults(body);
        } else if (connection.equals(draining) && type == FrameType.HISTORY_MARK) {
            handler.onFrame(type, body);
        }
    }

    @Override
    public void onFailure(GatewayConnection connection, ResultCode code, String reason) {
        if (connection.equals(current) || handshakes.contains(connection)) {
            handleFailure(connection, code, reason);
        }
    }

    private int getGatewayCount() {
        return transport.getGatewayNames().size();
    }

    private GatewayConnection openConnection(int gateway) {
        return new GatewayConnection(transport, gateway, hello, windowBytes, clock, this);
    }

    private boolean isMoveCheap() {
        return draining == null && !handler.isBacklogged();
    }

    /** Returns whether a partly received frame may be the reply to a query that has been restarted. */
    boolean mayBeReceivingRestartedQuery() {
        return current != null && current.isReceivingFrame() && handler.hasRestartedQuery();
    }

    /** Like a failover, this resends every unanswered call in order before any new one. */
    private void moveTo(GatewayConnection replacement) {
        if (!handler.canResendCalls() || mayBeReceivingRestartedQuery()) {
            replacement.close();
            return;
        }
        closeDraining();
        draining = current;
        handler.onDrainStarted();
        current = replacement;
        handler.onDisconnected();
        adoptConnection(replacement, Objects.requireNonNull(replacement.getWelcome()));
    }

    private void closeDraining() {
        if (draining != null) {
            draining.close();
            draining = null;
        }
    }

    private void closeHandshakes() {
        handshakes.forEach(GatewayConnection::close);
        handshakes.clear();
    }

    private void adoptConnection(GatewayConnection attempt, Welcome welcome) {
        failures.clear();
        current = attempt;
        if (isHomeUndecided) {
            isHomeUndecided = false;
            selector.setHomeGateway(attempt.gateway);
        }
        nextGateway = (attempt.gateway + 1) % getGatewayCount();
        selector.watchConnection(() -> handler.onConnected(welcome));
    }

    private void handleFailure(GatewayConnection attempt, ResultCode code, String reason) {
        String prefix = code == ResultCode.GATEWAY_UNAVAILABLE
                ? "gateway " + transport.getGatewayNames().get(attempt.gateway) + ": "
                : "";
        latestFailure = new Refusal(code, prefix + reason);
        ticksUntilNextAttempt = 0;
        if (!handshakes.remove(attempt)) {
            selector.closeCandidates();
            current = null;
            concurrentHandshakeCount = prefersNearest ? Math.min(MAX_CONCURRENT_HANDSHAKES, getGatewayCount() - 1) : 0;
            handler.onDisconnected();
            return;
        }
        failures.put(attempt.gateway, latestFailure);
        if (failures.size() < getGatewayCount()) {
            boolean mustWait = failures.containsKey(nextGateway) || (prefersNearest && !handshakes.isEmpty());
            ticksUntilNextAttempt = mustWait ? RECONNECT_TICKS : 0;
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
}
