package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.messages.Batch;
import com.hexmoor.server.messages.InputHash;
import com.hexmoor.server.messages.Slice;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A batch split by ledger. Splitting is a relay's only work on each record, so it runs on a background thread, and the
 * node thread copies whole runs. Instances are reused.
 */
public final class SlicedBatch {
    private static final class Run {
        /** The ledger's slice items, less the first one's position delta. */
        final ByteWriter items = new ByteWriter(64);

        long firstPosition;
        long lastPosition;
    }

    /** On a root all multi-ledger operations, and on a leaf those that name one of its ledgers. */
    public final IntArrayList multiLedgerOperations = new IntArrayList();

    /** Holds those operations, in position order. */
    public final PendingOperations operations = new PendingOperations();

    /** The served ledgers that have operations, or for which the sequencers have hashed one. */
    public final IntArrayList ledgers = new IntArrayList();

    public final BitSet servedLedgers;

    /** By ledger; null unless it is served. */
    private final @Nullable Run[] runs;

    private final boolean isRoot;
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];
    private final ByteReader reader = new ByteReader();
    private final Operation decoded = new Operation();

    /** servedLedgers must not change. */
    public SlicedBatch(BitSet servedLedgers, boolean isRoot) {
        this.servedLedgers = servedLedgers;
        this.isRoot = isRoot;
        runs = new Run[servedLedgers.length()];
        servedLedgers.stream().forEach(ledger -> runs[ledger] = new Run());
    }

    public void split(Batch batch) {
        Slice.visitRecords(batch, participants, this::addRecord);
        for (int ledger = servedLedgers.nextSetBit(0); ledger >= 0; ledger = servedLedgers.nextSetBit(ledger + 1)) {
            if (getRun(ledger).items.isEmpty() && batch.getInputHash(ledger) != InputHash.INITIAL) {
                ledgers.addInt(ledger);
            }
        }
    }

    public void clear() {
        ledgers.forEachInt(ledger -> getRun(ledger).items.clear());
        ledgers.clear();
        multiLedgerOperations.clear();
        operations.releaseAllRecords();
    }

    public void copyRun(int ledger, long timeMillis, Slice target) {
        Run run = getRun(ledger);
        if (!run.items.isEmpty()) {
            target.addRun(
                    run.firstPosition, run.lastPosition, timeMillis, run.items.getArray(), 0, run.items.getLength());
        }
    }

    private Run getRun(int ledger) {
        return Objects.requireNonNull(runs[ledger]);
    }

    private void addRecord(long position, byte[] bytes, int offset, int length, int participantCount) {
        boolean isServed = false;
        for (int index = 0; index < participantCount; index++) {
            int ledger = participants[index];
            Run run = ledger < runs.length ? runs[ledger] : null;
            if (run != null) {
                isServed = true;
                if (run.items.isEmpty()) {
                    ledgers.addInt(ledger);
                    run.firstPosition = position;
                } else {
                    run.items.writeVarint(position - run.lastPosition);
                }
                run.items.writeBytes(bytes, offset, length);
                run.lastPosition = position;
            }
        }
        if (participantCount > 1 && (isRoot || isServed)) {
            int operation = operations.createOperation(position, participants, participantCount);
            if (isRoot) {
                Batch.decodeRecord(reader.wrap(bytes, offset, length), decoded);
                operations.setChecks(operation, decoded);
            }
            multiLedgerOperations.addInt(operation);
        }
    }
}
