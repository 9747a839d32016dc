package com.hexmoor.server.objects.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LedgerRootsTest {
    private static final long BRANCH = 7;
    private static final long STORE_ID = 5;
    private static final Manifest MANIFEST = Manifest.newBuilder()
            .setNumber(1)
            .setBranchId(BRANCH)
            .setTokens(ByteString.copyFrom(new byte[1 << 20]))
            .build();

    private final SimulatedArchive store = new SimulatedArchive(new SplittableRandom(1));
    private final LedgerRoots roots =
            new LedgerRoots(null, STORE_ID, List.of(), BRANCH, 0, 1, Manifests.computeHash(MANIFEST), null, List.of());

    @BeforeEach
    void createStoreId() {
        StoreId.readOrCreate(store, STORE_ID);
    }

    @Test
    void checkOfTheStoreReadsNoTokens() {
        ManifestStore.publish(store, MANIFEST);
        ManifestStore.publish(store, MANIFEST.toBuilder().setNumber(2).build());
        long startByteCount = store.getReadByteCount();

        assertThat(roots.findStoreId(store)).isEqualTo(STORE_ID);
        assertThat(store.getReadByteCount() - startByteCount).isLessThan(200);
    }

    @Test
    void storeWithoutTheManifestIsRefused() {
        assertThat(roots.findStoreId(store)).isEqualTo(StoreId.NONE);
        ManifestStore.publish(store, MANIFEST.toBuilder().setPosition(1).build());
        assertThat(roots.findStoreId(store)).isEqualTo(StoreId.NONE);
    }

    @Test
    void storeThatAwaitsTheManifestTakesUploadsButAllowsNoDeletion() {
        Manifest next = MANIFEST.toBuilder().setNumber(2).build();
        var unpublished = new LedgerRoots(
                null,
                STORE_ID,
                List.of(),
                BRANCH,
                0,
                2,
                Manifests.computeHash(next),
                Manifests.computeHash(MANIFEST),
                List.of());
        ManifestStore.publish(store, MANIFEST);
        assertThat(unpublished.findStoreId(store)).isEqualTo(STORE_ID);
        assertThat(unpublished.allowsLocalDeletion(store)).isFalse();

        ManifestStore.publish(store, next);
        assertThat(unpublished.allowsLocalDeletion(store)).isTrue();
    }

    @Test
    void successorOfAnotherBranchIsRefused() {
        ManifestStore.publish(store, MANIFEST);
        ManifestStore.publish(
                store, MANIFEST.toBuilder().setNumber(2).setBranchId(BRANCH + 1).build());
        assertThat(roots.findStoreId(store)).isEqualTo(StoreId.NONE);
    }

    /** The replicas of a fenced log upload their last records for the restore. FencedLogTest shows that it admits nothing. */
    @Test
    void fenceOfTheSameBranchIsAccepted() {
        ManifestStore.publish(store, MANIFEST);
        ManifestStore.writeFence(store, new UUID(0, 2));
        assertThat(roots.findStoreId(store)).isEqualTo(STORE_ID);
    }

    @Test
    void fenceOfAnotherBranchIsRefused() {
        ManifestStore.publish(store, MANIFEST);
        ManifestStore.publish(
                store, MANIFEST.toBuilder().setNumber(2).setBranchId(BRANCH + 1).build());
        ManifestStore.writeFence(store, new UUID(0, 2));
        assertThat(roots.findStoreId(store)).isEqualTo(StoreId.NONE);
    }
}
