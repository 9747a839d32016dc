package com.hexmoor.server.rpc.chunks;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Makes the copies of a chunk for relays that serve only some ledgers, in one pass over its records. A copy has a gap, as
 * {@link Slice#visitRecords} describes, in place of each run of records that its relays do not need.
 */
public final class ChunkFilter {
    private static final class Output {
        final ByteWriter records = new ByteWriter();

        /** The number of the last record copied, from 1. */
        long lastNumber;
    }

    private final List<RecordSelection> selections;
    private final Output[] outputs;
    private final Output[] rootOutputs;
    private final Output[][] outputsByLedger;
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    public ChunkFilter(List<RecordSelection> selections) {
        this.selections = selections;
        outputs = new Output[selections.size()];
        Arrays.setAll(outputs, _ -> new Output());
        rootOutputs = findOutputs(RecordSelection::isRoot);
        int ledgerCount = selections.stream()
                .mapToInt(selection -> selection.omittedLedgers().length())
                .max()
                .orElse(0);
        outputsByLedger = new Output[ledgerCount][];
        Arrays.setAll(
                outputsByLedger,
                ledger -> findOutputs(selection -> !selection.omittedLedgers().get(ledger)));
    }

    /** Returns the records of chunk for the first selection, which are valid until the next call. */
    ByteWriter filterRecords(Batch.Chunk chunk) {
        for (Output output : outputs) {
            output.records.clear();
            output.lastNumber = 0;
        }
        Slice.visitRecords(chunk, 0, participants, this::addRecord);
        return outputs[0].records;
    }

    /** Returns a copy for each selection. The copies are valid until the next call. */
    List<ChunkCopy> createCopies(ChunkCopy original) {
        Batch.Chunk chunk = original.chunk();
        filterRecords(chunk);
        int checksum = original.computeId().checksum();
        var copies = new ArrayList<ChunkCopy>();
        for (int index = 0; index < outputs.length; index++) {
            ByteWriter records = outputs[index].records;
            var filtered = new Batch.Chunk(
                    chunk.session(),
                    chunk.sequenceNumber(),
                    chunk.operationCount(),
                    records.getArray(),
                    0,
                    records.getLength());
            BitSet omittedLedgers = selections.get(index).omittedLedgers();
            int checksumDifference = checksum ^ ChunkId.computeFrom(filtered).checksum();
            copies.add(new ChunkCopy(
                    original.recipients(),
                    filtered,
                    omittedLedgers,
                    selections.get(index).isRoot() || omittedLedgers.isEmpty(),
                    checksumDifference));
        }
        return copies;
    }

    private Output[] findOutputs(Predicate<RecordSelection> isIncluded) {
        return IntStream.range(0, outputs.length)
                .filter(index -> isIncluded.test(selections.get(index)))
                .mapToObj(index -> outputs[index])
                .toArray(Output[]::new);
    }

    private void addRecord(long number, byte[] bytes, int offset, int length, int participantCount) {
        for (int index = 0; index < participantCount; index++) {
            int ledger = participants[index];
            copyRecord(
                    ledger < outputsByLedger.length ? outputsByLedger[ledger] : outputs, number, bytes, offset, length);
        }
        if (participantCount > 1) {
            copyRecord(rootOutputs, number, bytes, offset, length);
        }
    }

    private static void copyRecord(Output[] targets, long number, byte[] bytes, int offset, int length) {
        for (Output output : targets) {
            if (output.lastNumber < number) {
                Slice.writeGap(output.records, number - 1 - output.lastNumber);
                output.records.writeBytes(bytes, offset, length);
                output.lastNumber = number;
            }
        }
    }
}
