package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.sequencer.log.Segment;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A prefix of the log in brief: its cursor, and for each ledger the end of the last batch that names it. The summary at
 * the start of a segment tells which ledgers the segments before it hold, even after they are dropped.
 */
public final class LogSummary {
    private LogCursor cursor = LogCursor.START;
    private long[] lastPositions = new long[0];

    /** Returns the summary of everything before segment. */
    public static LogSummary readAtStart(Segment segment) {
        return decode(segment.readStartState());
    }

    public LogCursor getCursor() {
        return cursor;
    }

    /** Returns the number of ledgers created. */
    public int getLedgerCount() {
        return lastPositions.length;
    }

    /** Returns the end position of the last batch that names ledger, or 0. */
    public long getLastPosition(int ledger) {
        return ledger < lastPositions.length ? lastPositions[ledger] : 0;
    }

    void addBatch(LogCursor end, BitSet ledgers) {
        cursor = end;
        if (ledgers.length() > lastPositions.length) {
            lastPositions = Arrays.copyOf(lastPositions, ledgers.length());
        }
        for (int ledger = ledgers.nextSetBit(0); ledger >= 0; ledger = ledgers.nextSetBit(ledger + 1)) {
            lastPositions[ledger] = end.position();
        }
    }

    void encode(ByteWriter out) {
        cursor.encode(out);
        out.writeVarint(lastPositions.length);
        Arrays.stream(lastPositions).forEach(out::writeVarint);
    }

    /** Skips the {@link LedgerHashes} with which the start state of a segment starts. */
    static LogSummary decode(ByteReader in) {
        LedgerHashes.decode(0, in);
        var summary = new LogSummary();
        summary.cursor = LogCursor.decode(in);
        summary.lastPositions = new long[in.readCount()];
        Arrays.setAll(summary.lastPositions, _ -> in.readVarint());
        return summary;
    }
}
