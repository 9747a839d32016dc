package com.hexmoor.server.process.net;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.NodeIdentity;
import com.hexmoor.server.process.NodeLoop;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.security.Principal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The I/O thread's end of a link: framing, writes and liveness. Subclasses establish who the peer is. */
abstract class LinkHandler extends ChannelInboundHandlerAdapter {
    static final long TICK_MILLIS = 1000;
    private static final long PHASE_MILLIS = 10;
    private static final int LINKS_PER_PHASE = 10;
    private static final int READS_PER_ACK_MODE_RESET = 32;

    final Transport transport;
    final Channel channel;
    final EventLoop eventLoop;
    final FrameDecoder decoder;
    private final List<ByteBuf> unsentFrames = new ArrayList<>();
    private @Nullable SocketLink link;
    private @Nullable Future<?> ticker;
    private long simulatedDelayMicros;
    private int readCount;
    private boolean isWritable;
    private boolean isClosed;
    private boolean hasWrittenInTick;
    private String closeReason = "the connection was closed";

    /** Counted in ticks and not by the clock, so that a pause of this process is not blamed on its peers. */
    int silentTicks;

    LinkHandler(Transport transport, Channel channel, EventLoop eventLoop, boolean isAccepted, int maxFrameBytes) {
        this.transport = transport;
        this.channel = channel;
        this.eventLoop = eventLoop;

        decoder = new FrameDecoder(maxFrameBytes, isAccepted, this::onFrame);
    }

    /** Creates the link of an accepted connection, from or for its first frame. */
    void onFirstFrame(byte[] frame) {
        throw new IllegalStateException("an outgoing connection has its link from the start");
    }

    void onClosed(String reason) {}

    /** Sees the first message that the node sends on the link, on the node thread. */
    void onFirstSend(ByteReader message) {}

    final SocketLink createLink(int peer, ManagedLink.Listener listener, boolean isAccepted) {
        link = new SocketLink(transport, this, peer, listener, isAccepted);
        simulatedDelayMicros = transport.getSimulatedDelayMicros(peer);
        return link;
    }

    /** Returns the node that the peer's verified certificate names, or throws MalformedDataException. */
    final NodeConfig authenticatePeer() {
        try {
            Principal subject = channel.pipeline()
                    .get(SslHandler.class)
                    .engine()
                    .getSession()
                    .getPeerPrincipal();
            NodeConfig node = NodeIdentity.findNode(transport.getCluster(), subject);
            if (node == null) {
                throw new MalformedDataException("certificate subject " + subject + " is no node of this cluster");
            }
            return node;
        } catch (SSLPeerUnverifiedException e) {
            throw new MalformedDataException("the peer has no certificate: " + e.getMessage());
        }
    }

    final boolean hasLink() {
        return link != null;
    }

    /** Starts the ticks, in phase with those of a few other links: one wakeup serves them, and their pings are no burst. */
    final void start() {
        long phaseMillis = transport.getCounters().openLinks.sum() / LINKS_PER_PHASE * PHASE_MILLIS;
        long delayMillis = TICK_MILLIS - Math.floorMod(NodeLoop.getNanoTime() / 1_000_000 - phaseMillis, TICK_MILLIS);
        ticker = eventLoop.scheduleWithFixedDelay(this::onTick, delayMillis, TICK_MILLIS, TimeUnit.MILLISECONDS);
        transport.getCounters().openLinks.increment();
        channel.closeFuture().addListener(_ -> runOnEventLoop(this::releaseResources));
    }

    /** Sends the frames that waited for the peer's authentication, and all later ones at once. */
    final void enableWrites() {
        isWritable = true;
        writeUnsentFrames();
    }

    /** Takes ownership of frames. Thread-safe, like {@link #close}. */
    final void write(List<ByteBuf> frames) {
        runOnEventLoop(() -> {
            unsentFrames.addAll(frames);
            writeUnsentFrames();
        });
    }

    final void close() {
        runOnEventLoop(() -> fail("this node closed the link"));
    }

    final void fail(String reason) {
        if (!isClosed) {
            closeReason = reason;
            releaseResources();
            if (channel.isRegistered()) {
                channel.close();
            }
        }
    }

    /** Pings a node that got nothing in the last tick, and closes the link to one that has been silent too long. */
    void onTick() {
        if (channel.config().isAutoRead() && ++silentTicks > transport.getTimeoutTicks()) {
            fail("the peer was silent for link_timeout_millis");
        } else if (isWritable && !hasWrittenInTick) {
            channel.writeAndFlush(channel.alloc().directBuffer(Integer.BYTES).writeInt(0));
        }
        hasWrittenInTick = false;
    }

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        try {
            if (!isClosed) {
                silentTicks = 0;
                decoder.decode(input);
            }
        } finally {
            input.release();
        }
    }

    /**
     * Linux acknowledges every message of a one-way stream with a packet of its own, or every second one with delayed
     * acknowledgements. It leaves that mode when a link idles; see journal/sequencing-latency.md.
     */
    @Override
    public final void channelReadComplete(ChannelHandlerContext context) {
        if (readCount++ % READS_PER_ACK_MODE_RESET == 0 && channel.isActive()) {
            channel.config().setOption(EpollChannelOption.TCP_QUICKACK, false);
        }
    }

    void onFrame(byte[] frame) {
        SocketLink target = link;
        if (target == null) {
            onFirstFrame(frame);
        } else if (simulatedDelayMicros == 0) {
            postFrame(target, frame);
        } else {
            runAfterSimulatedDelay(() -> postFrame(target, frame));
        }
    }

    /** The event loop runs such tasks in the order of the calls. */
    private void runAfterSimulatedDelay(Runnable task) {
        if (simulatedDelayMicros == 0 || eventLoop.isShuttingDown()) {
            task.run();
        } else {
            eventLoop.schedule(task, simulatedDelayMicros, TimeUnit.MICROSECONDS);
        }
    }

    private void postFrame(SocketLink target, byte[] frame) {
        InboundThrottle throttle = transport.getThrottle();
        throttle.onReceived(channel, frame.length);
        transport.getCounters().receivedMessages.increment();
        transport.getCounters().receivedBytes.add(frame.length);
        transport.getLoop().post(() -> {
            throttle.onDelivered(frame.length);
            target.deliver(frame);
        });
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            transport.reportFatalError(cause);
        }
        fail(cause.toString());
    }

    private void writeUnsentFrames() {
        SocketLink sender = link;
        if (sender == null || unsentFrames.isEmpty() || !(isWritable || isClosed)) {
            return;
        }
        long byteCount = 0;
        for (ByteBuf frame : unsentFrames) {
            byteCount += SocketLink.measureBuffer(frame);
        }
        long writtenBytes = byteCount;
        if (isClosed) {
            unsentFrames.forEach(ByteBuf::release);
            unsentFrames.clear();
            sender.onWritten(writtenBytes);
            return;
        }
        ByteBuf lastFrame = unsentFrames.removeLast();
        unsentFrames.forEach(channel::write);
        unsentFrames.clear();
        hasWrittenInTick = true;
        channel.writeAndFlush(lastFrame).addListener(write -> {
            sender.onWritten(writtenBytes);
            if (!write.isSuccess()) {
                fail(write.cause().toString());
            }
        });
    }

    private void releaseResources() {
        if (isClosed) {
            return;
        }
        isClosed = true;
        if (ticker != null) {
            ticker.cancel(false);
            transport.getCounters().openLinks.decrement();
        }
        decoder.release();
        writeUnsentFrames();
        if (link != null) {
            runAfterSimulatedDelay(link::postClose);
        }
        onClosed(closeReason);
    }

    final void runOnEventLoop(Runnable task) {
        if (eventLoop.inEventLoop()) {
            task.run();
        } else if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(task);
        }
    }
}
