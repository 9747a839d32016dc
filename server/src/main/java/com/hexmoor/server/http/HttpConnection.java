package com.hexmoor.server.http;

import com.hexmoor.server.process.EventLog;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Routes the requests of one HTTP connection, one at a time, and closes the connection when it stalls. */
public final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final long TICK_SECONDS = 10;
    private static final int IDLE_TIMEOUT_TICKS = 12;
    private static final int BODY_TIMEOUT_TICKS = 3;

    private final Channel channel;
    private final HttpBodyAggregator aggregator;
    private final HttpRoutes routes;
    private final EventLog log;
    private final Queue<FullHttpRequest> pipelinedRequests = new ArrayDeque<>(1);
    private boolean isRouting;
    private boolean isWriting;
    private int idleTicks;
    private int bodyTicks;

    private HttpConnection(Channel channel, HttpBodyAggregator aggregator, HttpRoutes routes, EventLog log) {
        this.channel = channel;
        this.aggregator = aggregator;
        this.routes = routes;
        this.log = log;
    }

    public static void install(Channel channel, HttpBodyAggregator aggregator, HttpRoutes routes, EventLog log) {
        var connection = new HttpConnection(channel, aggregator, routes, log);
        var codec = new HttpServerCodec(new HttpDecoderConfig().setMaxChunkSize(256 << 10));
        channel.pipeline().addLast(codec, aggregator, connection);
        Future<?> ticker = channel.eventLoop()
                .scheduleWithFixedDelay(connection::closeIfStalled, TICK_SECONDS, TICK_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> ticker.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        bodyTicks = 0;
        if (isRouting || isWriting) {
            pipelinedRequests.add((FullHttpRequest) message);
            channel.config().setAutoRead(false);
        } else {
            route((FullHttpRequest) message);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        pipelinedRequests.forEach(FullHttpRequest::release);
        pipelinedRequests.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        log.log(cause instanceof Error ? Level.ERROR : Level.DEBUG, "http_connection_failed", "cause", cause);
        channel.close();
    }

    private void route(FullHttpRequest request) {
        isRouting = true;
        Throwable failure = request.decoderResult().cause();
        boolean keepAlive = HttpUtil.isKeepAlive(request);
        HttpVersion version = request.protocolVersion();
        try {
            switch (failure) {
                case null -> routes.handle(request, response -> respond(response, version, keepAlive));
                case HttpBodyAggregator.RefusalException refusal ->
                    respond(
                            HttpResponses.createProblem(
                                    HttpResponseStatus.valueOf(refusal.status), String.valueOf(refusal.getMessage())),
                            version,
                            keepAlive);
                default ->
                    respond(
                            HttpResponses.createProblem(
                                    HttpResponseStatus.BAD_REQUEST, "malformed HTTP request: " + failure.getMessage()),
                            version,
                            false);
            }
        } catch (RuntimeException e) {
            log.log(Level.ERROR, "http_request_failed", "method", request.method(), "cause", e);
            respond(
                    HttpResponses.createProblem(HttpResponseStatus.INTERNAL_SERVER_ERROR, "see the node's log"),
                    version,
                    false);
        } finally {
            request.release();
        }
    }

    private void respond(FullHttpResponse response, HttpVersion requestVersion, boolean keepAlive) {
        if (!channel.eventLoop().inEventLoop()) {
            channel.eventLoop().execute(() -> respond(response, requestVersion, keepAlive));
            return;
        }
        isRouting = false;
        isWriting = true;
        idleTicks = 0;
        HttpUtil.setContentLength(response, response.content().readableBytes());
        HttpUtil.setKeepAlive(response.headers(), requestVersion, keepAlive);
        channel.writeAndFlush(response).addListener(write -> {
            if (!keepAlive || !write.isSuccess()) {
                channel.close();
            } else if (pipelinedRequests.isEmpty()) {
                isWriting = false;
            } else {
                channel.eventLoop().execute(this::routePipelinedRequest);
            }
        });
    }

    private void routePipelinedRequest() {
        isWriting = false;
        FullHttpRequest request = pipelinedRequests.poll();
        if (request != null) {
            route(request);
        }
        channel.config().setAutoRead(pipelinedRequests.isEmpty());
    }

    private void closeIfStalled() {
        if (!isRouting
                && (++idleTicks > IDLE_TIMEOUT_TICKS
                        || (aggregator.holdsBudget() && ++bodyTicks > BODY_TIMEOUT_TICKS))) {
            channel.close();
        }
    }
}
