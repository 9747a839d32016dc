package com.hexmoor.server.storage.ids;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.server.runtime.DiskFile;
import com.hexmoor.server.simulation.SimulatedDisk;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DigestFileTest {
    private static final int LAST_POSITION = 30_000;

    private final DiskFile file = new SimulatedDisk(new SplittableRandom(1)).open("ids/file");
    private final DigestFile digests = new DigestFile(file);

    DigestFileTest() {
        for (int position = 3; position <= LAST_POSITION; position += 3) {
            byte[] payload = createPayload(position);
            digests.appendRecord(position, position / 7, 1 + position % 200, payload, 0, payload.length);
        }
        digests.flushBlocks();
    }

    @Test
    void findsExactlyTheEqualRecords() {
        for (int position = 1; position < LAST_POSITION + 3; position++) {
            var expected = new IdRecords.Original(position, position / 7, 1 + position % 200, true);
            assertThat(digests.findEqualRecord(position, createPayload(position)))
                    .isEqualTo(position % 3 == 0 ? expected : null);
            assertThat(digests.findEqualRecord(position, createPayload(position + 3)))
                    .isNull();
        }
    }

    @Test
    void aDamagedBlockMatchesNothing() {
        file.write(100, new byte[16], 0, 16);

        assertThat(digests.findEqualRecord(3, createPayload(3))).isNull();
        assertThat(digests.findEqualRecord(LAST_POSITION, createPayload(LAST_POSITION)))
                .isNotNull();
    }

    private static byte[] createPayload(int position) {
        return ("operation " + position).getBytes(UTF_8);
    }
}
