package com.hexmoor.server.process.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;

/**
 * Answers HTTP requests. The server around it handles TLS, body and connection limits, keep-alive, Content-Length and
 * pipelining (one request of a connection at a time), and turns an exception into a problem document.
 */
public interface HttpRoutes {
    HttpRoutes NOT_FOUND = _ -> CompletableFuture.completedFuture(
            HttpResponses.createProblem(HttpResponseStatus.NOT_FOUND, "this node has no such route"));

    /** Handles a request whose headers have arrived, on the connection's I/O thread and without blocking. */
    CompletableFuture<FullHttpResponse> handle(HttpExchange exchange);
}
