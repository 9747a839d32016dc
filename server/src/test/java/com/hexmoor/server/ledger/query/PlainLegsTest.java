package com.hexmoor.server.ledger.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.server.ledger.engine.EngineHarness;
import com.hexmoor.server.ledger.history.HistoryRecord;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlainLegsTest {
    private static final int[] LEDGERS = {0, 1, 127, 128, 299};

    private final Random random = new Random(1);

    @Test
    void decodesTheLegsOfEachParticipant() {
        for (int count = 0; count < 2000; count++) {
            Operation transfer = createTransfer();
            HistoryRecord record = encodeRecord(transfer);
            for (int ledger : Arrays.copyOf(transfer.legLedgers, transfer.legCount)) {
                int[] expectedLegs = IntStream.range(0, transfer.legCount)
                        .filter(leg -> transfer.legLedgers[leg] == ledger)
                        .toArray();
                var legs = new PlainLegs(ledger);

                assertThat(legs.tryDecode(record)).isTrue();
                assertThat(Arrays.copyOf(legs.accounts, legs.count))
                        .isEqualTo(selectValues(transfer.legAccounts, expectedLegs));
                assertThat(Arrays.copyOf(legs.amounts, legs.count))
                        .isEqualTo(selectValues(transfer.legAmounts, expectedLegs));
            }
        }
    }

    @Test
    void declinesAnOpening() {
        assertThat(new PlainLegs(0).tryDecode(encodeRecord(EngineHarness.createOpening(1, 2))))
                .isFalse();
    }

    private Operation createTransfer() {
        var transfer = new Operation().resetTransfer(random.nextLong(), random.nextLong());
        int ledgerCount = 1 + random.nextInt(LEDGERS.length);
        int firstIndex = random.nextInt(LEDGERS.length);
        long amount = 1;
        for (int remaining = 2 + random.nextInt(1 << random.nextInt(5)); remaining > 0; remaining--) {
            amount = random.nextBoolean() ? -amount : random.nextLong() >> random.nextInt(1, 64);
            transfer.addLeg(
                    LEDGERS[(firstIndex + random.nextInt(ledgerCount)) % LEDGERS.length],
                    random.nextLong() >>> random.nextInt(1, 64),
                    amount);
        }
        return transfer;
    }

    private HistoryRecord encodeRecord(Operation operation) {
        var payload = new ByteWriter();
        RecordPayload.encode(random.nextInt(1000), operation, payload);
        var record = new HistoryRecord();
        record.bytes = payload.toByteArray();
        record.payloadLength = record.bytes.length;
        return record;
    }

    private static long[] selectValues(long[] values, int[] indexes) {
        return Arrays.stream(indexes).mapToLong(index -> values[index]).toArray();
    }
}
