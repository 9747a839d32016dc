package com.hexmoor.server.process.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.simulation.S3Server;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Failures of the S3 client, against a loopback server that accepts uploads and has no objects. */
class S3FailureTest {
    private static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

    private interface ReadAction {
        void run() throws IOException;
    }

    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        System.setProperty("aws.accessKeyId", S3Server.ACCESS_KEY);
        System.setProperty("aws.secretAccessKey", S3Server.SECRET_KEY);
        server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", S3FailureTest::answerRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void uncheckedFailureOfTheClientIsAnOutage() {
        Archive archive = new S3Archive(createBucket(server.getAddress().getPort()), "", LONG_TIMEOUT, _ -> {
            throw new IllegalStateException("Failed to refresh process-based credentials.");
        });
        assertThatThrownBy(() -> archive.getSize("key")).isInstanceOf(ArchiveException.class);
    }

    @Test
    void absentKeyNeedsNoAccessOutsideThePrefix() {
        assertThat(openArchive(server.getAddress().getPort(), LONG_TIMEOUT).getSize("key"))
                .isEqualTo(Archive.ABSENT);
    }

    @Test
    void timeoutDuringAReadLeavesTheFileOpen(@TempDir Path directory) throws IOException {
        Archive archive = openArchive(server.getAddress().getPort(), Duration.ofSeconds(2));
        archive.getSize("key");
        try (FileChannel channel = FileChannel.open(Files.createFile(directory.resolve("segment")))) {
            ArchiveContent content = createContent(1, () -> {
                sleepUninterruptibly(4000);
                assertThat(channel.size()).isZero();
            });

            assertThatThrownBy(() -> archive.replace("key", content)).isInstanceOf(ArchiveException.class);

            assertThat(channel.size()).isZero();
        }
    }

    @Test
    @Timeout(120)
    void uploadEndsIfTheStoreStopsReading() throws IOException {
        try (var listener = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
            Archive archive = openArchive(listener.getLocalPort(), Duration.ofSeconds(1));
            assertThatThrownBy(() -> archive.replace("key", ArchiveContent.of(new byte[100])))
                    .hasMessageContaining("sent nothing");
        }
    }

    @Test
    void slowUploadContinuesWhileItProgresses() throws IOException {
        var upload = new MonitoredUpload(ArchiveContent.of(new byte[1]), Duration.ofSeconds(3));
        assertThat(upload.runUpload(content -> {
                    for (int count = 0; count < 80; count++) {
                        assertThat(content.streams().get()).hasBinaryContent(new byte[1]);
                        sleepUninterruptibly(50);
                    }
                    return !Thread.interrupted();
                }))
                .isTrue();
    }

    @Test
    void damagedContentIsNotAnOutage() {
        var damage = new CorruptDataException("unreadable sector");
        ArchiveContent content = createContent(1, () -> {
            throw damage;
        });
        assertThatThrownBy(() ->
                        openArchive(server.getAddress().getPort(), LONG_TIMEOUT).replace("key", content))
                .isSameAs(damage);
    }

    private static Archive openArchive(int port, Duration stallTimeout) {
        return new S3Archive(createBucket(port), "", stallTimeout, S3Clients::createClient);
    }

    private static ArchiveUrl.Bucket createBucket(int port) {
        return (ArchiveUrl.Bucket)
                ArchiveUrl.parse("s3://archive/production?region=us-east-1&endpoint=http://127.0.0.1:" + port);
    }

    private static ArchiveContent createContent(int size, ReadAction beforeRead) {
        return new ArchiveContent(size, () -> new FilterInputStream(new ByteArrayInputStream(new byte[size])) {
            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                beforeRead.run();
                return super.read(target, offset, length);
            }
        });
    }

    private static void sleepUninterruptibly(long millis) {
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS)
                .join();
    }

    /** Like a policy with the condition s3:prefix, it refuses any request that does not name the prefix. */
    private static void answerRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (!exchange.getRequestURI().toString().contains("production")) {
                exchange.sendResponseHeaders(403, -1);
            } else if (exchange.getRequestMethod().equals("GET")) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write("<ListBucketResult/>".getBytes(StandardCharsets.UTF_8));
            } else {
                exchange.sendResponseHeaders(exchange.getRequestMethod().equals("HEAD") ? 404 : 200, -1);
            }
        }
    }
}
