package com.hexmoor.server.process.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.cluster.ArchiveUrl;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.ArchiveContent;
import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.ArchiveException.Kind;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.ComponentHarness;
import com.hexmoor.server.simulation.S3Server;
import com.hexmoor.server.simulation.SimulatedArchive;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One contract for the directory, a real S3 server and the simulated archive. */
class ArchiveTest {
    private static final UUID CLUSTER_ID = new UUID(0, 1);
    private static final ArchiveContent ONE_BYTE = ArchiveContent.of(new byte[] {7});

    @TempDir
    Path directory;

    @BeforeAll
    static void setCredentials() {
        System.setProperty("aws.accessKeyId", S3Server.ACCESS_KEY);
        System.setProperty("aws.secretAccessKey", S3Server.SECRET_KEY);
    }

    @Test
    void bareMountPointIsUnavailableAndStaysEmpty() {
        checkOutage(Archives.openCluster("file:" + directory, CLUSTER_ID));
        assertThat(directory).isEmptyDirectory();
    }

    /** A directory can be opened, and then fails each read, as a file with a bad sector does. */
    @Test
    void objectWhoseReadFailsIsDamagedAndNoOutage() throws IOException {
        Files.createDirectories(directory.resolve(CLUSTER_ID + "/manifest-hint"));
        Archive archive = Archives.openCluster("file:" + directory, CLUSTER_ID);

        checkFailure(Kind.MISSING, () -> archive.readAll("manifest-hint"));
        checkFailure(Kind.MISSING, () -> archive.read("manifest-hint", 0, new byte[1], 0, 1));
    }

    @Test
    void readThatFailsOnceIsRepeated() throws IOException {
        var callCount = new AtomicInteger();
        int result = new DirectoryArchive(directory, "").readOpenFile("store-id", () -> {
            if (callCount.incrementAndGet() == 1) {
                throw new IOException("Input/output error");
            }
            return 7;
        });

        assertThat(result).isEqualTo(7);
    }

    @Test
    void entryWhoseTypeIsUnreadableFailsTheListing() throws IOException {
        Path history = Files.createDirectories(directory.resolve(CLUSTER_ID + "/history"));
        // A link to itself makes stat fail with ELOOP.
        Files.createSymbolicLink(history.resolve("00000000"), history.resolve("00000000"));
        Archive archive = Archives.openCluster("file:" + directory, CLUSTER_ID);

        checkFailure(Kind.UNAVAILABLE, () -> archive.list("history/", "", 10));
    }

    @Test
    void recreatedDirectoryIsProvisionalUntilItIsConfirmed() throws IOException {
        Archive archive = Archives.openCluster("file:" + directory, CLUSTER_ID);
        archive.createProvisionalStore();
        checkContract(archive);
        assertThat(archive.getStoreState()).isEqualTo(Archive.StoreState.PROVISIONAL);

        Files.delete(directory.resolve(CLUSTER_ID + "/" + Archive.PROVISIONAL_MARKER));
        Files.setAttribute(directory.resolve(CLUSTER_ID.toString()), "unix:mode", 0755);
        archive.createProvisionalStore();

        assertThat(archive.getStoreState()).isEqualTo(Archive.StoreState.PERMANENT);
    }

    @Test
    void directoryStaysProvisionalDuringARecursiveDeletion() throws IOException {
        Archive archive = Archives.openCluster("file:" + directory, CLUSTER_ID);
        archive.createProvisionalStore();
        archive.create("object", ONE_BYTE);

        for (String name : List.of(Archive.PROVISIONAL_MARKER, "object", ".uploads", "")) {
            Files.delete(directory.resolve(CLUSTER_ID + "/" + name));
            assertThat(archive.getStoreState()).isNotEqualTo(Archive.StoreState.PERMANENT);
        }
    }

    @Test
    void newDirectoryBelowAStickyBaseIsPermanent() throws IOException {
        Files.setAttribute(directory, "unix:mode", 01770);
        var archive = new DirectoryArchive(directory, CLUSTER_ID + "/");
        archive.createRoot(false);

        assertThat(archive.getStoreState()).isEqualTo(Archive.StoreState.PERMANENT);
    }

    @Test
    void directoryKeepsTheContract() throws IOException {
        Files.createDirectory(directory.resolve(CLUSTER_ID.toString()));
        checkContract(Archives.openCluster("file:" + directory, CLUSTER_ID));
        checkClustersAreSeparate("file:" + directory);
        checkOutage(Archives.openCluster("file:" + directory.resolve("unmounted"), CLUSTER_ID));
        assertThat(directory.resolve("unmounted")).doesNotExist();
    }

    @Test
    void bucketKeepsTheContract() throws Exception {
        Archive archive;
        try (var server = new S3Server(directory)) {
            String url = server.getArchiveUrl();
            archive = Archives.openCluster(url, CLUSTER_ID);
            checkContract(archive);
            checkClustersAreSeparate(url);
            checkOutage(Archives.openCluster(url.replace("//archive/", "//missing-bucket/"), CLUSTER_ID));

            for (int round = 0; round < 10; round++) {
                String key = "races/" + round;
                var content = ArchiveContent.of(new byte[round % 2 == 0 ? 8 : 1 << 20]);
                assertThat(IntStream.range(0, 8)
                                .boxed()
                                .gather(Gatherers.mapConcurrent(8, _ -> archive.create(key, content))))
                        .containsOnlyOnce(true);
            }

            List<String> names =
                    IntStream.range(0, 1010).mapToObj("%04d"::formatted).toList();
            names.parallelStream().forEach(name -> archive.replace("pages/" + name, ONE_BYTE));
            assertThat(archive.list("pages", "0002", 2000)).isEqualTo(names.subList(3, names.size()));
        }
        checkOutage(archive);
    }

    /** MinIO gives none of these replies. */
    @Test
    void bucketRetriesConflictsAndCutBodiesAndRefusesAnIgnoredRange() throws IOException {
        var replies = new ConcurrentLinkedQueue<HttpHandler>();
        replies.add(exchange -> sendReply(exchange, 409, "<Error><Code>ConditionalRequestConflict</Code></Error>", 0));
        replies.add(exchange -> sendReply(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>", 0));
        replies.add(exchange -> sendReply(exchange, 206, "b", 1));
        replies.add(exchange -> sendReply(exchange, 206, "bc", 0));
        replies.add(exchange -> sendReply(exchange, 200, "abc", 0));
        var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
        server.createContext("/", exchange -> replies.remove().handle(exchange));
        server.start();
        try {
            Archive archive = new S3Archive(
                    (ArchiveUrl.Bucket) ArchiveUrl.parse("s3://archive?endpoint=http://127.0.0.1:"
                            + server.getAddress().getPort()),
                    "");
            var target = new byte[2];

            assertThat(archive.create("key", ONE_BYTE)).isFalse();
            archive.read("key", 1, target, 0, 2);
            assertThat(target).containsExactly('b', 'c');
            checkFailure(Kind.UNAVAILABLE, () -> archive.read("key", 1, target, 0, 2));
        } finally {
            server.stop(0);
        }
    }

    @Test
    void refusesADirectoryBucket() {
        assertThatThrownBy(() -> Archives.openRoot("s3://archive--use1-az4--x-s3"))
                .hasMessageContaining("general purpose");
    }

    @Test
    void simulatedArchiveKeepsTheContract() {
        var archive = new SimulatedArchive(new Random(1));
        checkContract(archive);
        archive.setFailureProbability(1);
        checkOutage(archive);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/archive",
                "http://store",
                "s3://key:secret@bucket",
                "s3://bucket?key=secret",
                "s3:///prefix",
                "file://host/archive",
                "s3://bucket?endpoint=http://key:secret@store"
            })
    void refusesInvalidUrlWithoutRepeatingIt(String url) {
        assertThatThrownBy(() -> new Settings(Map.of("archive_url", url)))
                .hasMessageContaining("s3://BUCKET")
                .hasMessageNotContaining("secret");
    }

    private static void sendReply(HttpExchange exchange, int status, String body, int missingByteCount)
            throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (status == 206) {
                exchange.getResponseHeaders().set("Content-Range", "bytes 1-2/3");
            }
            exchange.sendResponseHeaders(status, body.length() + (long) missingByteCount);
            exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            exchange.getResponseBody().flush();
        }
    }

    private static void checkContract(Archive archive) {
        byte[] bytes = new byte[300_001];
        new Random(1).nextBytes(bytes);
        DiskFile file = new ComponentHarness(1, Map.of()).getDisk().open("segment");
        file.write(0, bytes, 0, bytes.length);
        assertThat(archive.list("", "", 10)).isEmpty();
        assertThat(archive.create("USD/history/1", ArchiveContent.of(file))).isTrue();
        assertThat(archive.create("USD/history/1", ONE_BYTE)).isFalse();
        assertThat(archive.create("USD/history/1", ArchiveContent.of(new byte[32 << 20])))
                .isFalse();
        assertThat(archive.readAll("USD/history/1")).isEqualTo(bytes);
        assertThat(archive.getSize("USD/history/1")).isEqualTo(bytes.length);

        byte[] target = new byte[100];
        archive.read("USD/history/1", bytes.length - 100, target, 0, 100);
        assertThat(target).isEqualTo(Arrays.copyOfRange(bytes, bytes.length - 100, bytes.length));
        checkFailure(Kind.MISSING, () -> archive.read("USD/history/1", bytes.length - 99, target, 0, 100));
        checkFailure(Kind.MISSING, () -> archive.read("USD/history/1", bytes.length, target, 0, 1));

        archive.replace("USD/manifest", ArchiveContent.of(new byte[0]));
        assertThat(archive.readAll("USD/manifest")).isEmpty();
        archive.replace("USD/manifest", ONE_BYTE);
        assertThat(archive.readAll("USD/manifest")).containsExactly(7);
        assertThat(archive.list("", "", 10)).containsExactly("USD/");
        assertThat(archive.list("USD", "", 10)).containsExactly("history/", "manifest");
        assertThat(archive.list("USD", "", 1)).containsExactly("history/");
        assertThat(archive.list("USD", "history/", 1)).containsExactly("manifest");

        archive.delete("USD/manifest");
        archive.delete("USD/manifest");
        assertThat(archive.getSize("USD/manifest")).isEqualTo(Archive.ABSENT);
        checkFailure(Kind.MISSING, () -> archive.readAll("USD/manifest"));
        checkFailure(Kind.MISSING, () -> archive.read("USD/manifest", 0, target, 0, 0));
    }

    private static void checkClustersAreSeparate(String url) {
        assertThat(Archives.openRoot(url).list("", "", 10)).containsExactly(CLUSTER_ID + "/");
        Archive other = Archives.openCluster(url, new UUID(0, 2));
        other.createProvisionalStore();
        assertThat(other.list("", "", 10)).isEmpty();
    }

    private static void checkOutage(Archive archive) {
        checkFailure(Kind.UNAVAILABLE, () -> archive.getSize("key"));
        checkFailure(Kind.UNAVAILABLE, () -> archive.readAll("key"));
        checkFailure(Kind.UNAVAILABLE, () -> archive.list("", "", 1));
        checkFailure(Kind.UNAVAILABLE, () -> archive.create("key", ONE_BYTE));
    }

    private static void checkFailure(Kind expected, Runnable call) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        ArchiveException.class,
                        failure -> assertThat(failure.getKind()).isEqualTo(expected));
    }
}
