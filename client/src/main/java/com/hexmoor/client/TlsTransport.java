package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Length-prefixed frames over TLS, with host name verification, on one I/O thread. */
final class TlsTransport implements GatewayTransport {
    private static final int MAX_FRAME_BYTES = 64 << 20;

    private final List<String> endpoints;
    private final @Nullable Path caFile;
    private SslContext tlsContext;
    private long caModifiedMillis;
    private final EventLoop eventLoop;
    private final boolean ownsEventLoop;
    private final BackgroundResolver resolver;

    /** Uses sharedEventLoop, or if it is null a thread that ends with this transport. */
    TlsTransport(ClientConfig config, @Nullable EventLoop sharedEventLoop) {
        this(config, sharedEventLoop, BackgroundResolver.SYSTEM);
    }

    TlsTransport(ClientConfig config, @Nullable EventLoop sharedEventLoop, BackgroundResolver resolver) {
        this.resolver = resolver;
        endpoints = new ArrayList<>(config.endpoints());
        caFile = config.caFile();
        caModifiedMillis = readCaModifiedMillis();
        tlsContext = createTlsContext(caFile);
        ownsEventLoop = sharedEventLoop == null;
        eventLoop = sharedEventLoop == null ? createEventLoop() : sharedEventLoop;
    }

    private static EventLoop createEventLoop() {
        var threads = new DefaultThreadFactory("hexmoor-client", true);
        return new MultiThreadIoEventLoopGroup(1, threads, Sockets.createIoHandlerFactory()).next();
    }

    private static SslContext createTlsContext(@Nullable Path caFile) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
            return (caFile == null ? builder : builder.trustManager(caFile.toFile())).build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new IllegalArgumentException("ca_file=" + caFile + " is not a readable file of PEM certificates", e);
        }
    }

    private long readCaModifiedMillis() {
        return caFile == null ? 0 : caFile.toFile().lastModified();
    }

    /** A new connection trusts the current content of caFile, so that a rotation of the authority needs no restart. */
    private SslContext reloadTlsContext() {
        long modifiedMillis = readCaModifiedMillis();
        if (modifiedMillis != caModifiedMillis) {
            try {
                tlsContext = createTlsContext(caFile);
                caModifiedMillis = modifiedMillis;
            } catch (IllegalArgumentException incompleteFile) {
                // The next connection reads the file again.
            }
        }
        return tlsContext;
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    @Override
    public List<String> getGatewayNames() {
        return endpoints;
    }

    /** One endpoint pins a client to its gateway, and a client that uses other addresses may not reach the advertised ones. */
    @Override
    public void addGateways(List<String> advertisedEndpoints) {
        if (endpoints.size() > 1 && !Collections.disjoint(endpoints, advertisedEndpoints)) {
            endpoints.addAll(advertisedEndpoints.stream()
                    .filter(endpoint -> !endpoints.contains(endpoint))
                    .toList());
        }
    }

    @Override
    public Connection connect(int gatewayIndex, Listener listener) {
        InetSocketAddress address = ClientConfig.parseEndpoint(endpoints.get(gatewayIndex));
        ChannelFuture connected = new Bootstrap()
                .group(eventLoop)
                .resolver(resolver)
                .channelFactory((ChannelFactory<Channel>) () -> Sockets.createChannel(eventLoop))
                .option(ChannelOption.RECVBUF_ALLOCATOR, Sockets.createReceiveAllocator())
                .option(ChannelOption.TCP_NODELAY, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        SslHandler tls = reloadTlsContext()
                                .newHandler(channel.alloc(), address.getHostString(), address.getPort());
                        var decoder =
                                new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
                        channel.pipeline()
                                .addLast(new ActivityHandler(listener), tls, decoder, new FrameHandler(listener));
                    }
                })
                .connect(address);
        connected.addListener(result -> {
            if (!result.isSuccess()) {
                eventLoop.execute(() -> listener.onClosed(describeError(result.cause())));
            }
        });
        return new TlsConnection(connected.channel());
    }

    @Override
    public void close() {
        if (ownsEventLoop) {
            eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    private static String describeError(Throwable error) {
        Throwable cause = error;
        boolean isCertificateError = false;
        while (cause.getCause() != null) {
            cause = cause.getCause();
            isCertificateError |= cause instanceof CertificateException;
        }
        return (isCertificateError ? CERTIFICATE_REJECTED : "")
                + (cause.getMessage() == null ? cause.getClass().getSimpleName() : cause.getMessage());
    }

    /** Collects the frames between two flushes in one buffer, because each write through the pipeline is costly. */
    private static final class TlsConnection implements Connection {
        private static final int INITIAL_BUFFER_BYTES = 2048;

        private final Channel channel;
        private @Nullable ByteBuf unflushedFrames;

        TlsConnection(Channel channel) {
            this.channel = channel;
        }

        @Override
        public void send(ByteWriter frame) {
            if (unflushedFrames == null) {
                unflushedFrames = channel.alloc().buffer(frame.getLength() + INITIAL_BUFFER_BYTES);
            }
            unflushedFrames.writeInt(frame.getLength()).writeBytes(frame.getArray(), 0, frame.getLength());
            if (unflushedFrames.readableBytes() >= PendingBatch.MAX_BYTES) {
                flush();
            }
        }

        @Override
        public void flush() {
            if (unflushedFrames == null) {
                return;
            }
            ByteBuf frames = unflushedFrames;
            unflushedFrames = null;
            channel.write(frames);
            // Flushing before the socket is connected would discard the first TLS record; channelActive flushes.
            if (channel.isActive()) {
                channel.flush();
            }
        }

        @Override
        public void close() {
            if (unflushedFrames != null) {
                unflushedFrames.release();
                unflushedFrames = null;
            }
            channel.close();
        }
    }

    private static final class ActivityHandler extends ChannelInboundHandlerAdapter {
        private final Listener listener;

        ActivityHandler(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            listener.onBytesReceived();
            context.fireChannelRead(bytes);
        }
    }

    private static final class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
        private final Listener listener;

        FrameHandler(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.flush();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            listener.onFrame(new ByteReader(ByteBufUtil.getBytes(frame)));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            listener.onClosed(describeError(cause));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            listener.onClosed("the gateway closed the connection");
        }
    }
}
