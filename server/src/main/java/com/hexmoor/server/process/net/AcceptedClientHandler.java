package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.FrameType;
import com.hexmoor.protocol.frame.Welcome;
import com.hexmoor.server.runtime.Link;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.DuplexChannel;

/** A connection to a gateway's client port. The gateway authenticates it, and clients send their own pings. */
final class AcceptedClientHandler extends LinkHandler {
    /** The time allowed for the handshake and the first frame, and for any frame that holds buffer budget. */
    private static final int FRAME_TIMEOUT_TICKS = 15;

    private final ManagedLink.Listener listener;
    private final BufferBudget budget;
    private int incompleteFrameTicks;

    AcceptedClientHandler(Transport transport, Channel channel, ManagedLink.Listener listener, BufferBudget budget) {
        super(transport, channel, channel.eventLoop(), true, FrameLimits.MAX_CLIENT_FRAME_BYTES);
        this.budget = budget;
        this.listener = listener;
        decoder.setReservation(budget.createReservation(ConnectionTable.ANONYMOUS));
    }

    /** From WELCOME on, the connection and its buffers count toward its principal's share. */
    @Override
    void onFirstSend(ByteReader message) {
        if (message.readByte() == FrameType.WELCOME) {
            String principal = Welcome.decode(message).principal();
            runOnEventLoop(() -> setPrincipal(principal));
        }
    }

    /** Leaves the closing to the client: with unread input it would reset the connection, and discard the last replies. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (ConnectionTable.DRAIN_EVENT.equals(event)) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
        }
    }

    private void setPrincipal(String principal) {
        ConnectionTable.setOwner(channel, principal);
        try {
            decoder.setReservation(budget.createReservation(principal));
        } catch (MalformedDataException e) {
            fail(e.toString());
        }
    }

    @Override
    void onFirstFrame(byte[] frame) {
        createLink(Link.CLIENT, listener, true);
        enableWrites();
        onFrame(frame);
    }

    @Override
    void onFrame(byte[] frame) {
        incompleteFrameTicks = 0;
        super.onFrame(frame);
    }

    @Override
    void onTick() {
        if ((!hasLink() || decoder.holdsBudget())
                && channel.config().isAutoRead()
                && ++incompleteFrameTicks > FRAME_TIMEOUT_TICKS) {
            fail("a frame stayed incomplete for " + FRAME_TIMEOUT_TICKS + " s");
        }
    }
}
