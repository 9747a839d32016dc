package com.hexmoor.cli.verify;

import com.hexmoor.cli.verify.ClaimTable.Resolution;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.model.ResultCode;
import java.util.ArrayList;
import java.util.List;

/** Counts the disagreements that a verification finds, and keeps the first few. Thread-safe. */
public final class Mismatches {
    private static final int MAX_DESCRIPTIONS = 20;

    private final List<String> descriptions = new ArrayList<>();
    private long count;

    public synchronized void addMismatch(String description) {
        if (count++ < MAX_DESCRIPTIONS) {
            descriptions.add(description);
        }
    }

    void addOutcomeMismatch(long position, Resolution published, Resolution expected) {
        addMismatch("position " + position + ": the published outcome is " + describeOutcome(published)
                + ", but serial replay gives "
                + (expected.isFirstUse() ? "a first use of its id" : describeOutcome(expected)));
    }

    public synchronized long getCount() {
        return count;
    }

    /** Throws IllegalStateException that names the first mismatch, if there is one. */
    public synchronized void requireNone() {
        if (count > 0) {
            throw new IllegalStateException(
                    "verification found " + count + " mismatches; the first: " + descriptions.getFirst());
        }
    }

    public synchronized List<String> getDescriptions() {
        return List.copyOf(descriptions);
    }

    private static String describeOutcome(Resolution resolution) {
        int outcome = resolution.outcome();
        int leg = Outcome.getLegIndex(outcome);
        int condition = Outcome.getConditionIndex(outcome);
        return ResultCode.fromOutcome(outcome)
                + (leg < 0 ? "" : " on leg " + leg)
                + (condition < 0 ? "" : " on condition " + condition)
                + (Outcome.isDuplicate(outcome)
                        ? " (duplicate of position " + resolution.originalPosition() + ")"
                        : "");
    }
}
