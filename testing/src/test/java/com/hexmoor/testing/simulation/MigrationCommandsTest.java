package com.hexmoor.testing.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.cli.Main;
import com.hexmoor.migration.LegacyArchive;
import com.hexmoor.migration.legacy.LegacyState;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterToml;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.objects.ChecksummedObjects;
import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.schema.Manifest;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that read old formats, on a copy of a fixture in real files. */
class MigrationCommandsTest {
    private static final UUID CLUSTER_ID = new UUID(0, 1);
    private static final String NODE_ID = "ledger-usd-0";

    @TempDir
    Path directory;

    @BeforeEach
    void copyFixture() throws IOException {
        PathUtils.copyDirectory(FormatFixture.open("format-v3-release").directory(), directory);
        Files.move(
                directory.resolve("archive"),
                Files.createDirectory(directory.resolve("old")).resolve(CLUSTER_ID.toString()));
    }

    @Test
    void preparationRunsWhileTheEarlierReleaseHasTheLock() throws IOException {
        Path data = directory.resolve(NODE_ID);
        Path marker = data.resolve("hexmoor.v3." + CLUSTER_ID + "." + NODE_ID + ".lock");
        String[] arguments = {
            "prepare-upgrade",
            "-d=" + directory,
            "--id=" + NODE_ID,
            "--data-directory=" + data,
            "--set=archive_url=file:old",
            "--set=replica_disk_reserve_bytes=0"
        };
        try (FileChannel channel = FileChannel.open(marker, StandardOpenOption.WRITE);
                var _ = channel.lock()) {
            assertThat(runCommand(0, arguments)).containsPattern("USD is prepared through position [1-9]");
        }
        assertThat(marker).exists();

        new DataDirectory(data, CLUSTER_ID, NODE_ID, _ -> {}).close();
        assertThat(runCommand(1, arguments)).contains("has no data of an earlier format version");
    }

    @Test
    void restoreOmitsARemovedSetting() throws IOException {
        String url = directory.resolve("old").toUri().toString();
        Archive source = Archives.openCluster(url, CLUSTER_ID);
        ByteReader state = Objects.requireNonNull(ChecksummedObjects.read(source, LegacyState.KEY));
        String payload = new String(state.getArray(), state.getOffset(), state.getRemaining(), ISO_8859_1);
        String replacedLine = "checkpoint_interval_millis = \"400\"";
        assertThat(payload).contains(replacedLine);
        // The configuration has a length prefix, so both lines have 34 characters.
        byte[] edited = payload.replace(replacedLine, "%-34s".formatted("relay_evaluation = \"off\""))
                .getBytes(ISO_8859_1);
        ChecksummedObjects.write(source, LegacyState.KEY, new ByteWriter().writeBytes(edited, 0, edited.length));
        PathUtils.deleteDirectory(directory.resolve("old/" + CLUSTER_ID + "/cluster/states"));

        runCommand(0, "restore", "-d=" + directory.resolve("restored"), "--from=" + url, "--take-over");

        assertThat(directory.resolve("restored/cluster.toml"))
                .content()
                .doesNotContain("relay_evaluation", "checkpoint_interval_millis");
    }

    @Test
    void restoreNamesAMissingDirectory() {
        assertThat(runCommand(
                        1, "restore", "-d=" + directory.resolve("restored"), "--from=file:" + directory + "/absent"))
                .contains("absent is not a directory");
    }

    /** The new leader would take such an object for evidence of a rollback, and admit nothing. */
    @Test
    void restoreWritesNoRootAfterItsPosition() throws IOException {
        PathUtils.deleteDirectory(directory.resolve("old/" + CLUSTER_ID + "/ledgers/USD/tails"));
        Path target = Files.createDirectory(directory.resolve("new"));
        Path restored = directory.resolve("restored");

        runCommand(
                0,
                "restore",
                "-d=" + restored,
                "--from=" + directory.resolve("old").toUri(),
                "--set=archive_url=" + target.toUri(),
                "--accept-data-loss");

        ClusterConfig cluster = ClusterToml.read(restored.resolve("cluster.toml"));
        long position = cluster.settings().get(SettingKeys.RESTORED_POSITION);
        assertThat(target.resolve(cluster.clusterId() + "/ledgers/EUR/roots")
                        .toFile()
                        .list())
                .isNotEmpty()
                .allMatch(name -> HexFormat.fromHexDigitsToLong(name, 17, 33) <= position);
    }

    @Test
    void takeOverFencesTheEarlierReleaseAndItsUpgrade() {
        String url = directory.resolve("old").toUri().toString();
        Archive source = Archives.openCluster(url, CLUSTER_ID);
        Manifest expected = LegacyArchive.readManifest(source);
        assertThat(runCommand(0, "restore", "-d=" + directory.resolve("restored"), "--from=" + url, "--take-over"))
                .contains("fenced cluster " + CLUSTER_ID, "stop all of its nodes for good");

        // Earlier releases compare the position after the log id with the end of their log.
        ByteReader state = Objects.requireNonNull(ChecksummedObjects.read(source, LegacyState.KEY));
        state.readLong();
        assertThat(state.readVarint()).isGreaterThan(1L << 52);
        assertThat(LegacyArchive.readManifest(source)).isEqualTo(expected);
        assertThat(runCommand(
                        0,
                        "restore",
                        "-d=" + directory.resolve("again"),
                        "--from=" + url,
                        "--cluster=" + CLUSTER_ID,
                        "--take-over"))
                .contains("restored at position " + (expected.getPosition() - FormatFixture.UNDECIDED_COUNT));
        assertThat(ManifestStore.readManifest(source, Manifests.FIRST_NUMBER)).matches(Manifests::isFence);
        assertThat(LegacyArchive.isRequired(source)).isTrue();
    }

    /** An idle cluster of an earlier release changes no object, and a running one does not keep its fence. */
    @Test
    void earlierReleaseWithARunningGatewayIsNeverFenced() throws IOException {
        String url = directory.resolve("old").toUri().toString();
        Archive source = Archives.openCluster(url, CLUSTER_ID);
        try (var gateway = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            moveNodesToLoopback(source, gateway.getLocalPort());
            String target = "-d=" + directory.resolve("restored");

            assertThat(runCommand(1, "restore", target, "--from=" + url, "--take-over"))
                    .contains("stop its gateways");
            assertThat(runCommand(0, "restore", target, "--from=" + url)).contains("this is a rehearsal");
        }
        assertThat(ManifestStore.findHead(source)).isNull();
    }

    /** Rewrites the archived state as that of a local cluster whose gateways have gatewayPort. */
    private void moveNodesToLoopback(Archive source, int gatewayPort) throws IOException {
        ByteReader in = Objects.requireNonNull(ChecksummedObjects.read(source, LegacyState.KEY));
        int startOffset = in.getOffset();
        in.readLong();
        in.readVarint();
        Layout.decodePrefix(in);
        ByteWriter state = new ByteWriter().writeBytes(in.getArray(), startOffset, in.getOffset() - startOffset);
        state.writeString(in.readString()
                .replaceAll("http_port = 7401(?=\\s+client_port)", "http_port = " + gatewayPort)
                .replaceAll("host = .*", "host = \"127.0.0.1\""));
        ChecksummedObjects.write(
                source, LegacyState.KEY, state.writeBytes(in.getArray(), in.getOffset(), in.getRemaining()));
        PathUtils.deleteDirectory(directory.resolve("old/" + CLUSTER_ID + "/cluster/states"));
    }

    /** The fixture's cluster is stopped, and has a machine for each node. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreWithoutOptionsLeavesTheStoreOfAStoppedSourceUnchanged(boolean isOnOneMachine) throws IOException {
        Path store = directory.resolve("old");
        Path original = directory.resolve("original");
        PathUtils.copyDirectory(store, original);
        var arguments =
                new ArrayList<>(List.of("restore", "-d=" + directory.resolve("restored"), "--from=" + store.toUri()));
        if (isOnOneMachine) {
            arguments.add(
                    "--hosts=" + Files.writeString(directory.resolve("hosts"), RestoreCommandTest.LOOPBACK_HOSTS));
        }

        assertThat(runCommand(isOnOneMachine ? 0 : 1, arguments.toArray(String[]::new)))
                .contains("may still be in use", "--take-over");
        assertThat(PathUtils.directoryAndFileContentEquals(store, original)).isTrue();
    }

    private static String runCommand(int expectedCode, String... arguments) {
        var output = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertThat(exitCode).as("%s", output).isEqualTo(expectedCode);
        return output.toString();
    }
}
