package com.hexmoor.server.process.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.util.AsciiString;
import java.util.List;

/**
 * Keeps only the header fields that a node reads, and validates the others. A decoded field takes over 100 bytes, so
 * 8 KiB of short ones would far exceed the memory that a connection may use without a reservation.
 */
final class RequestHeaders extends DefaultHttpHeaders {
    static final HttpHeadersFactory FACTORY = new HttpHeadersFactory() {
        @Override
        public HttpHeaders newHeaders() {
            return new RequestHeaders();
        }

        @Override
        public HttpHeaders newEmptyHeaders() {
            return newHeaders();
        }
    };

    private static final int MAX_FIELD_COUNT = 16;
    private static final List<CharSequence> RETAINED_NAMES = List.of(
            HttpHeaderNames.AUTHORIZATION,
            HttpHeaderNames.CONNECTION,
            HttpHeaderNames.CONTENT_ENCODING,
            HttpHeaderNames.CONTENT_LENGTH,
            HttpHeaderNames.EXPECT,
            HttpExchange.HISTORY_HEADER,
            HttpResponses.CLUSTER_HEADER,
            HttpHeaderNames.TRANSFER_ENCODING);

    @Override
    public HttpHeaders add(CharSequence name, Object value) {
        if (!AsciiString.containsContentEqualsIgnoreCase(RETAINED_NAMES, name)) {
            DefaultHttpHeadersFactory defaults = DefaultHttpHeadersFactory.headersFactory();
            defaults.getNameValidator().validateName(name);
            defaults.getValueValidator().validate(value.toString());
            return this;
        }
        if (size() == MAX_FIELD_COUNT) {
            throw new IllegalArgumentException("more than " + MAX_FIELD_COUNT + " header fields of " + RETAINED_NAMES);
        }
        return super.add(name, value);
    }
}
