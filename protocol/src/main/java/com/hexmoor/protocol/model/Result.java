package com.hexmoor.protocol.model;

import com.hexmoor.protocol.codec.Outcome;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The result of one submitted operation.
 *
 * @param id null for an account opening, and for a transfer whose id could not be parsed
 * @param position the operation's position in the published order if the result is final, otherwise 0
 * @param time the time of the operation's batch if the result is final
 * @param leg the index of the failing leg, or -1
 * @param condition the index of the failing condition, or -1
 * @param duplicate true if this repeats an earlier operation, whose position and time are then reported
 * @param originalPosition for id_conflict, the position of the id's first use if it is known, otherwise 0
 * @param originalStatus for id_conflict, the status of the id's first use; null if the token may not see that
 *     operation or its lookup failed, and then it may have committed
 */
public record Result(
        @Nullable TransferId id,
        ResultCode code,
        long position,
        @Nullable Instant time,
        int leg,
        int condition,
        boolean duplicate,
        @Nullable String message,
        long originalPosition,
        @Nullable Status originalStatus) {

    /** Creates a result that does not describe an id's first use. */
    public Result(
            @Nullable TransferId id,
            ResultCode code,
            long position,
            @Nullable Instant time,
            int leg,
            int condition,
            boolean duplicate,
            @Nullable String message) {
        this(id, code, position, time, leg, condition, duplicate, message, 0, null);
    }

    /** Creates a final result from a decided {@link Outcome}. */
    public static Result fromOutcome(@Nullable TransferId id, int outcome, long position, long timeMillis) {
        return new Result(
                id,
                ResultCode.fromOutcome(outcome),
                position,
                Instant.ofEpochMilli(timeMillis),
                Outcome.getLegIndex(outcome),
                Outcome.getConditionIndex(outcome),
                Outcome.isDuplicate(outcome),
                null);
    }

    /** Creates a refused or unknown result. */
    public static Result fromFailure(@Nullable TransferId id, ResultCode code, @Nullable String message) {
        return new Result(id, code, 0, null, -1, -1, false, message);
    }

    /** Returns this id_conflict with the position and status of original, the id's first use. */
    public Result withOriginal(Result original) {
        return new Result(
                id, code, position, time, leg, condition, duplicate, message, original.position(), original.status());
    }

    public Status status() {
        return code.getStatus();
    }

    public boolean isCommitted() {
        return code == ResultCode.COMMITTED;
    }
}
