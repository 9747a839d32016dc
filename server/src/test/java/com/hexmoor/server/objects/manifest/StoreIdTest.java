package com.hexmoor.server.objects.manifest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.ArchiveException;
import com.hexmoor.server.simulation.SimulatedArchive;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StoreIdTest {
    private final SimulatedArchive store = new SimulatedArchive(new SplittableRandom(1));

    @Test
    void idIsKeptWhileEveryReadFails() {
        StoreId.readOrCreate(store, 1);
        store.setReadListener(key -> {
            throw new ArchiveException(ArchiveException.Kind.MISSING, key, new IOException("Input/output error"));
        });

        assertThatThrownBy(() -> StoreId.readOrCreate(store, 2)).hasMessageContaining("archive is unavailable");

        store.setReadListener(_ -> {});
        assertThat(StoreId.readOrCreate(store, 3)).isEqualTo(1);
    }

    @Test
    void damagedIdIsReplaced() {
        store.getObjects().put(StoreId.KEY, new byte[3]);

        assertThat(StoreId.readOrCreate(store, 2)).isEqualTo(2);
        assertThat(store.getObjects()).containsOnlyKeys(StoreId.KEY);
    }
}
