package com.hexmoor.server.process.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MountTableTest {
    @TempDir
    Path root;

    @BeforeEach
    void createMachine() throws IOException {
        Files.createDirectories(root.resolve("etc/systemd/system"));
        Files.writeString(
                Files.createDirectories(root.resolve("proc/self")).resolve("mounts"), "/dev/sda / ext4 rw 0 0\n");
        Files.createSymbolicLink(root.resolve("link"), Files.createDirectories(root.resolve("a volume/store")));
    }

    @Test
    void volumeInFstabGetsADirectoryOnlyWhileItIsMounted() throws IOException {
        String entry = "server:/export\t" + root.toRealPath() + "/a\\040volume nfs rw 0 0\n";
        Files.writeString(root.resolve("etc/fstab"), "# /etc/fstab\n/swap none swap sw 0 0\n" + entry);
        assertStoreIsRefused();

        Files.writeString(root.resolve("proc/self/mounts"), entry);
        prepareStore();
        assertThat(root.resolve("link/" + new UUID(0, 1))).isDirectory();
    }

    @Test
    void bareMountPointOfAMountUnitIsRefused() throws IOException {
        Files.writeString(root.resolve("etc/systemd/system/volume.mount"), "[Mount]\nWhere=" + root + "/a volume\n");
        assertStoreIsRefused();
    }

    private void assertStoreIsRefused() {
        Throwable refusal = catchThrowable(this::prepareStore);
        assertThat(root.resolve("link"))
                .as("the store below a bare mount point")
                .isEmptyDirectory();
        assertThat(refusal).hasMessageContaining("is not mounted");
    }

    private void prepareStore() {
        var settings = new Settings(Map.of("archive_url", "file:" + root.resolve("link")));
        Archives.prepareStore(
                new Topology(List.of("USD"), 1, 1, 0).createCluster(new UUID(0, 1), "", settings),
                root.resolve("cluster"),
                new MountTable(root));
    }
}
