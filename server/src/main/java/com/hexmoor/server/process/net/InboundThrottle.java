package com.hexmoor.server.process.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Stops reading from sockets while too many received bytes wait for the node thread, so that TCP pushes back. */
public final class InboundThrottle {
    /** Approximates the heap that a queued message needs beyond its bytes. */
    private static final int MESSAGE_OVERHEAD_BYTES = 96;

    private final long maxBytes;
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Queue<Channel> pausedChannels = new ConcurrentLinkedQueue<>();

    InboundThrottle(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    public long getWaitingBytes() {
        return waitingBytes.get();
    }

    /** Must precede posting the message, so that its {@link #onDelivered} sees the paused channel. */
    void onReceived(Channel channel, int length) {
        if (waitingBytes.addAndGet(length + MESSAGE_OVERHEAD_BYTES) > maxBytes
                && channel.config().isAutoRead()) {
            channel.config().setAutoRead(false);
            pausedChannels.add(channel);
        }
    }

    void onDelivered(int length) {
        if (waitingBytes.addAndGet(-length - MESSAGE_OVERHEAD_BYTES) <= maxBytes / 2) {
            Channel channel;
            while ((channel = pausedChannels.poll()) != null) {
                ChannelConfig config = channel.config();
                channel.eventLoop().execute(() -> config.setAutoRead(true));
            }
        }
    }
}
