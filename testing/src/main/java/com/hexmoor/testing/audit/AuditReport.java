package com.hexmoor.testing.audit;

import com.hexmoor.cli.verify.Mismatches;
import com.hexmoor.protocol.model.HexmoorException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** The number of checks and the violations of each promise. Not thread-safe. */
public final class AuditReport {
    private static final int MAX_PRINTED_VIOLATIONS = 5;

    private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
    private final List<String> notes = new ArrayList<>();

    private static final class Tally {
        final Mismatches violations = new Mismatches();
        long checkCount;
    }

    AuditReport() {
        for (Promise promise : Promise.values()) {
            tallies.put(promise, new Tally());
        }
    }

    public List<Promise> listViolatedPromises() {
        return Arrays.stream(Promise.values())
                .filter(promise -> getViolations(promise).getCount() > 0)
                .toList();
    }

    public long getCheckCount(Promise promise) {
        return getTally(promise).checkCount;
    }

    void addChecks(Promise promise, long count) {
        getTally(promise).checkCount += count;
    }

    void addViolation(Promise promise, String description) {
        getViolations(promise).addMismatch(description);
    }

    /** Counts a retryable failure, which has outlasted its timeout, against RECOVERY, and any other against promise. */
    void addFailure(Promise promise, Throwable error) {
        Throwable cause = error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
        boolean isOutage =
                cause instanceof HexmoorException failure && failure.getCode().isRetryable();
        addViolation(isOutage ? Promise.RECOVERY : promise, "while checking " + promise + ": " + cause);
    }

    Mismatches getViolations(Promise promise) {
        return getTally(promise).violations;
    }

    void addNote(String note) {
        notes.add(note);
    }

    @Override
    public String toString() {
        List<String> lines = new ArrayList<>();
        tallies.forEach((promise, tally) -> {
            long violationCount = tally.violations.getCount();
            lines.add(String.format(
                    Locale.ROOT,
                    "%-9s %s: %,d %s checked, %,d violations",
                    violationCount > 0 ? "VIOLATED" : tally.checkCount > 0 ? "held" : "untested",
                    promise.getStatement(),
                    tally.checkCount,
                    promise.getUnit(),
                    violationCount));
            tally.violations.getDescriptions().stream()
                    .limit(MAX_PRINTED_VIOLATIONS)
                    .forEach(description -> lines.add("          " + description));
        });
        lines.addAll(notes);
        return String.join("\n", lines);
    }

    private Tally getTally(Promise promise) {
        return Objects.requireNonNull(tallies.get(promise));
    }
}
