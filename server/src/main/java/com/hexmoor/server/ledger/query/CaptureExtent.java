package com.hexmoor.server.ledger.query;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;

/** The operations whose effects a capture of the accounts has: those through a position that were decided when it started. */
public final class CaptureExtent {
    private final long position;
    private final long[] undecidedPositions;

    /** undecidedPositions must ascend. */
    public CaptureExtent(long position, long[] undecidedPositions) {
        this.position = position;
        this.undecidedPositions = undecidedPositions;
    }

    boolean hasUndecided() {
        return undecidedPositions.length > 0;
    }

    /** Visits the operations after afterPosition that changed the captured accounts. */
    void visitAppliedOperations(
            HistoryScanner scanner, long afterPosition, BiConsumer<HistoryRecord, Operation> visitor) {
        UndoLog.visitAppliedOperations(
                scanner,
                afterPosition,
                position,
                candidate -> Arrays.binarySearch(undecidedPositions, candidate) < 0,
                visitor);
    }

    /** Visits the undecided operations through toPosition with their positions, in order. */
    void visitUndecidedOperations(HistoryScanner scanner, long toPosition, ObjLongConsumer<Operation> visitor) {
        var decoder = new RecordDecoder();
        Arrays.stream(undecidedPositions)
                .takeWhile(undecided -> undecided <= toPosition)
                .forEach(
                        undecided -> visitor.accept(decoder.decodeOperation(scanner.readRecord(undecided)), undecided));
    }
}
