package com.hexmoor.protocol.frame;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Builds and decodes the results of submitted operations, in any order. A committed result takes about three bytes.
 *
 * <pre>
 * frame:   RESULTS, records
 * record:  signed varint (operation number delta * 4 + kind), then by kind:
 *   0 committed:    signed varint position delta, signed varint time delta
 *   1 outcome:      the same, then a varint {@link Outcome}
 *   2 error:        code byte, message
 *   3 repeat error: varint index among the frame's records of kind 2
 * </pre>
 *
 * Each delta is relative to the frame's previous value, starting from 0.
 */
public final class ResultFrame {
    private static final int COMMITTED = 0;
    private static final int OUTCOME = 1;
    private static final int ERROR = 2;
    private static final int REPEAT_ERROR = 3;
    private static final int KIND_BITS = 2;

    /** Receives results. */
    public interface Handler {
        /** For a duplicate, position and timeMillis are the original's. */
        void onOutcome(long operationNumber, int outcome, long position, long timeMillis);

        /** The status is unknown if code is TIMEOUT, and refused otherwise. */
        void onError(long operationNumber, ErrorCode code, String message);
    }

    private final ByteWriter out = new ByteWriter(64);
    private final Map<Reply.Failure, Integer> errorIndexes = new HashMap<>();
    private long lastNumber;
    private long lastPosition;
    private long lastTimeMillis;

    public ResultFrame() {
        clear();
    }

    public boolean isEmpty() {
        return out.getLength() == 1;
    }

    /** Returns the whole frame, which is valid until the next change. */
    public ByteWriter getFrame() {
        return out;
    }

    public void clear() {
        out.clear().writeByte(FrameType.RESULTS);
        lastNumber = 0;
        lastPosition = 0;
        lastTimeMillis = 0;
        errorIndexes.clear();
    }

    public void addOutcome(long operationNumber, int outcome, long position, long timeMillis) {
        writeHeader(operationNumber, outcome == Outcome.COMMITTED ? COMMITTED : OUTCOME);
        out.writeSignedVarint(position - lastPosition).writeSignedVarint(timeMillis - lastTimeMillis);
        lastPosition = position;
        lastTimeMillis = timeMillis;
        if (outcome != Outcome.COMMITTED) {
            out.writeVarint(outcome);
        }
    }

    public void addError(long operationNumber, Reply.Failure error) {
        Integer index = errorIndexes.get(error);
        if (index != null) {
            writeHeader(operationNumber, REPEAT_ERROR);
            out.writeVarint(index);
            return;
        }
        errorIndexes.put(error, errorIndexes.size());
        writeHeader(operationNumber, ERROR);
        error.encodeBody(out);
    }

    /** Decodes the frame after its type byte. */
    public static void decode(ByteReader in, Handler handler) {
        long number = 0;
        long position = 0;
        long timeMillis = 0;
        List<Reply.Failure> errors = new ArrayList<>(0);
        while (in.hasRemaining()) {
            long header = in.readSignedVarint();
            number += header >> KIND_BITS;
            int kind = (int) header & ((1 << KIND_BITS) - 1);
            if (kind <= OUTCOME) {
                position += in.readSignedVarint();
                timeMillis += in.readSignedVarint();
                int outcome = kind == COMMITTED ? Outcome.COMMITTED : in.readVarintAsInt();
                handler.onOutcome(number, outcome, position, timeMillis);
                continue;
            }
            if (kind == ERROR) {
                errors.add(Reply.Failure.decodeBody(in));
            }
            int index = kind == ERROR ? errors.size() - 1 : in.readVarintAsInt();
            if (index < 0 || index >= errors.size()) {
                throw new MalformedDataException("error index=" + index + " is not below " + errors.size());
            }
            handler.onError(number, errors.get(index).code(), errors.get(index).message());
        }
    }

    private void writeHeader(long operationNumber, int kind) {
        out.writeSignedVarint((operationNumber - lastNumber) << KIND_BITS | kind);
        lastNumber = operationNumber;
    }
}
