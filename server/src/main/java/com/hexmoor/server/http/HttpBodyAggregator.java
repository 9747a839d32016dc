package com.hexmoor.server.http;

import io.netty.buffer.CompositeByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.DecoderResult;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpMessage;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.util.concurrent.Semaphore;

/**
 * Collects a request's body, within a limit for each request and a budget for all connections. A refused request goes
 * on as a decoder failure, so that its response keeps its turn on the connection.
 */
public final class HttpBodyAggregator extends HttpObjectAggregator {
    private static final int UNBUDGETED_BYTES = 16 << 10;

    /** Marks a request that is answered with status instead of being routed. */
    static final class RefusalException extends Exception {
        private static final long serialVersionUID = 1;

        final int status;

        RefusalException(HttpResponseStatus status, String message) {
            super(message);
            this.status = status.code();
        }
    }

    private final Semaphore budget;
    private int reservedBytes;
    private boolean isOverBudget;

    public HttpBodyAggregator(int maxBodyBytes, Semaphore budget) {
        super(maxBodyBytes, true);
        this.budget = budget;
    }

    boolean holdsBudget() {
        return reservedBytes > 0;
    }

    @Override
    protected void aggregate(FullHttpMessage message, HttpContent content) throws Exception {
        super.aggregate(message, content);
        int missingBytes = message.content().readableBytes() - UNBUDGETED_BYTES - reservedBytes;
        if (missingBytes > 0 && !isOverBudget) {
            isOverBudget = !budget.tryAcquire(missingBytes);
            reservedBytes += isOverBudget ? 0 : missingBytes;
        }
        if (isOverBudget) {
            CompositeByteBuf body = (CompositeByteBuf) message.content();
            body.clear().removeComponents(0, body.numComponents());
            releaseBudget();
        }
    }

    @Override
    protected void finishAggregation(FullHttpMessage message) throws Exception {
        super.finishAggregation(message);
        if (isOverBudget) {
            message.setDecoderResult(DecoderResult.failure(new RefusalException(
                    HttpResponseStatus.SERVICE_UNAVAILABLE, "request bodies fill client_buffer_bytes; retry later")));
        }
        isOverBudget = false;
        releaseBudget();
    }

    @Override
    protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage oversized) {
        isOverBudget = false;
        releaseBudget();
        var request = new DefaultFullHttpRequest(oversized.protocolVersion(), HttpMethod.POST, "/");
        request.setDecoderResult(DecoderResult.failure(
                new RefusalException(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, describeLimit())));
        context.fireChannelRead(request);
    }

    @Override
    protected Object newContinueResponse(HttpMessage start, int maxContentLength, ChannelPipeline pipeline) {
        Object response = super.newContinueResponse(start, maxContentLength, pipeline);
        if (response instanceof FullHttpResponse refusal
                && refusal.status().equals(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE)) {
            refusal.release();
            FullHttpResponse problem =
                    HttpResponses.createProblem(HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, describeLimit());
            HttpUtil.setContentLength(problem, problem.content().readableBytes());
            HttpUtil.setKeepAlive(problem, false);
            return problem;
        }
        return response;
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) throws Exception {
        releaseBudget();
        super.handlerRemoved(context);
    }

    private String describeLimit() {
        return "the request body exceeds " + maxContentLength() + " bytes";
    }

    private void releaseBudget() {
        if (reservedBytes > 0) {
            budget.release(reservedBytes);
            reservedBytes = 0;
        }
    }
}
