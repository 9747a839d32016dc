package com.hexmoor.server.process.http;

import com.hexmoor.server.process.net.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;

/** The decoded messages that a connection has not consumed yet, and the memory that they hold. */
final class HttpInput {
    /** The memory of a decoded message or header field beyond its text. */
    private static final int MESSAGE_OVERHEAD_BYTES = 256;

    /** Queued input has not authenticated yet, and has a share of its own. No principal has this name. */
    private static final String PIPELINED_OWNER = " pipelined";

    private Deque<HttpObject> messages = new ArrayDeque<>(2);
    private final BufferBudget.Reservation reservation;

    HttpInput(BufferBudget budget) {
        reservation = budget.createReservation(PIPELINED_OWNER);
    }

    boolean isEmpty() {
        return messages.isEmpty();
    }

    void add(HttpObject message) {
        messages.add(message);
    }

    HttpObject remove() {
        HttpObject message = messages.remove();
        if (messages.isEmpty()) {
            // An empty queue is replaced, because an ArrayDeque never shrinks.
            clear();
        }
        return message;
    }

    void clear() {
        messages.forEach(ReferenceCountUtil::release);
        messages = new ArrayDeque<>(2);
        reservation.release();
    }

    /** Keeps only the rest of the current request's body. */
    void removeLaterRequests() {
        long bodyMessageCount = messages.stream()
                .takeWhile(message -> !(message instanceof HttpRequest))
                .count();
        while (messages.size() > bodyMessageCount) {
            ReferenceCountUtil.release(messages.removeLast());
        }
    }

    /** Returns false if the messages exceed the budget. If isBodyReserved, the current body's bytes are charged elsewhere. */
    boolean tryReserveMemory(boolean isBodyReserved) {
        long byteCount = messages.isEmpty() ? 0 : measureMessages(isBodyReserved);
        return reservation.tryResize(byteCount > BufferBudget.UNRESERVED_BYTES ? byteCount : 0);
    }

    private long measureMessages(boolean isBodyReserved) {
        // Each underlying buffer counts once, in full, because content is a slice, which retains the whole buffer that
        // it was read into.
        Set<ByteBuf> buffers = Collections.newSetFromMap(new IdentityHashMap<>(1));
        boolean countsContent = !isBodyReserved;
        long byteCount = 0;
        for (HttpObject message : messages) {
            byteCount += MESSAGE_OVERHEAD_BYTES;
            if (message instanceof HttpRequest request) {
                countsContent = true;
                byteCount += request.uri().length() + measureHeaders(request.headers());
            }
            if (message instanceof LastHttpContent last) {
                byteCount += measureHeaders(last.trailingHeaders());
            }
            if (countsContent && message instanceof HttpContent content) {
                ByteBuf buffer = Objects.requireNonNullElse(content.content().unwrap(), content.content());
                byteCount += buffers.add(buffer) ? buffer.capacity() : 0;
            }
        }
        return byteCount;
    }

    private static long measureHeaders(HttpHeaders headers) {
        long byteCount = 0;
        for (var header : headers) {
            byteCount += MESSAGE_OVERHEAD_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
        }
        return byteCount;
    }
}
