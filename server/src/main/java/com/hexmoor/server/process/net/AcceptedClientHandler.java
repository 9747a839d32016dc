package com.hexmoor.server.process.net;

import com.hexmoor.server.runtime.Link;
import io.netty.channel.Channel;
import java.util.concurrent.Semaphore;

/** A connection to a gateway's client port. The gateway authenticates it, and clients send their own pings. */
final class AcceptedClientHandler extends LinkHandler {
    /** The time allowed for the handshake and the first frame, and for any frame that holds buffer budget. */
    private static final int FRAME_TIMEOUT_TICKS = 15;

    private final ManagedLink.Listener listener;
    private int incompleteFrameTicks;

    AcceptedClientHandler(Transport transport, Channel channel, ManagedLink.Listener listener, Semaphore budget) {
        super(transport, channel, channel.eventLoop(), true, budget);
        this.listener = listener;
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
        if ((!hasLink() || holdsBudget())
                && channel.config().isAutoRead()
                && ++incompleteFrameTicks > FRAME_TIMEOUT_TICKS) {
            fail("a frame stayed incomplete for " + FRAME_TIMEOUT_TICKS + " s");
        }
    }
}
