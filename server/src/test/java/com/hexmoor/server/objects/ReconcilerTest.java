package com.hexmoor.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReconcilerTest {
    private final Random random = new Random(1);
    private final SimulatedArchive store = new SimulatedArchive(random);
    private final SimulatedArchive source = new SimulatedArchive(random);
    private final Reconciler reconciler = new Reconciler(store, List.of(ObjectSource.ofStore(source)));
    private final ObjectReader reader = new ObjectReader(List.of(store));

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 16_384, 16_385, 100_000, 9_000_000})
    void rangesOfASplitObjectEqualItsContent(int size) {
        store.setMaxObjectBytes(40_000);
        byte[] content = createContent(size);
        ObjectRef ref = Reconciler.storeObject(store, Sha256::toString, content);

        assertThat(reader.readAll(ref)).isEqualTo(content);
        DiskFile file = reader.open(ref, new ArchiveCache(1024, 1));
        for (int count = 0; count < 20; count++) {
            int offset = random.nextInt(size + 1);
            var range = new byte[Math.min(size - offset, random.nextInt(70_000))];
            file.read(offset, range, 0, range.length);
            assertThat(range).isEqualTo(Arrays.copyOfRange(content, offset, offset + range.length));
        }
    }

    @Test
    void damagedBlockFailsOnlyItsOwnReadsUnlessAnotherStoreHasIt() {
        byte[] content = createContent(100_000);
        ObjectRef ref = Reconciler.storeObject(store, Sha256::toString, content);
        Reconciler.storeObject(source, Sha256::toString, content);
        store.getObjects().get(ref.key())[50_001] ^= 1;

        assertThat(readByte(reader, ref, 10)).isEqualTo(content[10]);
        assertThatThrownBy(() -> readByte(reader, ref, 50_000)).hasMessageContaining("damaged at offset=49152");
        assertThat(readByte(new ObjectReader(List.of(store, source)), ref, 50_001))
                .isEqualTo(content[50_001]);
    }

    @Test
    void anotherObjectWithItsOwnIndexIsNotRead() {
        ObjectRef ref = Reconciler.storeObject(store, Sha256::toString, createContent(100_000));
        Reconciler.storeObject(store, _ -> ref.key(), createContent(100_000));

        assertThatThrownBy(() -> readByte(reader, ref, 10)).isInstanceOf(ArchiveException.class);
        assertThat(reconciler.reconcileObject(ref)).isEqualTo(Reconciler.Result.LOST);
    }

    @Test
    void objectWithoutItsIndexIsReadAndGetsItBack() {
        byte[] content = createContent(100_000);
        ObjectRef ref = Reconciler.storeObject(store, Sha256::toString, content);
        byte[] index = store.getObjects().remove(ref.getIndexKey());

        assertThat(readByte(reader, ref, 70_000)).isEqualTo(content[70_000]);
        assertThat(reconciler.reconcileObject(ref)).isEqualTo(Reconciler.Result.COPIED);
        assertThat(store.readAll(ref.getIndexKey())).isEqualTo(index);
        assertThat(reconciler.reconcileObject(ref)).isEqualTo(Reconciler.Result.INTACT);
    }

    @Test
    void damagedSourceIsNotCopiedAndAnOutageIsNoLoss() {
        ObjectRef ref = Reconciler.storeObject(source, Sha256::toString, createContent(100_000));
        source.getObjects().get(ref.key())[5] ^= 1;
        assertThat(reconciler.reconcileObject(ref)).isEqualTo(Reconciler.Result.LOST);
        assertThat(store.getObjects()).isEmpty();

        source.getObjects().get(ref.key())[5] ^= 1;
        source.setFailureProbability(1);
        assertThatThrownBy(() -> reconciler.reconcileObject(ref)).hasMessageContaining("unavailable");

        source.setFailureProbability(0);
        assertThat(reconciler.reconcileObject(ref)).isEqualTo(Reconciler.Result.COPIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 99_999})
    void damagedOrTruncatedObjectIsUploadedAgain(int damagedOffset) {
        byte[] content = createContent(100_000);
        ObjectRef ref = Reconciler.storeObject(store, Sha256::toString, content);
        store.getObjects().get(ref.key())[damagedOffset] ^= 1;
        Reconciler.storeObject(store, Sha256::toString, content);
        assertThat(store.readAll(ref.key())).isEqualTo(content);

        store.getObjects().put(ref.key(), Arrays.copyOf(content, damagedOffset));
        assertThat(Reconciler.storeIfEqual(store, ref, new ByteArrayFile(content)))
                .isTrue();
        assertThat(store.readAll(ref.key())).isEqualTo(content);
    }

    private byte readByte(ObjectReader objectReader, ObjectRef ref, long offset) {
        var target = new byte[1];
        objectReader.open(ref, new ArchiveCache(1024, 1)).read(offset, target, 0, 1);
        return target[0];
    }

    private byte[] createContent(int size) {
        var content = new byte[size];
        random.nextBytes(content);
        return content;
    }
}
