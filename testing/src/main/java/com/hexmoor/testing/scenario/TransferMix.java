package com.hexmoor.testing.scenario;

import com.hexmoor.cli.bench.Population;
import com.hexmoor.cli.bench.TransferGenerator;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/** Repeats a sample of a workload's transfers with other ids, which is much faster than filtering the generator. */
final class TransferMix {
    private static final int SAMPLE_SIZE = 200_000;

    private final List<byte[]> sample = new ArrayList<>();

    TransferMix(Population population, Predicate<Operation> filter) {
        var generator = new TransferGenerator(population, 1, 1);
        var transfer = new Operation();
        var out = new ByteWriter();
        for (long number = 0; sample.size() < SAMPLE_SIZE; number++) {
            generator.fillTransfer(number, transfer);
            OperationCodec.encode(transfer, out.clear());
            if (filter.test(transfer)) {
                sample.add(out.toByteArray());
            }
        }
    }

    /** The same idKey and number give the same transfer. Every second pass is reversed, so that no account drains. */
    void fillTransfer(long idKey, long number, Operation transfer) {
        OperationCodec.decode(new ByteReader(sample.get((int) (number % SAMPLE_SIZE))), transfer);
        transfer.idHigh = new SplittableRandom(idKey + number).nextLong();
        transfer.idLow = idKey + number;
        for (int leg = 0; leg < transfer.legCount && number / SAMPLE_SIZE % 2 == 1; leg++) {
            transfer.legAmounts[leg] = -transfer.legAmounts[leg];
        }
    }
}
