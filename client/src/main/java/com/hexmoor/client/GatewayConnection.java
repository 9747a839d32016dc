package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Hello;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.ReplyFrame;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.RequestFrame;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.protocol.model.ResultCode;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One connection to a gateway, from its handshake on, and the probes that measure it. */
final class GatewayConnection implements GatewayTransport.Listener {
    /** Probes have request ids above this, and calls below. */
    static final long PROBE_ID_BASE = 1L << 48;

    private static final int PROBE_TIMEOUT_MILLIS = 2000;

    /** Receives a connection's events. */
    interface Owner {
        void onWelcome(GatewayConnection connection, Welcome welcome);

        void onFrame(GatewayConnection connection, int type, ByteReader body);

        /** The connection has failed and is closed. */
        void onFailure(GatewayConnection connection, ResultCode code, String reason);
    }

    final int gateway;
    final SendWindow window;
    private final GatewayTransport.Connection transport;
    private final Owner owner;
    private final LongSupplier clock;
    private @Nullable Welcome welcome;
    private boolean isClosed;
    private boolean hasPartialFrame;
    private int silentTicks;
    private long sentProbeId = PROBE_ID_BASE;
    private long repliedProbeId = PROBE_ID_BASE;
    private long successfulProbeId = PROBE_ID_BASE;
    private int probeTicks;
    private long probeStartNanos;
    private long probeEndNanos;

    GatewayConnection(
            GatewayTransport gateways, int gateway, Hello hello, int windowBytes, LongSupplier clock, Owner owner) {
        this.clock = clock;
        this.gateway = gateway;
        this.owner = owner;
        window = new SendWindow(windowBytes);
        transport = gateways.connect(gateway, this);
        var frame = new ByteWriter();
        hello.encode(frame);
        transport.send(frame);
        transport.flush();
    }

    @Nullable
    Welcome getWelcome() {
        return welcome;
    }

    boolean isClosed() {
        return isClosed;
    }

    int getSilentTicks() {
        return silentTicks;
    }

    /** Returns whether a frame is arriving, behind which a probe's reply waits. */
    boolean isReceivingFrame() {
        return hasPartialFrame && silentTicks < GatewayConnector.PING_TICKS;
    }

    /** Returns how long the latest probe took, or has taken so far together with the failed ones before it. */
    int getProbeTicks() {
        return probeTicks;
    }

    /** Returns how long the latest probe took, or its age if it has not succeeded. */
    long getProbeNanos() {
        return (hasLatestProbeSucceeded() ? probeEndNanos : clock.getAsLong()) - probeStartNanos;
    }

    boolean isProbeInFlight() {
        return repliedProbeId < sentProbeId;
    }

    boolean hasProbeSucceeded(long probeId) {
        return successfulProbeId >= probeId;
    }

    boolean hasLatestProbeSucceeded() {
        return hasProbeSucceeded(sentProbeId);
    }

    void onTick() {
        silentTicks++;
        probeTicks += hasLatestProbeSucceeded() ? 0 : 1;
    }

    void send(ByteWriter frame) {
        transport.send(frame);
        if (window.addFrame(frame.getLength())) {
            sendPing();
        }
    }

    void sendPing() {
        window.addPing();
        transport.send(new ByteWriter(1).writeByte(FrameType.PING));
    }

    /** Reads the sequencer's position, which crosses the gateway's links on both sides and depends on no ledger. Returns the probe's id. */
    long sendProbe() {
        probeTicks = hasLatestProbeSucceeded() ? 0 : probeTicks;
        probeStartNanos = clock.getAsLong();
        var frame = new ByteWriter(16);
        new RequestFrame(++sentProbeId, PROBE_TIMEOUT_MILLIS, new Request.ReadPosition()).encode(frame);
        transport.send(frame);
        transport.flush();
        return sentProbeId;
    }

    void flush() {
        transport.flush();
    }

    void close() {
        if (!isClosed) {
            isClosed = true;
            transport.close();
        }
    }

    @Override
    public void onFrame(ByteReader frame) {
        if (isClosed) {
            return;
        }
        silentTicks = 0;
        hasPartialFrame = false;
        try {
            int type = frame.readByte();
            if (type == FrameType.GOODBYE) {
                Reply.Failure failure = Reply.Failure.decodeBody(frame);
                fail(ResultCode.fromError(failure.code()), failure.message());
            } else if (type == FrameType.WELCOME) {
                welcome = Welcome.decode(frame);
                owner.onWelcome(this, welcome);
            } else if (welcome != null && !(type == FrameType.REPLY && handleProbeReply(frame))) {
                if (type == FrameType.PONG) {
                    window.onPong();
                }
                owner.onFrame(this, type, frame);
            }
        } catch (MalformedDataException e) {
            onClosed("malformed frame: " + e.getMessage());
        }
    }

    @Override
    public void onBytesReceived() {
        hasPartialFrame = true;
        silentTicks = 0;
    }

    @Override
    public void onClosed(String reason) {
        fail(ResultCode.GATEWAY_UNAVAILABLE, reason);
    }

    /** Returns false, and consumes nothing, if reply answers a call. */
    private boolean handleProbeReply(ByteReader reply) {
        long id = new ByteReader()
                .wrap(reply.getArray(), reply.getOffset(), reply.getRemaining())
                .readVarint();
        if (id <= PROBE_ID_BASE) {
            return false;
        }
        repliedProbeId = Math.max(repliedProbeId, id);
        probeEndNanos = id == sentProbeId ? clock.getAsLong() : probeEndNanos;
        // Any other refusal is about the principal, and would be the same on every gateway.
        boolean hasFailed = ReplyFrame.decode(reply).reply() instanceof Reply.Failure failure
                && (failure.code() == ErrorCode.TIMEOUT
                        || failure.code() == ErrorCode.SEQUENCER_UNAVAILABLE
                        || failure.equals(Reply.Failure.SHUTTING_DOWN));
        successfulProbeId = hasFailed ? successfulProbeId : Math.max(successfulProbeId, id);
        return true;
    }

    void fail(ResultCode code, String reason) {
        if (!isClosed) {
            close();
            owner.onFailure(this, code, reason);
        }
    }
}
