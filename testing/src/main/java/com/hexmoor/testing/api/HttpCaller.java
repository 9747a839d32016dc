package com.hexmoor.testing.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.hexmoor.client.ClientConfig;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;

/** Blocking calls to one gateway's HTTP API, for tests and benchmarks. */
final class HttpCaller implements AutoCloseable {
    static final ObjectMapper MAPPER = new ObjectMapper();

    private final HttpClient http;
    private final String baseUrl;

    /** A response. */
    record Response(int status, String contentType, byte[] body, String historyMark) {
        Response(int status, String contentType, byte[] body) {
            this(status, contentType, body, "");
        }

        JsonNode parseJson() {
            try {
                return MAPPER.readTree(body);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public String toString() {
            return status + " " + new String(body, StandardCharsets.UTF_8);
        }
    }

    HttpCaller(ClientConfig config, int gatewayIndex) {
        baseUrl = config.httpEndpoints().get(gatewayIndex);
        SslContextBuilder tls = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
        try {
            var context = (JdkSslContext) (config.caFile() == null
                            ? tls
                            : tls.trustManager(config.caFile().toFile()))
                    .build();
            http = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .proxy(HttpClient.Builder.NO_PROXY)
                    .sslContext(context.context())
                    .executor(Runnable::run)
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Sends no Content-Type, and no Authorization header if token is empty. */
    Response send(String token, String method, String target, String body) {
        return send(token, method, target, body, Map.of());
    }

    Response send(String token, String method, String target, String body, Map<String, String> headers) {
        var request = HttpRequest.newBuilder(URI.create(baseUrl + target))
                .timeout(Duration.ofMinutes(2))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        headers.forEach(request::header);
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        try {
            HttpResponse<byte[]> response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
            return new Response(
                    response.statusCode(),
                    response.headers().firstValue("Content-Type").orElse(""),
                    response.body(),
                    response.headers().firstValue("Hexmoor-History").orElse(""));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted during " + method + " " + target, e);
        }
    }

    @Override
    public void close() {
        http.close();
    }
}
