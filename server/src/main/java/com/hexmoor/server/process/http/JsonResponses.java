package com.hexmoor.server.process.http;

import com.hexmoor.protocol.json.JsonOutput;
import com.hexmoor.protocol.json.JsonOutput.ValueWriter;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** Builds the API's responses. The respondWith methods are for small ones, which are reserved once complete. */
public final class JsonResponses {
    public static final String CONTENT_TYPE = "application/json";

    private JsonResponses() {}

    /** Responds with the JSON value that writer produces. */
    public static <T> CompletableFuture<FullHttpResponse> respondWithValue(
            CompletableFuture<T> call, ValueWriter<T> writer) {
        return call.thenApply(value ->
                HttpResponses.createResponse(HttpResponseStatus.OK, CONTENT_TYPE, encode(value, writer, _ -> {})));
    }

    /** Responds with a JSON object whose fields writer produces. */
    public static <T> CompletableFuture<FullHttpResponse> respondWithFields(
            CompletableFuture<T> call, ValueWriter<T> writer) {
        return call.thenApply(value -> createObject(value, writer, _ -> {}));
    }

    public static <T> FullHttpResponse createObject(T value, ValueWriter<T> fieldWriter, LongConsumer reserveChunk) {
        ValueWriter<T> writer = (json, _) -> {
            json.getGenerator().writeStartObject();
            fieldWriter.write(json, value);
            json.getGenerator().writeEndObject();
        };
        return HttpResponses.createResponse(HttpResponseStatus.OK, CONTENT_TYPE, encode(value, writer, reserveChunk));
    }

    static FullHttpResponse createProblem(HexmoorException error) {
        ResultCode code = error.getCode();
        FullHttpResponse response = HttpResponses.createProblem(getStatus(code), error.getMessage(), code.toString());
        if (code.isRetryable()) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return response;
    }

    private static HttpResponseStatus getStatus(ResultCode code) {
        return switch (code) {
            case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case NOT_FOUND, ACCOUNT_NOT_FOUND, UNKNOWN_LEDGER -> HttpResponseStatus.NOT_FOUND;
            case HISTORY_LOST -> HttpResponseStatus.CONFLICT;
            case OVERLOADED -> HttpResponseStatus.TOO_MANY_REQUESTS;
            case LEDGER_UNAVAILABLE, SEQUENCER_UNAVAILABLE, GATEWAY_UNAVAILABLE ->
                HttpResponseStatus.SERVICE_UNAVAILABLE;
            case TIMEOUT -> HttpResponseStatus.GATEWAY_TIMEOUT;
            default -> HttpResponseStatus.BAD_REQUEST;
        };
    }

    private static <T> ByteBuf encode(T value, ValueWriter<T> writer, LongConsumer reserveChunk) {
        var bytes = new ResponseBuffer(reserveChunk);
        try (JsonOutput json = new JsonOutput(bytes)) {
            writer.write(json, value);
            json.writeNewline();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.wrapChunks();
    }
}
