package com.hexmoor.server.simulation;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A MinIO server on a loopback port, with one empty bucket. bin/test installs the program. */
public final class S3Server implements AutoCloseable {
    public static final String ACCESS_KEY = "test-access-key";
    public static final String SECRET_KEY = "test-secret-key";

    private final Process process;
    private final String endpoint;

    public S3Server(Path directory) throws IOException, InterruptedException {
        Files.createDirectories(directory.resolve("data/archive"));
        String address = "127.0.0.1:" + findFreePort();
        endpoint = "http://" + address;
        var builder = new ProcessBuilder("minio", "server", "data", "--address", address, "--certs-dir", "certificates")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("minio.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "MINIO_ROOT_USER",
                        ACCESS_KEY,
                        "MINIO_ROOT_PASSWORD",
                        SECRET_KEY,
                        "MINIO_BROWSER",
                        "off",
                        "MINIO_UPDATE",
                        "off"));
        process = builder.start();
        for (int attempt = 0; !isReady(); attempt++) {
            if (!process.isAlive() || attempt == 1200) {
                close();
                throw new IOException("minio did not start: " + Files.readString(directory.resolve("minio.log")));
            }
            Thread.sleep(100);
        }
    }

    public String getArchiveUrl() {
        return "s3://archive/hexmoor?endpoint=" + endpoint;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private boolean isReady() {
        try (var _ = URI.create(endpoint + "/minio/health/cluster").toURL().openStream()) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static int findFreePort() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        }
    }
}
