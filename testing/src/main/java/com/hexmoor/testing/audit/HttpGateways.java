package com.hexmoor.testing.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.hexmoor.client.ClientConfig;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.HistoryMark;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.Result;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.Status;
import com.hexmoor.protocol.model.TransferId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends each HTTP request once, to one gateway. Thread-safe. */
final class HttpGateways implements AutoCloseable {
    /** Bounds the connections to a paused gateway. */
    private static final int MAX_REQUESTS_PER_GATEWAY = 64;

    private static final String HISTORY_HEADER = "Hexmoor-History";
    private static final ObjectMapper JSON = new ObjectMapper();

    private final ClientConfig config;
    private final Duration timeout;
    private final HttpClient client;
    private final List<Semaphore> permits;
    private final ExecutorService threads;
    /** The mark with the highest position that a response has had. Each request presents it. */
    private final AtomicReference<HistoryMark> historyMark;

    HttpGateways(ClientConfig config, Duration timeout) {
        this.config = config;
        this.timeout = timeout;
        client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(DirectConnection.createTlsContext(config))
                .build();
        permits = config.httpEndpoints().stream()
                .map(_ -> new Semaphore(MAX_REQUESTS_PER_GATEWAY))
                .toList();
        threads = Executors.newVirtualThreadPerTaskExecutor();
        historyMark = new AtomicReference<>(HistoryMark.NONE);
    }

    private HttpGateways(HttpGateways shared, String token) {
        config = shared.config.withToken(token);
        timeout = shared.timeout;
        client = shared.client;
        permits = shared.permits;
        threads = shared.threads;
        historyMark = shared.historyMark;
    }

    /** Returns a view with another token, which needs no close. */
    HttpGateways withToken(String token) {
        return new HttpGateways(this, token);
    }

    static Result parseResult(JsonNode json) {
        return new Result(
                json.hasNonNull("id") ? TransferId.parse(json.required("id").asText()) : null,
                parseResultCode(json),
                json.path("position").asLong(),
                json.has("time") ? Instant.parse(json.required("time").asText()) : null,
                json.path("leg").asInt(-1),
                json.path("condition").asInt(-1),
                json.path("duplicate").asBoolean(),
                null,
                json.path("original_position").asLong(),
                json.has("original_status") ? parseStatus(json.required("original_status")) : null);
    }

    static Status parseStatus(JsonNode status) {
        return Status.valueOf(status.asText().toUpperCase(Locale.ROOT));
    }

    static long parseLong(JsonNode json, String field) {
        return Long.parseLong(json.required(field).asText());
    }

    /** Returns the code of a result or a log entry, and throws if it contradicts the status. */
    static ResultCode parseResultCode(JsonNode result) {
        ResultCode code = parseCode(result.required(result.has("code") ? "code" : "status"));
        if (!code.getStatus().name().equalsIgnoreCase(result.required("status").asText())) {
            throw new IllegalArgumentException("status does not match code in result=" + result);
        }
        return code;
    }

    /** Returns the outcome of a final result or a log entry. */
    static int parseOutcome(JsonNode result) {
        ResultCode named = parseResultCode(result);
        // A resolution's conflict is stored as that of an id.
        ResultCode code = named == ResultCode.HOLD_RESOLVED ? ResultCode.ID_CONFLICT : named;
        int outcome = IntStream.rangeClosed(Outcome.COMMITTED, Outcome.REASON_WITHHELD)
                .filter(candidate -> ResultCode.fromOutcome(candidate) == code)
                .findFirst()
                .orElseThrow();
        if (result.has("leg")) {
            outcome = Outcome.encodeLegFailure(outcome, result.required("leg").asInt());
        } else if (result.has("condition")) {
            outcome = Outcome.encodeConditionFailure(
                    outcome, result.required("condition").asInt());
        }
        return result.path("duplicate").asBoolean() ? Outcome.markDuplicate(outcome) : outcome;
    }

    private static ResultCode parseCode(JsonNode code) {
        return ResultCode.valueOf(code.asText().toUpperCase(Locale.ROOT));
    }

    /**
     * Posts body, or sends a GET if it is null. A problem document fails the future with its code, and a lost response
     * with TIMEOUT.
     *
     * @param target a path and a query, which ends with a separator
     */
    <T> CompletableFuture<T> sendRequest(
            int gateway, String target, @Nullable JsonNode body, Function<JsonNode, T> parser) {
        return sendRequest(gateway, body == null ? "GET" : "POST", target, body, parser);
    }

    /** Sends body, if it is not null, with the HTTP method. */
    <T> CompletableFuture<T> sendRequest(
            int gateway, String method, String target, @Nullable JsonNode body, Function<JsonNode, T> parser) {
        if (!permits.get(gateway).tryAcquire()) {
            return CompletableFuture.failedFuture(
                    new HexmoorException(ResultCode.GATEWAY_UNAVAILABLE, "too many requests to gateway=" + gateway));
        }
        URI uri = URI.create(config.httpEndpoints().get(gateway) + target + "timeout_ms=" + timeout.toMillis());
        HttpRequest.Builder request = HttpRequest.newBuilder(uri)
                .header("Authorization", "Bearer " + config.token())
                .timeout(timeout.multipliedBy(2))
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofString(body.toString()));
        HistoryMark mark = Objects.requireNonNull(historyMark.get());
        if (mark.position() > 0) {
            request.header(HISTORY_HEADER, mark.toString());
        }
        return CompletableFuture.supplyAsync(() -> parser.apply(fetchResponse(gateway, request.build())), threads);
    }

    /** No future completes after this returns. */
    @Override
    public void close() {
        client.shutdownNow();
        threads.shutdownNow();
        threads.close();
    }

    private JsonNode fetchResponse(int gateway, HttpRequest request) {
        HttpResponse<byte[]> response;
        try {
            response = client.send(request, HttpResponse.BodyHandlers.ofByteArray());
        } catch (IOException | InterruptedException e) {
            throw new HexmoorException(ResultCode.TIMEOUT, e.toString());
        } finally {
            permits.get(gateway).release();
        }
        response.headers()
                .firstValue(HISTORY_HEADER)
                .map(HistoryMark::parse)
                .ifPresent(mark -> historyMark.accumulateAndGet(
                        mark, BinaryOperator.maxBy(Comparator.comparingLong(HistoryMark::position))));
        try {
            JsonNode document = JSON.readTree(response.body());
            if (response.statusCode() != 200) {
                throw new HexmoorException(parseCode(document.path("code")), document.toString());
            }
            return document;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
