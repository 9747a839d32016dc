package com.hexmoor.server.process.http;

import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.net.ConnectionTable;
import com.hexmoor.server.process.net.RemainderCompactor;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.util.ReferenceCountUtil;
import java.lang.System.Logger.Level;
import java.time.Instant;
import java.util.Date;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Routes the requests of one HTTP connection, one at a time. It reads from the socket only what a route has asked for,
 * and closes the connection when it stalls.
 */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final long TICK_SECONDS = 10;
    private static final int IDLE_TIMEOUT_TICKS = 12;
    private static final int BODY_TIMEOUT_TICKS = 3;

    /** Below the time that a stopping gateway waits for its connections. */
    private static final long LINGER_SECONDS = 2;

    /** What a connection reads before the others on its I/O thread have their turn. */
    private static final int MAX_READ_BYTES = 64 << 10;

    /** The kernel would otherwise hold megabytes for each connection, outside the budget and the bandwidth. */
    static final int SOCKET_BUFFER_BYTES = 128 << 10;

    private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)^https?://[^/?]*/?");

    private enum State {
        IDLE,
        /** A route has the request. */
        ROUTING,
        WRITING
    }

    private final Channel channel;
    private final HttpRoutes routes;
    private final HttpResources resources;
    private final EventLog log;
    private final HttpInput input;
    private State state = State.IDLE;
    private @Nullable HttpExchange exchange;

    /** Whether the latest request's body has been read or discarded to its end. */
    private boolean isBodyConsumed = true;

    private boolean awaitsContinue;

    /** Closing a socket with unread input resets it, which can destroy the response before the client reads it. */
    private boolean closesAfterBody;

    private boolean hasPrincipal;
    private boolean isDraining;
    private boolean isLingering;
    private boolean hasRecentInput;
    private boolean hasDroppedMessages;
    private boolean isInputEnded;
    private boolean isBodyDropped;
    private boolean isConsumingInput;
    private boolean isReadPaused;
    private long readDelayNanos;
    private int idleTicks;

    private HttpConnection(Channel channel, HttpRoutes routes, HttpResources resources, EventLog log) {
        this.channel = channel;
        this.routes = routes;
        this.resources = resources;
        this.log = log;
        input = new HttpInput(resources.budget);
    }

    public static void install(Channel channel, HttpRoutes routes, HttpResources resources, EventLog log) {
        var connection = new HttpConnection(channel, routes, resources, log);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        channel.config().setOption(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES);
        channel.config().setOption(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES);
        channel.config()
                .setRecvByteBufAllocator(
                        new AdaptiveRecvByteBufAllocator(2048, 8192, MAX_READ_BYTES).maxMessagesPerRead(1));
        // The request decoder is added by itself, because HttpServerCodec would hide its decoder's buffer, and reset a
        // connection with many pipelined requests.
        RemainderCompactor.addDecoder(
                channel.pipeline(),
                new HttpRequestDecoder(new HttpDecoderConfig()
                        .setMaxChunkSize(MAX_READ_BYTES)
                        .setHeadersFactory(RequestHeaders.FACTORY)
                        .setTrailersFactory(RequestHeaders.FACTORY)));
        channel.pipeline().addLast(new HttpResponseEncoder(), connection);
        Future<?> ticker = channel.eventLoop()
                .scheduleWithFixedDelay(connection::closeIfStalled, TICK_SECONDS, TICK_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> ticker.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (isInputEnded) {
            hasDroppedMessages = true;
            ReferenceCountUtil.release(message);
        } else {
            input.add((HttpObject) message);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        hasRecentInput = isLingering;
        consumeInput();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            isInputEnded = true;
            consumeInput();
        } else if (ConnectionTable.DRAIN_EVENT.equals(event)) {
            isDraining = true;
            if (state == State.IDLE) {
                closesAfterBody = true;
                consumeInput();
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        dropInput();
        consumeInput();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        log.log(cause instanceof Error ? Level.ERROR : Level.DEBUG, "http_connection_failed", "cause", cause);
        channel.close();
    }

    private void consumeInput() {
        if (isConsumingInput) {
            return;
        }
        isConsumingInput = true;
        while (!input.isEmpty() && canConsumeInput()) {
            HttpObject message = input.remove();
            consumeMessage(message);
            ReferenceCountUtil.release(message);
        }
        isConsumingInput = false;
        if (closesAfterBody && isBodyConsumed) {
            dropInput();
        }
        limitInput();
        if (isInputEnded && input.isEmpty()) {
            if (state == State.IDLE) {
                closeAfterOutput();
            } else {
                getExchange()
                        .failBody(
                                isBodyDropped
                                        ? new HexmoorException(
                                                ResultCode.OVERLOADED,
                                                "queued input fills its share of client_buffer_bytes")
                                        : new HexmoorException(
                                                ResultCode.INVALID_REQUEST, "the request body is incomplete"));
            }
        } else if (!isBodyConsumed && readDelayNanos > 0 && !isReadPaused) {
            isReadPaused = true;
            channel.eventLoop().schedule(this::resumeReading, readDelayNanos, TimeUnit.NANOSECONDS);
        }
        readDelayNanos = 0;
        updateAutoRead();
    }

    /** A client that pipelines may still be sending, so its input is discarded until it closes, pauses, or the idle timeout passes. */
    private void closeAfterOutput() {
        // During a drain, a request can also arrive later, while the kernel still sends a recent response.
        boolean expectsInput = hasDroppedMessages || (isDraining && exchange != null && idleTicks <= 1);
        if (!expectsInput || !(channel instanceof DuplexChannel socket) || socket.isInputShutdown()) {
            channel.close();
        } else if (!isLingering) {
            isLingering = true;
            socket.shutdownOutput();
            Future<?> timeout = channel.eventLoop()
                    .scheduleWithFixedDelay(
                            this::closeIfInputStopped, LINGER_SECONDS, LINGER_SECONDS, TimeUnit.SECONDS);
            channel.closeFuture().addListener(_ -> timeout.cancel(false));
        }
    }

    private void closeIfInputStopped() {
        if (!hasRecentInput) {
            channel.close();
        }
        hasRecentInput = false;
    }

    private boolean canConsumeInput() {
        return isBodyConsumed
                ? state == State.IDLE && !closesAfterBody
                : state != State.ROUTING || getExchange().isReadingBody();
    }

    private void resumeReading() {
        isReadPaused = false;
        updateAutoRead();
    }

    private void updateAutoRead() {
        channel.config().setAutoRead(isLingering || (input.isEmpty() && !isReadPaused && !isInputEnded));
    }

    /** Drops the pipelined requests if the input exceeds the budget, and then the current body if it still does. */
    private void limitInput() {
        boolean isBodyReserved = exchange != null && exchange.isBodyReserved();
        if (!input.tryReserveMemory(isBodyReserved)) {
            isInputEnded = true;
            hasDroppedMessages = true;
            input.removeLaterRequests();
            if (!input.tryReserveMemory(isBodyReserved)) {
                isBodyDropped = true;
                dropInput();
            }
        }
    }

    /** Ignores all further input, so that the connection closes after the current response. */
    private void dropInput() {
        isInputEnded = true;
        hasDroppedMessages |= !input.isEmpty();
        input.clear();
    }

    private void consumeMessage(HttpObject message) {
        Throwable failure = message.decoderResult().cause();
        RuntimeException malformed = null;
        if (failure != null) {
            malformed = createDecodingRefusal(failure);
            // The decoder discards the rest of the request without emitting a message.
            hasDroppedMessages = true;
            dropInput();
        }
        isBodyConsumed = message instanceof LastHttpContent;
        if (message instanceof HttpRequest request) {
            startExchange(request, malformed);
        } else if (malformed != null) {
            getExchange().failBody(malformed);
        } else {
            consumeContent((HttpContent) message, getExchange());
        }
    }

    private static RuntimeException createDecodingRefusal(Throwable failure) {
        String message = "malformed HTTP request: " + failure.getMessage();
        return failure instanceof TooLongHttpHeaderException
                ? new HttpExchange.RefusalException(HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE, message)
                : new HexmoorException(ResultCode.INVALID_REQUEST, message);
    }

    private void consumeContent(HttpContent content, HttpExchange target) {
        awaitsContinue = false;
        if (!isBodyConsumed) {
            readDelayNanos = target.chargeContent(content.content().readableBytes());
        }
        target.addContent(content);
    }

    private void startExchange(HttpRequest request, @Nullable RuntimeException malformed) {
        if (!request.uri().startsWith("/")) {
            request.setUri(ABSOLUTE_TARGET.matcher(request.uri()).replaceFirst("/"));
        }
        exchange = new HttpExchange(channel, request, resources, this::onBodyRequested);
        state = State.ROUTING;
        idleTicks = 0;
        awaitsContinue = HttpUtil.is100ContinueExpected(request);
        CompletableFuture<HttpExchange> decoded = malformed == null
                ? CompletableFuture.completedFuture(exchange)
                : CompletableFuture.failedFuture(malformed);
        decoded.thenCompose(routes::handle)
                .exceptionally(this::createErrorResponse)
                .thenAccept(this::respond);
    }

    private void onBodyRequested() {
        if (awaitsContinue) {
            awaitsContinue = false;
            channel.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        consumeInput();
    }

    private FullHttpResponse createErrorResponse(Throwable error) {
        return switch (error.getCause()) {
            case HexmoorException expected -> JsonResponses.createProblem(expected);
            case HttpExchange.RefusalException refusal -> refusal.createProblem();
            case null, default -> {
                log.log(Level.ERROR, "http_request_failed", "cause", error);
                yield HttpResponses.createProblem(HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the node's log");
            }
        };
    }

    private void respond(FullHttpResponse response) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> respond(response));
            return;
        }
        HttpExchange answered = getExchange();
        HttpRequest request = answered.getRequest();
        try {
            answered.setResponseBytes(response.content().readableBytes());
        } catch (HexmoorException e) {
            respond(JsonResponses.createProblem(e));
            return;
        }
        state = State.WRITING;
        idleTicks = 0;
        // The connection closes if 100 Continue is outstanding, because a client that was not told to continue may or
        // may not send its body.
        boolean keepAlive = HttpUtil.isKeepAlive(request)
                && resources.allowsKeepAlive()
                && !isDraining
                && !awaitsContinue
                && !(isInputEnded && input.isEmpty());
        response.headers().set(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())));
        HttpUtil.setContentLength(response, response.content().readableBytes());
        HttpUtil.setKeepAlive(response.headers(), request.protocolVersion(), keepAlive);
        if (request.method().equals(HttpMethod.HEAD)) {
            response.content().clear();
        }
        channel.writeAndFlush(response).addListener(write -> {
            answered.releaseMemory();
            if (hasPrincipal && answered.isAnonymous()) {
                // The connection becomes anonymous, because requests without a valid token would otherwise keep a
                // principal's slot after a revocation.
                ConnectionTable.setOwner(channel, ConnectionTable.ANONYMOUS);
            }
            hasPrincipal = !answered.isAnonymous();
            state = State.IDLE;
            closesAfterBody = !keepAlive || isDraining;
            if (awaitsContinue || !write.isSuccess()) {
                dropInput();
            }
            consumeInput();
        });
    }

    private void closeIfStalled() {
        boolean isReadingBody = state == State.ROUTING && getExchange().isReadingBody();
        if ((state != State.ROUTING || isReadingBody)
                && ++idleTicks > (isReadingBody ? BODY_TIMEOUT_TICKS : IDLE_TIMEOUT_TICKS)) {
            channel.close();
        }
    }

    private HttpExchange getExchange() {
        return Objects.requireNonNull(exchange, "the decoder emits a request before its content");
    }
}
