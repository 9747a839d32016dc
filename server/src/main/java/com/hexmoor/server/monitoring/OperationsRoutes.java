package com.hexmoor.server.monitoring;

import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.process.http.HttpResponses;
import com.hexmoor.server.process.http.HttpRoutes;
import com.hexmoor.server.process.metrics.MetricRegistry;
import com.hexmoor.server.process.net.Transport;
import com.hexmoor.server.runtime.NodeStatus;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/** The routes that every node serves. They wait for other threads and nodes, so they run off the I/O threads. */
public final class OperationsRoutes {
    private static final Set<String> PATHS = Set.of("/healthz", "/readyz", "/metrics", "/v1/status");
    private static final String BEARER_PREFIX = "Bearer ";
    private static final long NODE_TIMEOUT_SECONDS = 5;

    private final Transport transport;
    private final int selfIndex;
    private final Supplier<NodeStatus> status;
    private final MetricRegistry metrics;
    private final TokenChecker tokens;
    private final ControlClient control;

    public OperationsRoutes(
            Transport transport,
            int selfIndex,
            Supplier<NodeStatus> status,
            MetricRegistry metrics,
            TokenChecker tokens,
            ControlClient control) {
        this.transport = transport;
        this.selfIndex = selfIndex;
        this.status = status;
        this.metrics = metrics;
        this.tokens = tokens;
        this.control = control;
    }

    /** Returns these routes, passing every other path to fallback. */
    public HttpRoutes createRoutes(HttpRoutes fallback) {
        return exchange -> {
            HttpRequest request = exchange.getRequest();
            String target = new QueryStringDecoder(request.uri()).rawPath();
            boolean isOptions = request.method().equals(HttpMethod.OPTIONS);
            // HAProxy's default health check is "OPTIONS /".
            String path = isOptions && (target.equals("/") || target.equals("*")) ? "/readyz" : target;
            if (!PATHS.contains(path)) {
                return fallback.handle(exchange);
            }
            boolean isAnswered = isOptions
                    ? path.equals("/readyz")
                    : request.method().equals(HttpMethod.GET)
                            || request.method().equals(HttpMethod.HEAD);
            if (!isAnswered) {
                return CompletableFuture.completedFuture(
                        HttpResponses.describeMethods(request.method(), List.of(HttpMethod.GET)));
            }
            String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
            return CompletableFuture.supplyAsync(
                    () -> answerOrTimeOut(path, authorization), Thread::startVirtualThread);
        };
    }

    private FullHttpResponse answerOrTimeOut(String path, String authorization) {
        try {
            return answer(path, authorization);
        } catch (TimeoutException | ExecutionException | InterruptedException e) {
            return HttpResponses.createProblem(
                    HttpResponseStatus.SERVICE_UNAVAILABLE,
                    "the node did not answer in " + NODE_TIMEOUT_SECONDS + " s");
        }
    }

    private FullHttpResponse answer(String path, String authorization)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (path.equals("/healthz")) {
            return createText("ok\n");
        }
        if (path.equals("/readyz") && isReplacedGateway()) {
            return HttpResponses.createProblem(
                    HttpResponseStatus.GONE, "the gateway is out of service; see hexmoor status");
        }
        if (path.equals("/readyz")) {
            return readOnNodeThread(status).ready()
                    ? createText("ready\n")
                    : HttpResponses.createProblem(
                            HttpResponseStatus.SERVICE_UNAVAILABLE, "the node is not ready; see hexmoor status");
        }
        if (!authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())) {
            return HttpResponses.createProblem(
                    HttpResponseStatus.UNAUTHORIZED, "the header Authorization: Bearer TOKEN is required");
        }
        TokenChecker.TokenVerdict verdict =
                tokens.check(authorization.substring(BEARER_PREFIX.length()).strip());
        return switch (verdict) {
            case INVALID ->
                HttpResponses.createProblem(HttpResponseStatus.UNAUTHORIZED, "the token is unknown or revoked");
            case UNKNOWN ->
                HttpResponses.createProblem(
                        HttpResponseStatus.SERVICE_UNAVAILABLE, "no gateway can check the token now");
            case READS_LOG, RESTRICTED, SCOPED ->
                path.equals("/metrics")
                        ? createBody("text/plain; version=0.0.4; charset=utf-8", readOnNodeThread(metrics::formatAll))
                        : createBody("application/json", formatStatus(verdict));
        };
    }

    /** Such a node is healthy, but a load balancer must not use it. */
    private boolean isReplacedGateway() {
        Layout layout = transport.getCluster().layout();
        return layout.nodes().get(selfIndex).role() == Role.GATEWAY
                && layout.repair().isReplaced(selfIndex);
    }

    private String formatStatus(TokenChecker.TokenVerdict verdict) throws InterruptedException {
        ClusterStatus collected = StatusCollector.collect(transport.getCluster(), control);
        return switch (verdict) {
            case READS_LOG -> collected.toJson();
            case RESTRICTED -> collected.toJsonWithoutHashes();
            default -> collected.redactMessages().toJsonWithoutHashes();
        };
    }

    private <T> T readOnNodeThread(Supplier<T> reader)
            throws InterruptedException, ExecutionException, TimeoutException {
        return transport.getLoop().compute(reader).get(NODE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private static FullHttpResponse createText(String text) {
        return createBody("text/plain; charset=utf-8", text);
    }

    private static FullHttpResponse createBody(String contentType, String body) {
        return HttpResponses.createResponse(HttpResponseStatus.OK, contentType, body.getBytes(StandardCharsets.UTF_8));
    }
}
