package com.hexmoor.server.ledger.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.engine.state.OutcomeHash;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.runtime.SettingConflictException;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class OutcomeHashTest {
    @Test
    void storedSumsAreLoadedOnlyWithTheirRangeSize() {
        var stored = new OutcomeHash(10);
        stored.addHash(5000, 7);
        var encoded = new ByteWriter();
        stored.encode(encoded);

        var loaded = new OutcomeHash(10);
        loaded.decode(new ByteReader(encoded.toByteArray()));
        assertThat(loaded.closeRanges(9000)).isEqualTo(stored.closeRanges(9000));
        assertThatThrownBy(() -> new OutcomeHash(20).decode(new ByteReader(encoded.toByteArray())))
                .isInstanceOf(SettingConflictException.class)
                .hasMessage("hash_range_bits=20 cannot change: the checkpoint was created with 10");
    }

    @Test
    void highBitsOfAnOutcomeAreNotConfusedWithThePosition() {
        var hashes = new HashSet<Long>();
        for (long position = 0; position < 4096; position++) {
            for (int bit = 0; bit < Outcome.TOTAL_BITS; bit++) {
                hashes.add(RecordDigest.hashOutcome(position, 1 << bit));
            }
        }
        assertThat(hashes).hasSize(4096 * Outcome.TOTAL_BITS);
    }
}
