package com.hexmoor.server.ledger.ids;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.server.runtime.CorruptDataException;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdBufferChecksumTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4})
    void claimThatChangesInMemoryIsNotFlushed(int fieldIndex) {
        var buffer = new IdBuffer(16);
        IdHasher hasher =
                (space, high, low) -> IdPattern.createKey(space, high, low).hash();
        buffer.add(hasher.hashLongs(1, 2, 3), 1, 2, 3, 4);
        buffer.verifyClaims(hasher);
        Object shard = FieldSupport.extraction().fieldValue("shards", Object[].class, buffer)[0];
        FieldSupport.extraction().fieldValue("claims", long[].class, shard)[fieldIndex] ^= 1 << 20;

        assertThatThrownBy(() -> buffer.verifyClaims(hasher)).isInstanceOf(CorruptDataException.class);
    }
}
