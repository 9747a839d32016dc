package com.hexmoor.server.process.http;

import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.hexmoor.protocol.codec.Texts;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import com.hexmoor.server.process.net.BufferBudget;
import com.hexmoor.server.process.net.ConnectionTable;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One request, and the memory that it and its response hold. The body is read only on demand, so a request that is
 * refused by its headers takes none. Only the connection's I/O thread calls it.
 */
public final class HttpExchange {
    /** Carries a history mark, in requests and responses. */
    public static final String HISTORY_HEADER = "Hexmoor-History";

    /** Parsed values, results and the response take about this many bytes for each byte of a body. */
    private static final int EXPANSION_FACTOR = 3;

    /** The limit on a request's elements bounds the expansion, except for legs, which {@link #reserveParsedBytes} counts. */
    private static final int MAX_EXPANSION_BYTES = 8 << 20;

    /** A slower upload continues, but no longer delays the next one. */
    private static final int MIN_UPLOAD_BYTES_PER_MILLI = 4000;

    /** Without a principal, only metrics and status are large enough to reserve memory, and they need a valid token. */
    private static final String MONITORING_OWNER = "monitoring responses";

    /** Fails a request with a status that no result code has. */
    static final class RefusalException extends RuntimeException {
        private static final long serialVersionUID = 1;
        private final int status;

        RefusalException(HttpResponseStatus status, String message) {
            super(message);
            this.status = status.code();
        }

        FullHttpResponse createProblem() {
            return HttpResponses.createProblem(HttpResponseStatus.valueOf(status), String.valueOf(getMessage()));
        }
    }

    private final Channel channel;
    private final HttpRequest request;
    private final HttpResources resources;
    private final Runnable onBodyRequested;
    private BufferBudget.Reservation reservation;
    private @Nullable Body body;
    private String principal = ConnectionTable.ANONYMOUS;
    private long chargedResponseBytes;
    private boolean isBodyReserved;
    private boolean isReadOnly;
    private long reservedBytes;
    /** The size of the query's result, which stays in memory while its JSON is written. */
    private long resultBytes;

    private long jsonBytes;

    /** The body, and the objects that have been parsed from it so far. */
    private long parsedBytes;

    HttpExchange(Channel channel, HttpRequest request, HttpResources resources, Runnable onBodyRequested) {
        this.channel = channel;
        this.request = request;
        this.resources = resources;
        this.onBodyRequested = onBodyRequested;
        isReadOnly = request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
        reservation = resources.budget.createReservation(MONITORING_OWNER);
    }

    public HttpRequest getRequest() {
        return request;
    }

    /** Counts the connection and this request toward principal's shares. It must precede any reservation. */
    public void setPrincipal(String principal) {
        this.principal = principal;
        ConnectionTable.setOwner(channel, principal);
        reservation = resources.budget.createReservation(principal);
    }

    /** Records that the request changes nothing, so it can be refused after it has run. */
    public void markReadOnly() {
        isReadOnly = true;
    }

    boolean isAnonymous() {
        return principal.equals(ConnectionTable.ANONYMOUS);
    }

    /** Sets the memory that this request holds until its response is written, or throws with overloaded. */
    private void reserveBytes(long byteCount) {
        if (!reservation.tryResize(byteCount > BufferBudget.UNRESERVED_BYTES ? byteCount : 0)) {
            throw new HexmoorException(
                    ResultCode.OVERLOADED,
                    "the principal's unanswered requests and unread responses fill its share of client_buffer_bytes");
        }
        reservedBytes = byteCount;
    }

    /** Adds to the request's memory, or throws with overloaded. The thread that parses the body may call it. */
    public void reserveAdditionalBytes(long byteCount) {
        reserveBytes(reservedBytes + byteCount);
    }

    /** Counts byteCount of objects that were parsed from the body, or throws. The thread that parses the body may call it. */
    public void reserveParsedBytes(long byteCount) {
        parsedBytes += byteCount;
        if (parsedBytes > reservedBytes) {
            reserveRequest(parsedBytes);
        }
    }

    /** A request that exceeds the whole budget gets no retryable code, because no retry can succeed. */
    private void reserveRequest(long byteCount) {
        if (byteCount > resources.budget.getMaxBytes()) {
            throw new RefusalException(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the request needs more memory than client_buffer_bytes=" + resources.budget.getMaxBytes()
                            + "; send it in parts");
        }
        reserveBytes(byteCount);
    }

    /** Reserves a query's result, or throws with overloaded. */
    public void reserveResult(long byteCount) {
        resultBytes = byteCount;
        reserveJsonChunk(0);
    }

    /** Reserves byteCount more of JSON, or throws with overloaded. The thread that writes the JSON may call it. */
    public void reserveJsonChunk(long byteCount) {
        jsonBytes += byteCount;
        reserveResponse(Math.max(reservedBytes, resultBytes + jsonBytes));
    }

    public long getJsonBytes() {
        return jsonBytes;
    }

    private void reserveResponse(long byteCount) {
        try {
            reserveBytes(byteCount);
        } catch (HexmoorException e) {
            // The response is discarded, so concurrent ones must not be refused for its memory.
            reserveBytes(0);
            resultBytes = 0;
            jsonBytes = 0;
            if (!isReadOnly) {
                // A refusal would say that nothing was submitted; a lost connection leaves the results unknown.
                channel.close();
            }
            throw e;
        }
    }

    /** Charges the principal's bandwidth, and returns how long to wait before the next transfer of bytes. */
    private long chargeBandwidth(long byteCount) {
        return resources.bandwidth.chargeBytes(principal, byteCount);
    }

    /** Reserves memory for a response of about byteCount, or throws, and completes when the bandwidth allows it. */
    public CompletableFuture<?> scheduleResponse(long byteCount) {
        return waitForBandwidth(
                resizeResponse(byteCount), pageBytes -> resources.bandwidth.chargePageBytes(principal, pageBytes));
    }

    private CompletableFuture<?> waitForBandwidth(long byteCount, LongUnaryOperator chargeBytes) {
        if (byteCount <= BufferBudget.UNRESERVED_BYTES) {
            return CompletableFuture.completedFuture(true);
        }
        var due = new CompletableFuture<Boolean>();
        resources
                .bandwidthWaits
                .addTask(principal, due)
                .thenRun(() -> channel.eventLoop()
                        .schedule(() -> due.complete(true), chargeBytes.applyAsLong(byteCount), TimeUnit.NANOSECONDS));
        return due;
    }

    /** Replaces any earlier estimate of the response's size, or throws with overloaded. */
    void setResponseBytes(long byteCount) {
        long changeBytes = resizeResponse(byteCount);
        if (changeBytes != 0) {
            chargeBandwidth(changeBytes);
        }
    }

    /** Returns the bytes to charge to the bandwidth. */
    private long resizeResponse(long byteCount) {
        reserveResponse(byteCount);
        long changeBytes = (byteCount > BufferBudget.UNRESERVED_BYTES ? byteCount : 0) - chargedResponseBytes;
        chargedResponseBytes += changeBytes;
        return changeBytes;
    }

    /** Runs task on a JSON thread, in the principal's share. Unlike the other methods, any thread may call it. */
    public void runOnWorker(Runnable task) {
        resources.workers.execute(principal, task);
    }

    /** Starts to read the body, or throws if the headers suffice to refuse it. */
    public CompletableFuture<ByteArrayBuilder> readBody() {
        String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING, "identity");
        if (!encoding.equalsIgnoreCase("identity") && !encoding.isEmpty()) {
            throw new RefusalException(
                    HttpResponseStatus.UNSUPPORTED_MEDIA_TYPE,
                    "Content-Encoding " + Texts.quote(encoding) + " is not supported; send the body uncompressed");
        }
        long declaredBytes = HttpUtil.getContentLength(request, 0L);
        reserveBody(declaredBytes);
        isBodyReserved = true;
        // Bodies that are read equally slowly would finish, and submit their transfers, all at once.
        return waitForBandwidth(declaredBytes, this::chargeBandwidth)
                .thenCompose(_ -> declaredBytes > HttpConnection.SOCKET_BUFFER_BYTES
                        ? queueBody(declaredBytes)
                        : startBody(declaredBytes));
    }

    private CompletableFuture<ByteArrayBuilder> queueBody(long declaredBytes) {
        var finished = new CompletableFuture<Boolean>();
        return resources
                .uploads
                .addTask(principal, finished)
                .thenComposeAsync(
                        _ -> {
                            finished.completeOnTimeout(
                                    false, declaredBytes / MIN_UPLOAD_BYTES_PER_MILLI, TimeUnit.MILLISECONDS);
                            return startBody(declaredBytes);
                        },
                        channel.eventLoop())
                .whenComplete((_, _) -> finished.complete(true));
    }

    private CompletableFuture<ByteArrayBuilder> startBody(long declaredBytes) {
        var started = new Body(declaredBytes, new ByteArrayBuilder(), new CompletableFuture<>());
        body = started;
        onBodyRequested.run();
        return started.future();
    }

    boolean isBodyReserved() {
        return isBodyReserved;
    }

    boolean isReadingBody() {
        return body != null;
    }

    /** Charges a part of a chunked or refused body, and returns how long to pause before the next read. */
    long chargeContent(long byteCount) {
        if (body == null) {
            return resources.discardBandwidth.chargeBytes(principal, byteCount);
        }
        return body.declaredBytes() == 0 ? chargeBandwidth(byteCount) : 0;
    }

    /** Appends content to the body, if one is being read. */
    void addContent(HttpContent content) {
        Body target = body;
        if (target == null) {
            return;
        }
        try {
            reserveBody(Math.max(
                    target.declaredBytes(),
                    (long) target.bytes().size() + content.content().readableBytes()));
        } catch (RefusalException | HexmoorException e) {
            failBody(e);
            return;
        }
        target.bytes().write(ByteBufUtil.getBytes(content.content()));
        if (content instanceof LastHttpContent) {
            body = null;
            target.future().complete(target.bytes());
        }
    }

    void failBody(RuntimeException cause) {
        Body target = body;
        body = null;
        if (target != null) {
            target.future().completeExceptionally(cause);
        }
    }

    void releaseMemory() {
        reservation.release();
    }

    private void reserveBody(long byteCount) {
        if (byteCount > resources.maxBodyBytes) {
            throw new RefusalException(
                    HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
                    "the request body exceeds " + resources.maxBodyBytes + " bytes");
        }
        parsedBytes = byteCount;
        reserveRequest(byteCount + Math.min(EXPANSION_FACTOR * byteCount, MAX_EXPANSION_BYTES));
    }

    /** A body that is being read; declaredBytes is 0 for a chunked one. */
    private record Body(long declaredBytes, ByteArrayBuilder bytes, CompletableFuture<ByteArrayBuilder> future) {}
}
