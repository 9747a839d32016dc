package com.hexmoor.server.gateway.http;

import static com.hexmoor.server.process.http.HttpExchange.HISTORY_HEADER;

import com.hexmoor.client.ClientOptions;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.process.http.HttpExchange;
import com.hexmoor.server.process.http.HttpResponses;
import com.hexmoor.server.process.http.HttpRoutes;
import com.hexmoor.server.process.net.ClientConnector;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Authenticates and routes the HTTP API's requests on one I/O thread. A body is read only after its token is
 * accepted, and always parsed as JSON, whatever its Content-Type.
 */
public final class HttpApi implements HttpRoutes {
    private static final String BEARER = "Bearer ";
    private static final String TIMEOUT_PARAMETER = "timeout_ms";

    private final ClientPool clients;

    public HttpApi(ClientConnector connector, EventExecutor eventLoop) {
        clients = new ClientPool(connector, eventLoop);
    }

    @Override
    public CompletableFuture<FullHttpResponse> handle(HttpExchange exchange) {
        String authorization = exchange.getRequest().headers().get(HttpHeaderNames.AUTHORIZATION, "");
        if (!authorization.regionMatches(true, 0, BEARER, 0, BEARER.length())) {
            throw new HexmoorException(
                    ResultCode.UNAUTHENTICATED, "the request needs the header 'Authorization: Bearer TOKEN'");
        }
        return clients.callWithClient(
                authorization.substring(BEARER.length()).strip(), client -> routeRequest(client, exchange));
    }

    private CompletableFuture<FullHttpResponse> routeRequest(HexmoorClient client, HttpExchange exchange) {
        exchange.setPrincipal(client.getPrincipal());
        HttpMethod requested = exchange.getRequest().method();
        HttpMethod method = requested.equals(HttpMethod.HEAD) ? HttpMethod.GET : requested;
        String uri = exchange.getRequest().uri();
        // The parameter limit is lifted, because Netty would silently drop the parameters beyond its default count; the
        // URI's length is limited anyway.
        var target = QueryStringDecoder.builder().maxParams(Integer.MAX_VALUE).build(uri);
        List<String> path;
        Map<String, List<String>> query;
        try {
            path = Route.splitPath(target.path());
            query = target.parameters();
        } catch (IllegalArgumentException _) {
            throw ApiRequest.createInvalid("the URI " + Texts.quote(uri) + " has a malformed percent escape");
        }
        List<HttpMethod> allowedMethods = new ArrayList<>();
        for (Route route : ApiHandlers.ROUTES) {
            Map<String, String> parameters = route.matchPath(path);
            if (parameters != null && route.method().equals(method)) {
                addQueryParameters(route, query, parameters);
                Duration timeout = parseTimeout(parameters);
                return handleAfterHistoryCheck(
                        route,
                        new ApiRequest(
                                client.withTimeout(timeout),
                                parameters,
                                exchange,
                                System.nanoTime() + timeout.toNanos()));
            } else if (parameters != null) {
                allowedMethods.add(route.method());
            }
        }
        if (allowedMethods.isEmpty()) {
            // The code not_found would tell the caller that the transfer, hold or account in the path does not exist.
            return CompletableFuture.completedFuture(HttpResponses.createProblem(
                    HttpResponseStatus.NOT_FOUND,
                    "no route has the path " + Texts.quote(target.path()) + "; see /openapi.json",
                    ResultCode.INVALID_REQUEST.toString()));
        }
        return CompletableFuture.completedFuture(HttpResponses.describeMethods(method, allowedMethods));
    }

    /** Runs route unless the request's headers name another cluster or lost history, and adds the cluster id and the mark to its response. */
    private static CompletableFuture<FullHttpResponse> handleAfterHistoryCheck(Route route, ApiRequest request) {
        String clusterId = request.client().getClusterId();
        for (String expectedId : request.exchange().getRequest().headers().getAll(HttpResponses.CLUSTER_HEADER)) {
            if (!expectedId.isEmpty() && !expectedId.equalsIgnoreCase(clusterId)) {
                throw new HexmoorException(
                        ResultCode.HISTORY_LOST,
                        "this gateway has cluster_id=" + clusterId + ", but " + HttpResponses.CLUSTER_HEADER + " is "
                                + Texts.quote(expectedId) + "; after a restore, reconcile and create a new client");
            }
        }
        HistoryMark mark =
                parseHistoryMark(request.exchange().getRequest().headers().getAll(HISTORY_HEADER));
        CompletableFuture<FullHttpResponse> handled = mark.equals(HistoryMark.NONE)
                ? route.handler().handle(request)
                : request.client()
                        .checkHistory(mark)
                        .thenCompose(_ -> route.handler().handle(request));
        return handled.thenApply(response -> {
            response.headers()
                    .set(HISTORY_HEADER, request.client().getHistoryMark().toString())
                    .set(HttpResponses.CLUSTER_HEADER, clusterId);
            return response;
        });
    }

    private static HistoryMark parseHistoryMark(List<String> values) {
        if (values.size() > 1) {
            throw ApiRequest.createInvalid("repeated header " + HISTORY_HEADER);
        }
        try {
            return values.isEmpty() || values.getFirst().isEmpty()
                    ? HistoryMark.NONE
                    : HistoryMark.parse(values.getFirst());
        } catch (IllegalArgumentException e) {
            throw ApiRequest.createInvalid(HISTORY_HEADER + ": " + e.getMessage());
        }
    }

    /** Refuses an unknown name and an empty value, because a misspelt filter or an unset variable would silently select other data. */
    private static void addQueryParameters(
            Route route, Map<String, List<String>> query, Map<String, String> parameters) {
        query.forEach((name, values) -> {
            if (!name.equals(TIMEOUT_PARAMETER) && !route.queryNames().contains(name)) {
                List<String> known = new ArrayList<>(route.queryNames());
                known.add(TIMEOUT_PARAMETER);
                throw ApiRequest.createInvalid(
                        "unknown query parameter " + Texts.quote(name) + "; expected " + String.join(", ", known));
            }
            if (values.size() > 1) {
                throw ApiRequest.createInvalid("repeated query parameter " + Texts.quote(name));
            }
            if (!values.getFirst().isEmpty()) {
                parameters.put(name, values.getFirst());
            } else if (!route.allowsEmptyValue(name)) {
                throw ApiRequest.createInvalid(
                        "query parameter " + Texts.quote(name) + " is empty; omit it for its default");
            }
        });
    }

    private static Duration parseTimeout(Map<String, String> parameters) {
        String text = parameters.get(TIMEOUT_PARAMETER);
        return text == null
                ? ClientOptions.DEFAULTS.timeout()
                : Duration.ofMillis(ApiRequest.parseLong(TIMEOUT_PARAMETER, text, 1, FrameLimits.MAX_TIMEOUT_MILLIS));
    }
}
