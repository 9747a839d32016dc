package com.hexmoor.testing.scenario;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.hexmoor.protocol.frame.FrameLimits;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Follows events through HTTP. It searches a response for its fields, because parsing it would take the cluster's cores. */
final class HttpEventConnection implements EventConnection {
    private static final String POSITION_PREFIX = "{\"position\":\"";
    private static final String CURSOR_PREFIX = "\"next_cursor\":\"";
    private static final String LENGTH_PREFIX = "content-length: ";
    private static final int HEADER_END = 0x0D0A0D0A;

    private final Socket socket;
    private final InputStream in;
    private final String requestSuffix;
    private String startParameter;

    HttpEventConnection(SSLSocketFactory tls, String url, String token, long firstPosition) throws IOException {
        URI address = URI.create(url);
        socket = address.getScheme().equals("https")
                ? tls.createSocket(address.getHost(), address.getPort())
                : new Socket(address.getHost(), address.getPort());
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream(), 2048);
        requestSuffix = "&wait_ms=%d&limit=%d HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n"
                .formatted(WAIT_MILLIS, FrameLimits.MAX_ITEMS, address.getAuthority(), token);
        startParameter = "from=" + firstPosition;
    }

    @Override
    public @Nullable String readPage(LongConsumer onEvent) throws IOException {
        socket.getOutputStream().write(("GET /v1/events?" + startParameter + requestSuffix).getBytes(US_ASCII));
        String header = readHeader();
        int lengthOffset = header.indexOf(LENGTH_PREFIX) + LENGTH_PREFIX.length();
        var body = new String(
                in.readNBytes(Integer.parseInt(header, lengthOffset, header.indexOf('\r', lengthOffset), 10)),
                US_ASCII);
        if (!header.startsWith("HTTP/1.1 200")) {
            return header.substring(0, header.indexOf('\r'));
        }
        for (int offset = body.indexOf(POSITION_PREFIX); offset >= 0; offset = body.indexOf(POSITION_PREFIX, offset)) {
            offset += POSITION_PREFIX.length();
            onEvent.accept(Long.parseLong(body, offset, body.indexOf('"', offset), 10));
        }
        int cursorOffset = body.lastIndexOf(CURSOR_PREFIX) + CURSOR_PREFIX.length();
        startParameter = "cursor=" + body.substring(cursorOffset, body.indexOf('"', cursorOffset));
        return null;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private String readHeader() throws IOException {
        var header = new StringBuilder();
        for (int lastBytes = 0; lastBytes != HEADER_END; ) {
            int next = in.read();
            if (next < 0) {
                throw new EOFException("the gateway ended the connection");
            }
            header.append((char) next);
            lastBytes = lastBytes << Byte.SIZE | next;
        }
        return header.toString();
    }
}
