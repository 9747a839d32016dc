package com.hexmoor.server.process.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.DiskFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private static final UUID CLUSTER_ID = new UUID(1, 2);

    @TempDir
    Path root;

    private DataDirectory open(UUID clusterId, String nodeId) throws IOException {
        return new DataDirectory(root.resolve("data"), clusterId, nodeId, failure -> {
            throw new AssertionError(failure);
        });
    }

    @Test
    void deletedMarkerIsFatalAndTheNextStartAcceptsTheDirectory(@TempDir Path dataDirectory) throws IOException {
        var clusterId = new UUID(0, 1);
        List<Throwable> failures = new ArrayList<>();
        try (var running = new DataDirectory(dataDirectory, clusterId, "ledger-0", failures::add)) {
            running.open("remaining").close();
            Path markerFile = dataDirectory.resolve(
                    "hexmoor.v" + DataDirectory.FORMAT_VERSION + "." + clusterId + ".ledger-0.lock");
            Files.delete(markerFile);
            assertThatThrownBy(() -> running.open("new")).hasStackTraceContaining("was deleted");
            Files.delete(markerFile);
            assertThatThrownBy(running::getFreeBytes).hasStackTraceContaining("was deleted");
        }

        try (var restarted = new DataDirectory(dataDirectory, clusterId, "ledger-0", failures::add)) {
            assertThat(restarted.list("")).containsExactly("remaining");
        }
        assertThat(failures).hasSize(2);
    }

    /** Copying a backup over the directory replaces the marker, and unlinks the open files too. */
    @Test
    void replacedMarkerIsFatal() throws IOException {
        List<Throwable> failures = new ArrayList<>();
        try (var running = new DataDirectory(root, CLUSTER_ID, "a", failures::add)) {
            Path markerFile = root.resolve("hexmoor.v" + DataDirectory.FORMAT_VERSION + "." + CLUSTER_ID + ".a.lock");
            Files.delete(markerFile);
            Files.createFile(markerFile);

            assertThatThrownBy(running::getFreeBytes).hasStackTraceContaining("was replaced");
        }
        assertThat(failures).hasSize(1);
    }

    @Test
    void storesFilesAcrossRestarts() throws IOException {
        byte[] content = new byte[3_000_001];
        new Random(1).nextBytes(content);
        try (DataDirectory disk = open(CLUSTER_ID, "a");
                DiskFile file = disk.open("USD/history/new")) {
            file.write(5, content, 0, content.length);
            file.sync();
            disk.rename("USD/history/new", "USD/history/1");
            disk.syncDirectory("USD/history");
        }
        try (DataDirectory disk = open(CLUSTER_ID, "a");
                DiskFile file = disk.open("USD/history/1")) {
            assertThat(disk.list("USD/history")).containsExactly("1");
            assertThat(disk.list("")).isEmpty();
            assertThat(disk.list("EUR")).isEmpty();
            assertThat(disk.listDirectories("USD")).containsExactly("history");
            disk.delete("USD/history/1");
            byte[] target = new byte[content.length + 10];
            assertThat(file.read(5, target, 0, target.length)).isEqualTo(content.length);
            assertThat(Arrays.mismatch(content, target)).isEqualTo(content.length);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void closingAFileReleasesItsPrefetchDescriptor() throws IOException {
        try (DataDirectory disk = open(CLUSTER_ID, "a")) {
            DiskFile file = disk.open("USD/ids/1");
            Path path = root.resolve("data/USD/ids/1").toRealPath();
            file.prefetch(0, 1);
            file.prefetch(1 << 20, 4096);
            assertThat(countDescriptors(path)).isEqualTo(2);
            file.close();
            file.prefetch(0, 1);
            assertThat(countDescriptors(path)).isZero();
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void onlyAWriteThatCompletesAChunkOpensTheWritebackDescriptor() throws IOException {
        try (DataDirectory disk = open(CLUSTER_ID, "a");
                DiskFile file = disk.open("USD/history/1")) {
            Path path = root.resolve("data/USD/history/1").toRealPath();
            file.write(ChannelFile.WRITEBACK_CHUNK_BYTES - 2, new byte[1], 0, 1);
            file.writeWithoutWriteback(ChannelFile.WRITEBACK_CHUNK_BYTES - 1, new byte[1], 0, 1);
            assertThat(countDescriptors(path)).isEqualTo(1);
            file.write(ChannelFile.WRITEBACK_CHUNK_BYTES - 1, new byte[1], 0, 1);
            assertThat(countDescriptors(path)).isEqualTo(2);
        }
    }

    private static int countDescriptors(Path target) throws IOException {
        int count = 0;
        for (File link : new File("/proc/self/fd").listFiles()) {
            count += link.getCanonicalFile().equals(target.toFile()) ? 1 : 0;
        }
        return count;
    }

    @Test
    void syncsTheParentOfAnExistingDirectoryOnce() throws IOException {
        open(CLUSTER_ID, "a").close();
        Path parent = Files.createDirectories(root.resolve("data/USD/history")).getParent();
        Path events = root.resolve("events.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withThreshold(Duration.ZERO);
            recording.start();
            try (DataDirectory disk = open(CLUSTER_ID, "a")) {
                disk.open("USD/history/1").close();
                disk.open("USD/history/2").close();
            }
            recording.dump(events);
        }
        assertThat(RecordingFile.readAllEvents(events))
                .extracting(event -> event.getString("path"))
                .containsOnlyOnce(root.toString(), String.valueOf(parent));
    }

    @Test
    void refusesTheDirectoryOfAnotherClusterOrNode() throws IOException {
        open(CLUSTER_ID, "a").close();
        assertThatThrownBy(() -> open(new UUID(3, 4), "a")).hasMessageContaining("belongs to cluster " + CLUSTER_ID);
        assertThatThrownBy(() -> open(CLUSTER_ID, "b")).hasMessageContaining("belongs to node a");
        open(CLUSTER_ID, "a").close();
    }

    @Test
    void refusesANewerFormat() throws IOException {
        Files.createFile(Files.createDirectory(root.resolve("data")).resolve("hexmoor.v5." + CLUSTER_ID + ".a.lock"));
        assertThatThrownBy(() -> open(CLUSTER_ID, "a")).hasMessageContaining("has format version 5");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void marksAnOlderDirectoryAsVersion4(int version) throws IOException {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.createFile(data.resolve("hexmoor.v" + version + "." + CLUSTER_ID + ".a.lock"));
        open(CLUSTER_ID, "a").close();
        assertThat(data.toFile().list())
                .containsExactlyInAnyOrder(DataDirectory.MIGRATION_MARKER, "hexmoor.v4." + CLUSTER_ID + ".a.lock");
    }

    @Test
    void refusesADirectoryWithUnrelatedFilesAndLeavesItUnchanged() throws IOException {
        Path notes =
                Files.createFile(Files.createDirectory(root.resolve("data")).resolve("notes.txt"));
        assertThatThrownBy(() -> open(CLUSTER_ID, "a")).hasMessageContaining("no Hexmoor marker");
        assertThat(root.resolve("data").toFile().listFiles()).containsExactly(notes.toFile());
    }

    /** A symbolic link to itself makes stat and open fail with ELOOP. */
    @Test
    void failedStatIsNotAbsence() throws IOException {
        try (DataDirectory disk = open(CLUSTER_ID, "a")) {
            disk.open("USD/marker").close();
            Files.createSymbolicLink(root.resolve("data/USD/history"), Path.of("history"));
            assertThat(disk.exists("USD/absent")).isFalse();
            assertThatThrownBy(() -> disk.exists("USD/history")).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> disk.list("USD/history")).isInstanceOf(UncheckedIOException.class);
            assertThatThrownBy(() -> disk.list("USD")).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    void failedOpenOfADirectoryIsNotAFailedSync() throws IOException {
        try (DataDirectory disk = open(CLUSTER_ID, "a")) {
            Files.createSymbolicLink(root.resolve("data/USD"), Path.of("USD"));
            disk.syncDirectory("absent");
            assertThatThrownBy(() -> disk.syncDirectory("USD")).isExactlyInstanceOf(UncheckedIOException.class);
        }
    }

    /** A read of a directory fails with EISDIR, which reaches Java as EIO does. */
    @Test
    void failedReadIsDamageUnlessTheFileIsClosed() throws IOException {
        var file = new ChannelFile(root, FileChannel.open(root), _ -> {});
        assertThatThrownBy(() -> file.read(0, new byte[1], 0, 1)).isInstanceOf(CorruptDataException.class);
        file.close();
        assertThatThrownBy(() -> file.read(0, new byte[1], 0, 1)).isInstanceOf(UncheckedIOException.class);
    }

    /** An interrupt makes the next fsync fail. */
    @Test
    void failedSyncOfANewDirectoryIsFatal() throws IOException {
        var failures = new ArrayList<Throwable>();
        try (var disk = new DataDirectory(root.resolve("data"), CLUSTER_ID, "a", failures::add)) {
            Thread.currentThread().interrupt();
            try {
                assertThatThrownBy(() -> disk.open("USD/marker")).isInstanceOf(SyncFailure.class);
            } finally {
                Thread.interrupted();
            }
        }
        assertThat(failures).singleElement().isInstanceOf(SyncFailure.class);
    }
}
