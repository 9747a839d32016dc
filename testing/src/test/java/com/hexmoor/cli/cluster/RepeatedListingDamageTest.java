package com.hexmoor.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.hexmoor.server.objects.manifest.ManifestStore;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store has two clusters, and its first listings have a flipped bit in the name of the second. */
class RepeatedListingDamageTest {
    private static final String PROMISE = "restore asks which of two clusters to use";
    private static final UUID SECOND_ID = new UUID(0, 2);

    @TempDir
    Path directory;

    @Test
    void oneDamagedListingHidesNoCluster() throws IOException {
        requireAmbiguousSelection(1);
    }

    @Test
    void twoEquallyDamagedListingsHideNoCluster() throws IOException {
        requireAmbiguousSelection(2);
    }

    @Test
    void permanentlyDamagedListingSelectsNoCluster() throws IOException {
        assertThat(selectCluster(Integer.MAX_VALUE)).hasMessageContainingAll("may hide a cluster", "--cluster");
    }

    private void requireAmbiguousSelection(int damagedListingCount) throws IOException {
        assertThat(selectCluster(damagedListingCount))
                .as(PROMISE)
                .isNotNull()
                .hasMessageContainingAll(SECOND_ID.toString(), "--cluster");
    }

    private Throwable selectCluster(int damagedListingCount) throws IOException {
        SimulatedArchive root = new SimulatedArchive(new Random(1));
        for (UUID id : List.of(new UUID(0, 1), SECOND_ID)) {
            String key = id + "/" + ManifestStore.formatKey(1);
            root.getObjects().put(key, new byte[20]);
            Files.createDirectories(directory.resolve(key).getParent());
            Files.write(directory.resolve(key), new byte[20]);
        }
        AtomicInteger listingCount = new AtomicInteger();
        root.setListingDamage(
                name -> name.equals(SECOND_ID + "/") && listingCount.getAndIncrement() < damagedListingCount
                        ? "p" + name.substring(1)
                        : name);
        ArchivedClusters clusters = new ArchivedClusters(directory.toUri().toString());

        return catchThrowable(() -> clusters.selectCluster(root, null, _ -> {}));
    }
}
