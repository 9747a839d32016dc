package com.hexmoor.server.objects.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestStoreTest {
    private static final UUID SUCCESSOR = new UUID(0, 2);

    private final SimulatedArchive store = new SimulatedArchive(new SplittableRandom(1));

    @Test
    void emptyStoreHasNoHead() {
        assertThat(ManifestStore.findHead(store)).isNull();
        assertThatThrownBy(() -> ManifestStore.writeFence(store, SUCCESSOR)).hasMessageContaining("no intact manifest");
    }

    @Test
    void takenNumberIsNotOverwritten() {
        publishManifests(1, 2);

        assertThat(ManifestStore.publish(
                        store, createManifest(2).toBuilder().setPosition(7).build()))
                .isFalse();
        requireHead(2);
    }

    @Test
    void delayedPublicationOfACollectedNumberDoesNotMoveTheHeadBack() {
        publishManifests(100, 101, 3);

        requireHead(101);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "x"})
    void equallyDamagedListingsNeitherHideNorInventAHead(String firstCharacter) {
        publishManifests(1, 2, 3, 1);
        store.setListingDamage(name -> firstCharacter + name.substring(1));

        requireHead(3);
    }

    @Test
    void hintReplacesADamagedHeadUntilItIsDamagedToo() {
        publishManifests(1, 2);
        store.getObjects().put(ManifestStore.formatKey(2), store.readAll(ManifestStore.formatKey(1)));
        requireHead(2);

        store.getObjects().put(ManifestStore.HINT_KEY, new byte[3]);
        assertThat(ManifestStore.findHead(store)).isEqualTo(new ManifestStore.Head(2, createManifest(1)));
    }

    @Test
    void fenceTakesTheNextNumberOnce() {
        publishManifests(1, 2);

        Manifest fence = ManifestStore.writeFence(store, SUCCESSOR);

        assertThat(fence.getPosition()).isEqualTo(createManifest(2).getPosition());
        assertThat(ManifestStore.publish(store, createManifest(3))).isFalse();
        assertThat(ManifestStore.writeFence(store, new UUID(0, 3))).isEqualTo(fence);
    }

    @Test
    void storeKeepsItsIdUnlessThatIsDamaged() {
        assertThat(StoreId.readOrCreate(store, 5)).isEqualTo(5);
        assertThat(StoreId.readOrCreate(store, 6)).isEqualTo(5);

        store.getObjects().put(StoreId.KEY, new byte[3]);
        assertThat(StoreId.readOrCreate(store, 7)).isEqualTo(7);
    }

    private static Manifest createManifest(long number) {
        return Manifest.newBuilder().setNumber(number).setPosition(10 * number).build();
    }

    private void publishManifests(long... numbers) {
        for (long number : numbers) {
            assertThat(ManifestStore.publish(store, createManifest(number))).isTrue();
        }
    }

    private void requireHead(long number) {
        assertThat(ManifestStore.findHead(store)).isEqualTo(new ManifestStore.Head(number, createManifest(number)));
    }
}
