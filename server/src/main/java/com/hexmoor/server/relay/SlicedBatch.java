package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.wire.Batch;
import com.hexmoor.server.wire.Slice;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * A batch split by ledger. Splitting is the relay's only work on every byte of the log, so it runs on a background
 * thread, and the node thread copies whole runs. Instances are reused.
 */
final class SlicedBatch {
    /** The values of each multi-ledger operation: position, layout or offset in the batch's array, and packed ledgers. */
    final LongArrayList multiLedgerOperations = new LongArrayList();

    /** The ledgers that have operations. */
    final IntArrayList ledgers = new IntArrayList();

    /** By ledger: its slice items, less the first one's position delta. */
    private final ByteWriter[] runs;

    private final long[] firstPositions;
    private final long[] lastPositions;
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final ByteReader reader = new ByteReader();
    private final Operation operation = new Operation();
    private boolean packsLayouts;

    SlicedBatch(int ledgerCount) {
        runs = new ByteWriter[ledgerCount];
        Arrays.setAll(runs, ledger -> new ByteWriter(64));
        firstPositions = new long[ledgerCount];
        lastPositions = new long[ledgerCount];
    }

    /** packsLayouts also decodes the multi-ledger operations, to give each a {@link CheckLayout} if it fits. */
    void split(Batch batch, boolean packsLayouts) {
        this.packsLayouts = packsLayouts;
        ledgers.forEachInt(ledger -> runs[ledger].clear());
        ledgers.clear();
        multiLedgerOperations.clear();
        Slice.visitRecords(batch, participants, this::addRecord);
    }

    void copyRun(int ledger, long timeMillis, Slice target) {
        ByteWriter run = runs[ledger];
        target.addRun(firstPositions[ledger], lastPositions[ledger], timeMillis, run.getArray(), 0, run.getLength());
    }

    private void addRecord(long position, byte[] bytes, int offset, int length, int participantCount) {
        for (int index = 0; index < participantCount; index++) {
            int ledger = participants[index];
            ByteWriter run = runs[ledger];
            if (run.isEmpty()) {
                ledgers.addInt(ledger);
                firstPositions[ledger] = position;
            } else {
                run.writeVarint(position - lastPositions[ledger]);
            }
            run.writeBytes(bytes, offset, length);
            lastPositions[ledger] = position;
        }
        if (participantCount > 1) {
            long packedLedgers = ReadMerges.packLedgers(participants, participantCount);
            long layout = CheckLayout.NOT_PACKED;
            if (packsLayouts && packedLedgers != 0) {
                Batch.decodeRecord(reader.wrap(bytes, offset, length), operation);
                layout = CheckLayout.pack(operation);
            }
            multiLedgerOperations.addLong(position);
            multiLedgerOperations.addLong(layout == CheckLayout.NOT_PACKED ? offset : layout);
            multiLedgerOperations.addLong(packedLedgers);
        }
    }
}
