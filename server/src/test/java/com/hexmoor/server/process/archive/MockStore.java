package com.hexmoor.server.process.archive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** One loopback server in place of S3, STS and the credential services of a container and an instance. */
final class MockStore implements AutoCloseable {
    private static final String EXPIRY = "2999-01-01T00:00:00Z";

    /** The sizes of the objects, by path. */
    final Map<String, Integer> objectSizes = new ConcurrentHashMap<>();

    volatile boolean honoursConditions = true;
    volatile boolean decodesTrailers = true;
    volatile String lastAuthorization = "";
    volatile String lastStsRequest = "";

    private final HttpServer server;

    MockStore() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/archive", this::answerStorageRequest);
        server.createContext("/", this::answerStsRequest);
        server.createContext("/container", exchange -> sendText(exchange, 200, formatCredentials("CONTAINER")));
        server.createContext(
                "/latest",
                exchange -> sendText(
                        exchange,
                        200,
                        exchange.getRequestURI().getPath().endsWith("/role") ? formatCredentials("INSTANCE") : "role"));
        server.start();
    }

    /** With a host name, because an IP address gets path-style requests in any case. */
    String getUrl() {
        return "http://localhost:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answerStorageRequest(HttpExchange exchange) throws IOException {
        int bodyBytes = exchange.getRequestBody().readAllBytes().length;
        String path = exchange.getRequestURI().getPath();
        var headers = exchange.getRequestHeaders();
        lastAuthorization = headers.getFirst("Authorization");
        switch (exchange.getRequestMethod()) {
            case "PUT" -> {
                boolean isRefused =
                        honoursConditions && headers.containsKey("If-None-Match") && objectSizes.containsKey(path);
                String decodedBytes = headers.getFirst("x-amz-decoded-content-length");
                if (!isRefused) {
                    objectSizes.put(
                            path, decodesTrailers && decodedBytes != null ? Integer.parseInt(decodedBytes) : bodyBytes);
                }
                sendText(exchange, isRefused ? 412 : 200, "");
            }
            case "HEAD" -> {
                exchange.getResponseHeaders()
                        .set("Content-Length", objectSizes.get(path).toString());
                sendText(exchange, 200, "");
            }
            case "DELETE" -> {
                objectSizes.remove(path);
                sendText(exchange, 204, "");
            }
            default ->
                sendText(
                        exchange,
                        403,
                        "<Error><Code>InvalidObjectState</Code><StorageClass>GLACIER</StorageClass></Error>");
        }
    }

    private void answerStsRequest(HttpExchange exchange) throws IOException {
        lastStsRequest = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        String action = lastStsRequest.replaceFirst("Action=(\\w+).*", "$1");
        sendText(exchange, 200, """
                <%1$sResponse><%1$sResult><Credentials><AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
                <SessionToken>session</SessionToken><Expiration>%2$s</Expiration></Credentials></%1$sResult></%1$sResponse>
                """.formatted(action, EXPIRY));
    }

    private static String formatCredentials(String accessKey) {
        return """
                {"AccessKeyId": "%s", "SecretAccessKey": "secret", "Token": "session", "Expiration": "%s"}
                """.formatted(accessKey, EXPIRY);
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, text.isEmpty() ? -1 : text.length());
            exchange.getResponseBody().write(text.getBytes(StandardCharsets.US_ASCII));
        }
    }
}
