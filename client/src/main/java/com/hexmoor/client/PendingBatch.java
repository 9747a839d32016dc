package com.hexmoor.client;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Operations that were submitted together, and the state of each. An operation's number on the wire is the batch's id
 * followed by its original index, in every attempt.
 */
final class PendingBatch extends PendingCall {
    static final int INDEX_BITS = 14;
    static final int MAX_BYTES = 1 << 20;

    /** The memory that an operation uses beyond its encoding. */
    static final int OPERATION_OVERHEAD_BYTES = 16;

    private static final System.Logger LOGGER = System.getLogger(PendingBatch.class.getName());
    private static final int MIN_COMPACTION_COUNT = 16;

    /** A gateway answers only whole frames, so on a slow uplink a larger one would look like a stall, and be resent. */
    private static final int TARGET_FRAME_BYTES = 16 << 10;

    // An operation with neither IN_FLIGHT nor DONE waits to be sent.
    private static final int IN_FLIGHT = 1;
    private static final int DONE = 2;
    private static final int MAYBE_SEQUENCED = 4;

    /** The attempt on the connection before the last move is unanswered, and so may be sequenced too. */
    private static final int DRAINING = 8;

    private final ResultListener listener;
    private OperationBatch operations;
    private byte[] states;
    /** Each operation's original index after a compaction; null before. */
    private int @Nullable [] originalIndexes;
    /** Each operation's latest refusal; null until there is one. */
    private @Nullable Refusal @Nullable [] refusals;

    private int remainingCount;
    private int inFlightCount;
    private int drainingCount;
    private long completedBytes;
    private boolean hasUnknownAttempt;
    private boolean isCompactionPending;

    /** Why an attempt got no outcome. */
    record Refusal(ResultCode code, String message) {
        HexmoorException createException() {
            return new HexmoorException(code, message);
        }
    }

    /** Implemented by a listener whose operations may have an attemptCheck; see {@link HexmoorClient}. */
    interface AttemptChecks {
        @Nullable
        Runnable findAttemptCheck(long tag);
    }

    PendingBatch(OperationBatch operations, ResultListener listener, RetrySchedule schedule) {
        super(schedule);
        this.operations = operations;
        this.listener = listener;
        remainingCount = operations.getCount();
        states = new byte[remainingCount];
    }

    boolean isDone() {
        return remainingCount == 0;
    }

    int getRemainingCount() {
        return remainingCount;
    }

    boolean hasUnsent() {
        return remainingCount > inFlightCount;
    }

    boolean wasRefused(int index) {
        return refusals != null && refusals[index] != null;
    }

    @Override
    boolean hasInFlight() {
        return inFlightCount > 0;
    }

    @Override
    boolean mayHaveTakenEffect() {
        return hasUnknownAttempt;
    }

    /** Returns the budgeted bytes of the operations that have completed since the last call. */
    long takeCompletedBytes() {
        long byteCount = completedBytes;
        completedBytes = 0;
        return byteCount;
    }

    /** Returns the current index of an operation that awaits its result, or -1. */
    int findInFlight(long operationNumber) {
        return findOperation(operationNumber, IN_FLIGHT);
    }

    /** Returns the current index of an operation that awaits a result of the previous connection, or -1. */
    int findDraining(long operationNumber) {
        return findOperation(operationNumber, DRAINING);
    }

    boolean hasDraining() {
        return drainingCount > 0;
    }

    /** Like {@link #abandonAttempt} for a connection that still answers. It replaces any earlier such connection. */
    void startDraining() {
        hasUnknownAttempt |= hasInFlight();
        for (int index = 0; index < states.length; index++) {
            if ((states[index] & DRAINING) != 0) {
                endDraining(index, true);
            }
            if ((states[index] & IN_FLIGHT) != 0) {
                states[index] ^= IN_FLIGHT | DRAINING;
            }
        }
        drainingCount = inFlightCount;
        inFlightCount = 0;
    }

    /** Ends the previous connection's attempt of the operation at index, without an outcome. */
    void endDraining(int index, boolean mayBeSequenced) {
        states[index] = (byte) ((states[index] & ~DRAINING) | (mayBeSequenced ? MAYBE_SEQUENCED : 0));
        drainingCount--;
    }

    /** Completes the waiting operations whose attempt check throws, and returns whether there were any. */
    boolean runAttemptChecks() {
        int previousCount = remainingCount;
        if (listener instanceof AttemptChecks checks) {
            for (int index = 0; index < states.length; index++) {
                Runnable check = isUnsent(index) ? checks.findAttemptCheck(operations.getTag(index)) : null;
                try {
                    if (check != null) {
                        check.run();
                    }
                } catch (HexmoorException e) {
                    completeWithRefusal(index, new Refusal(e.getCode(), e.getMessage()));
                } catch (Throwable e) {
                    completeWithRefusal(index, new Refusal(ResultCode.INVALID_REQUEST, "attemptCheck threw " + e));
                }
            }
        }
        return remainingCount < previousCount;
    }

    /** Sends the waiting operations in order: a frame has consecutive numbers, and about TARGET_FRAME_BYTES at most. */
    @Override
    void sendUnsent(long nowNanos, Consumer<ByteWriter> send) {
        int end = 0;
        while (hasUnsent()) {
            int start = end;
            while (!isUnsent(start)) {
                start++;
            }
            int firstIndex = getOriginalIndex(start);
            for (end = start;
                    end < states.length
                            && isUnsent(end)
                            && getOriginalIndex(end) == firstIndex + end - start
                            && operations.getByteCount(start, end) < TARGET_FRAME_BYTES;
                    end++) {
                states[end] |= IN_FLIGHT;
            }
            inFlightCount += end - start;
            var frame = new ByteWriter(SubmitFrame.MAX_HEADER_BYTES + operations.getByteCount(start, end));
            SubmitFrame.writeHeader(frame, id << INDEX_BITS | firstIndex, schedule.getRemainingMillis(nowNanos));
            operations.writeItems(start, end, frame);
            send.accept(frame);
        }
    }

    /** The lost connection may have sequenced the operations in flight. */
    @Override
    void abandonAttempt() {
        hasUnknownAttempt |= hasInFlight();
        for (int index = 0; inFlightCount > 0; index++) {
            if ((states[index] & IN_FLIGHT) != 0) {
                states[index] = (byte) ((states[index] & DRAINING) | MAYBE_SEQUENCED);
                inFlightCount--;
            }
        }
    }

    void completeWithOutcome(int index, int outcome, long position, long timeMillis) {
        markDone(index);
        try {
            listener.onOutcome(operations.getTag(index), outcome, position, timeMillis);
        } catch (Throwable e) {
            LOGGER.log(System.Logger.Level.ERROR, "ResultListener.onOutcome threw an exception", e);
        }
    }

    /** Completes an operation in flight, or makes it wait for a retry; returns true for a retry. */
    boolean handleRefusal(int index, Refusal refusal, boolean retryRefusals, long nowNanos) {
        ResultCode code = refusal.code();
        if (code == ResultCode.TIMEOUT) {
            states[index] |= MAYBE_SEQUENCED;
            hasUnknownAttempt = true;
        } else if (code == ResultCode.INVALID_TRANSFER || code == ResultCode.UNBALANCED_LEGS) {
            // These depend on the content alone, so every earlier attempt was refused too.
            if ((states[index] & DRAINING) != 0) {
                endDraining(index, false);
            }
            states[index] &= ~MAYBE_SEQUENCED;
        }
        boolean needsRetry = retryRefusals || mayBeSequenced(index);
        if (!code.isRetryable() || !needsRetry || !schedule.allowsRetryAt(nowNanos + Backoff.FIRST_DELAY_NANOS)) {
            completeWithRefusal(index, refusal);
            return false;
        }
        states[index] &= ~IN_FLIGHT;
        inFlightCount--;
        if (refusals == null) {
            refusals = new Refusal[states.length];
        }
        refusals[index] = refusal;
        return true;
    }

    /** Completes every operation that is not in flight with its latest refusal, or else with reason. */
    void failUnsent(Refusal reason) {
        for (int index = 0; hasUnsent(); index++) {
            if (isUnsent(index)) {
                Refusal latest = refusals == null ? null : refusals[index];
                completeWithRefusal(index, latest == null ? reason : latest);
            }
        }
    }

    /** Returns true once most operations are complete, and not again before {@link #compact} has run. */
    boolean requestCompaction() {
        boolean isDue =
                !isCompactionPending && states.length >= MIN_COMPACTION_COUNT && remainingCount <= states.length / 4;
        isCompactionPending |= isDue;
        return isDue;
    }

    /** Drops the completed operations, so that one waiting transfer pins little memory. */
    void compact() {
        isCompactionPending = false;
        if (isDone()) {
            return;
        }
        var keptOperations = new OperationBatch(remainingCount, 0);
        byte[] keptStates = new byte[remainingCount];
        int[] keptIndexes = new int[remainingCount];
        @Nullable Refusal[] keptRefusals = new Refusal[remainingCount];
        for (int index = 0; index < states.length; index++) {
            if (states[index] != DONE) {
                int keptIndex = keptOperations.getCount();
                keptOperations.addRange(operations, index, index + 1);
                keptStates[keptIndex] = states[index];
                keptIndexes[keptIndex] = getOriginalIndex(index);
                keptRefusals[keptIndex] = refusals == null ? null : refusals[index];
            }
        }
        operations = keptOperations;
        states = keptStates;
        originalIndexes = keptIndexes;
        refusals = keptRefusals;
    }

    private void completeWithRefusal(int index, Refusal refusal) {
        boolean becomesUnknown = mayBeSequenced(index) && refusal.code() != ResultCode.TIMEOUT;
        markDone(index);
        try {
            listener.onFailure(
                    operations.getTag(index),
                    becomesUnknown ? ResultCode.TIMEOUT : refusal.code(),
                    becomesUnknown
                            ? "an attempt may have been sequenced; then: " + refusal.message()
                            : refusal.message());
        } catch (Throwable e) {
            LOGGER.log(System.Logger.Level.ERROR, "ResultListener.onFailure threw an exception", e);
        }
    }

    private void markDone(int index) {
        inFlightCount -= states[index] & IN_FLIGHT;
        drainingCount -= (states[index] & DRAINING) / DRAINING;
        states[index] = DONE;
        remainingCount--;
        completedBytes += operations.getByteCount(index, index + 1) + OPERATION_OVERHEAD_BYTES;
    }

    private int findOperation(long operationNumber, int state) {
        int originalIndex = (int) operationNumber & ((1 << INDEX_BITS) - 1);
        int index = originalIndexes == null ? originalIndex : Arrays.binarySearch(originalIndexes, originalIndex);
        return index >= 0 && index < states.length && (states[index] & state) != 0 ? index : -1;
    }

    private boolean mayBeSequenced(int index) {
        return (states[index] & (MAYBE_SEQUENCED | DRAINING)) != 0;
    }

    private boolean isUnsent(int index) {
        return (states[index] & (IN_FLIGHT | DONE)) == 0;
    }

    private int getOriginalIndex(int index) {
        return originalIndexes == null ? index : originalIndexes[index];
    }
}
