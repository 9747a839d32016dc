package com.hexmoor.server.http;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.function.Consumer;

/**
 * Answers HTTP requests. The server around it handles TLS, body and connection limits, keep-alive, Content-Length and
 * pipelining (one request of a connection at a time), and turns an exception into status 500.
 */
public interface HttpRoutes {
    HttpRoutes NOT_FOUND = (_, respond) ->
            respond.accept(HttpResponses.createProblem(HttpResponseStatus.NOT_FOUND, "this node has no such route"));

    /**
     * Handles request on the connection's I/O thread, without blocking.
     *
     * @param request released when this method returns
     * @param respond to be called exactly once, from any thread
     */
    void handle(FullHttpRequest request, Consumer<FullHttpResponse> respond);
}
