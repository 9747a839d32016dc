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
        buffer.add(0x1234_5678_9ABC_DEF0L, 1, 2, 3, 4);
        Object shard = FieldSupport.extraction().fieldValue("shards", Object[].class, buffer)[0];
        FieldSupport.extraction().fieldValue("claims", long[].class, shard)[fieldIndex] ^= 1 << 20;

        assertThatThrownBy(() -> buffer.visitClaims((_, _, _, _) -> {})).isInstanceOf(CorruptDataException.class);
    }
}
