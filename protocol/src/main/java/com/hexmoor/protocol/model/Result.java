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
 */
public record Result(
        @Nullable TransferId id,
        ResultCode code,
        long position,
        @Nullable Instant time,
        int leg,
        int condition,
        boolean duplicate,
        @Nullable String message) {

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

    public Status status() {
        return code.getStatus();
    }

    public boolean isCommitted() {
        return code == ResultCode.COMMITTED;
    }
}
