package com.hexmoor.server.process.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Builders of complete HTTP responses. */
public final class HttpResponses {
    /** Carries the cluster id. A request that returns it has no effect on another cluster. */
    public static final String CLUSTER_HEADER = "Hexmoor-Cluster";

    private HttpResponses() {}

    public static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, byte[] body) {
        return createResponse(status, contentType, Unpooled.wrappedBuffer(body));
    }

    static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, ByteBuf body) {
        var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, body);
        response.headers().set(HttpHeaderNames.CONTENT_TYPE, contentType);
        return response;
    }

    /** Answers OPTIONS, or a method that the path lacks. methods are those of the path's routes. */
    public static FullHttpResponse describeMethods(HttpMethod requested, List<HttpMethod> methods) {
        String allowed = methods.stream()
                .map(method -> method.equals(HttpMethod.GET) ? "GET, HEAD" : method.name())
                .collect(Collectors.joining(", ", "", ", OPTIONS"));
        FullHttpResponse response = requested.equals(HttpMethod.OPTIONS)
                ? new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK)
                : createProblem(HttpResponseStatus.METHOD_NOT_ALLOWED, "this path allows only " + allowed);
        response.headers().set(HttpHeaderNames.ALLOW, allowed);
        return response;
    }

    /** Returns an RFC 9457 problem document. */
    public static FullHttpResponse createProblem(HttpResponseStatus status, String detail) {
        return createProblem(status, detail, null);
    }

    /** Returns a problem document with the extension member "code", unless code is null. */
    public static FullHttpResponse createProblem(HttpResponseStatus status, String detail, @Nullable String code) {
        ObjectNode body = JsonNodeFactory.instance
                .objectNode()
                .put("type", "about:blank")
                .put("title", status.reasonPhrase())
                .put("status", status.code())
                .put("detail", detail);
        if (code != null) {
            body.put("code", code);
        }
        FullHttpResponse response = createResponse(
                status, "application/problem+json", body.toString().getBytes(StandardCharsets.UTF_8));
        if (status.equals(HttpResponseStatus.UNAUTHORIZED)) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return response;
    }
}
