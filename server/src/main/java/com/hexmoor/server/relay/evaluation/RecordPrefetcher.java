package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.messages.ResultStream;
import java.util.Arrays;

/**
 * Passes records to the evaluator in groups, after loading their operations in a short loop. Each record names an operation
 * that has left the processor's cache, and only such a loop lets the misses overlap.
 */
final class RecordPrefetcher implements ResultStream.Handler {
    static final int GROUP_SIZE = 64;

    private enum Kind {
        OUTCOME,
        MERGED,
        READS
    }

    /** The parameters of a handler method; each kind sets its own. */
    private static final class BufferedRecord {
        Kind kind = Kind.OUTCOME;
        int outcome;
        int pendingParticipants;
        long tightestRead;
        int ledger;
        int offset;
        int length;
    }

    private final OperationTable table;
    private final ResultStream.Handler target;
    private final long[] positions = new long[GROUP_SIZE];
    private final BufferedRecord[] records = new BufferedRecord[GROUP_SIZE];
    private byte[] bytes = {};
    private int count;

    RecordPrefetcher(OperationTable table, ResultStream.Handler target) {
        this.table = table;
        this.target = target;
        Arrays.setAll(records, _ -> new BufferedRecord());
    }

    void decodeRecords(ByteReader results) {
        bytes = results.getArray();
        ResultStream.decode(results, this);
        flush();
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        if (Outcome.isDuplicate(outcome)) {
            target.onOutcome(position, outcome, originalPosition, originalTimeMillis);
        } else {
            addRecord(Kind.OUTCOME, position).outcome = outcome;
        }
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        onMerged(position, ~(1 << participantIndex), tightestRead);
    }

    @Override
    public void onMerged(long position, int pendingParticipants, long tightestRead) {
        BufferedRecord record = addRecord(Kind.MERGED, position);
        record.pendingParticipants = pendingParticipants;
        record.tightestRead = tightestRead;
    }

    @Override
    public void onReads(long position, int ledger, byte[] recordBytes, int offset, int length) {
        BufferedRecord record = addRecord(Kind.READS, position);
        record.ledger = ledger;
        record.offset = offset;
        record.length = length;
    }

    @Override
    public void onChainRun(long firstPosition, long account, ByteReader links) {
        // The same publication has these operations' reads, so they are already loaded.
        flush();
        target.onChainRun(firstPosition, account, links);
    }

    @Override
    public void onCommittedRange(int ledger, long firstPosition, long lastPosition) {
        target.onCommittedRange(ledger, firstPosition, lastPosition);
    }

    @Override
    public void onRepeat(long position, long originalPosition, long originalTimeMillis) {
        target.onRepeat(position, originalPosition, originalTimeMillis);
    }

    @Override
    public void onChainEnd(long account) {
        flush();
        target.onChainEnd(account);
    }

    private BufferedRecord addRecord(Kind kind, long position) {
        if (count == GROUP_SIZE) {
            flush();
        }
        positions[count] = position;
        records[count].kind = kind;
        return records[count++];
    }

    private void flush() {
        table.prefetchOperations(positions, count);
        for (int index = 0; index < count; index++) {
            BufferedRecord record = records[index];
            long position = positions[index];
            switch (record.kind) {
                case OUTCOME -> target.onOutcome(position, record.outcome, 0, 0);
                case MERGED -> target.onMerged(position, record.pendingParticipants, record.tightestRead);
                case READS -> target.onReads(position, record.ledger, bytes, record.offset, record.length);
            }
        }
        count = 0;
    }
}
