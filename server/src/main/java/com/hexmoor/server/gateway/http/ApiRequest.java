package com.hexmoor.server.gateway.http;

import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.json.JsonOutput.ValueWriter;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.LedgerCodes;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.protocol.model.TransferId;
import com.hexmoor.server.process.http.HttpExchange;
import com.hexmoor.server.process.http.JsonResponses;
import io.netty.handler.codec.http.FullHttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated request. A getter throws {@link HexmoorException} with invalid_request for a wrong value.
 *
 * @param parameters the path and query parameters by name
 */
public record ApiRequest(
        HexmoorClient client, Map<String, String> parameters, HttpExchange exchange, long deadlineNanos) {
    /** A smaller document takes less time on the I/O thread than its handoff to a worker would. */
    private static final int MAX_INLINE_BYTES = 2048;

    /** The same for writing, which costs less for each byte: 64 elements take about 100 us. */
    private static final int MAX_INLINE_ELEMENT_COUNT = 64;

    /** The typical size of a page's element, in JSON or as objects. */
    static final int ELEMENT_BYTES = 256;

    /** Returns the client for a call that follows another, with only the rest of the request's timeout. */
    HexmoorClient getClientForNextCall() {
        return client.withTimeout(
                Duration.ofMillis(Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()))));
    }

    /** Reads the body and passes it to handler, on a worker if it is large. */
    CompletableFuture<FullHttpResponse> handleBody(Function<byte[], CompletableFuture<FullHttpResponse>> handler) {
        return exchange.readBody()
                .thenCompose(body -> CompletableFuture.supplyAsync(
                        () -> {
                            byte[] bytes = body.toByteArray();
                            body.reset();
                            return handler.apply(bytes);
                        },
                        selectExecutor(body.size() <= MAX_INLINE_BYTES)))
                .thenCompose(Function.identity());
    }

    /** Starts call once the principal has the memory and bandwidth for a page of limit elements, or throws. */
    <T> CompletableFuture<FullHttpResponse> respondWithPage(
            int limit, Supplier<CompletableFuture<T>> call, ValueWriter<T> writer) {
        return respondWithElements(
                limit, exchange.scheduleResponse((long) ELEMENT_BYTES * limit).thenCompose(_ -> call.get()), writer);
    }

    /** Responds with an object that has up to elementCount elements, which a worker writes if they are many. */
    <T> CompletableFuture<FullHttpResponse> respondWithElements(
            int elementCount, CompletableFuture<T> call, ValueWriter<T> writer) {
        return call.thenApplyAsync(
                value -> JsonResponses.createObject(value, writer, exchange::reserveJsonChunk),
                selectExecutor(elementCount <= MAX_INLINE_ELEMENT_COUNT));
    }

    /** Reserves the result of call as soon as it arrives, because it may then wait for a worker. */
    <T> CompletableFuture<T> reserveResult(CompletableFuture<T> call, ToLongFunction<T> getByteCount) {
        return call.thenApply(result -> {
            exchange.reserveResult(getByteCount.applyAsLong(result));
            return result;
        });
    }

    private Executor selectExecutor(boolean isInline) {
        return isInline ? Runnable::run : exchange::runOnWorker;
    }

    public static HexmoorException createInvalid(String message) {
        return new HexmoorException(ResultCode.INVALID_REQUEST, message);
    }

    static long parseLong(String name, String text, long minimum, long maximum) {
        try {
            long value = Long.parseLong(text);
            if (value >= minimum && value <= maximum) {
                return value;
            }
        } catch (NumberFormatException _) {
            // Reported below, like a value out of range.
        }
        throw createInvalid(
                name + " must be an integer from " + minimum + " to " + maximum + ", but is " + Texts.quote(text));
    }

    @Nullable
    String findString(String name) {
        return parameters.get(name);
    }

    String getString(String name) {
        return Objects.requireNonNull(parameters.get(name), name);
    }

    /** Returns the path's ledger code in canonical form. The client checks that it exists. */
    String getLedger() {
        return LedgerCodes.normalize(getString("ledger"));
    }

    long getAccount() {
        return parseLong("account", getString("account"), 0, Long.MAX_VALUE);
    }

    TransferId getId() {
        try {
            return TransferId.parse(getString("id"));
        } catch (IllegalArgumentException e) {
            throw createInvalid(String.valueOf(e.getMessage()));
        }
    }

    long getLong(String name, long minimum, long maximum, long defaultValue) {
        String text = findString(name);
        return text == null ? defaultValue : parseLong(name, text, minimum, maximum);
    }

    @Nullable
    Instant findTime(String name) {
        String text = findString(name);
        try {
            // A space is read as a plus sign, because an offset's unescaped plus sign arrives as a space.
            return text == null
                    ? null
                    : OffsetDateTime.parse(text.replace(' ', '+')).toInstant();
        } catch (DateTimeParseException _) {
            throw createInvalid(name + " must be an RFC 3339 time such as 2030-01-31T12:00:00Z, but is "
                    + Texts.quote(getString(name)));
        }
    }
}
