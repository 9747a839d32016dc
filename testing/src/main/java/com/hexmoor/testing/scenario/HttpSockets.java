package com.hexmoor.testing.scenario;

import com.hexmoor.client.ClientConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.SocketFactory;

/** HTTP on plain sockets to a cluster's first gateway, for clients that stop in the middle of an exchange. */
final class HttpSockets {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)content-length: *([0-9]+)");

    private final URI gateway;
    private final SocketFactory factory;

    HttpSockets(ClientConfig config) throws IOException {
        gateway = URI.create(config.httpEndpoints().getFirst());
        var tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(Objects.requireNonNull(config.caFile()).toFile())
                .build();
        factory = gateway.getScheme().equals("https") ? tls.context().getSocketFactory() : SocketFactory.getDefault();
    }

    static byte[] formatRequest(String methodAndTarget, String token, byte[] body) {
        var request = new ByteArrayOutputStream();
        request.writeBytes("%s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(methodAndTarget, token, body.length)
                .getBytes(StandardCharsets.UTF_8));
        request.writeBytes(body);
        return request.toByteArray();
    }

    /** Sends request, and returns the whole response. */
    static String exchange(Socket socket, byte[] request) throws IOException {
        socket.getOutputStream().write(request);
        var input = new BufferedInputStream(socket.getInputStream());
        var head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            int character = input.read();
            if (character < 0) {
                throw new IOException("the gateway closed the connection");
            }
            head.append((char) character);
        }
        Matcher length = CONTENT_LENGTH.matcher(head);
        return head
                + new String(
                        input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0),
                        StandardCharsets.UTF_8);
    }

    Socket connect() throws IOException {
        return connect(factory);
    }

    Socket connect(SocketFactory sockets) throws IOException {
        Socket socket = sockets.createSocket(gateway.getHost(), gateway.getPort());
        socket.setSoTimeout(TIMEOUT_MILLIS);
        socket.setTcpNoDelay(true);
        // Lets close end a blocked TLS write.
        socket.setSoLinger(true, 0);
        return socket;
    }
}
