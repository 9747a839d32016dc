package com.hexmoor.server.gateway.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One method on one path.
 *
 * @param segments the path's segments; one in braces is a parameter
 * @param queryNames the query parameters that it accepts, besides timeout_ms
 */
record Route(HttpMethod method, List<String> segments, Handler handler, List<String> queryNames) {
    /** Answers a request. */
    interface Handler {
        CompletableFuture<FullHttpResponse> handle(ApiRequest request);
    }

    Route(HttpMethod method, String path, Handler handler, String... queryNames) {
        this(method, splitPath(path), handler, List.of(queryNames));
    }

    /** Splits a path, ignoring a trailing slash. */
    static List<String> splitPath(String path) {
        return List.of(path.split("/", 0));
    }

    /** An empty cursor selects the first page of a list. A follower of events would get every payment again. */
    boolean allowsEmptyValue(String queryName) {
        return queryName.equals("cursor") && !segments.getLast().equals("events");
    }

    /** Returns the path parameters, or null if the path is not this route's. */
    @Nullable
    Map<String, String> matchPath(List<String> path) {
        if (path.size() != segments.size()) {
            return null;
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < path.size(); index++) {
            String segment = segments.get(index);
            if (segment.startsWith("{")) {
                parameters.put(segment.substring(1, segment.length() - 1), path.get(index));
            } else if (!segment.equals(path.get(index))) {
                return null;
            }
        }
        return parameters;
    }
}
