package com.hexmoor.testing.history;

import static com.hexmoor.testing.history.PromiseViolation.require;
import static com.hexmoor.testing.history.PromiseViolation.requireEqual;

import com.hexmoor.protocol.model.HoldResolution;
import com.hexmoor.protocol.model.LedgerCreation;
import com.hexmoor.protocol.model.LogEntry;
import com.hexmoor.protocol.model.Result;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks what clients submitted, and the results they got, against the published order. */
final class SubmissionChecker {
    private final SerialHistory serial;
    private final ClientHistory history;
    private final List<Submission> submissions;
    private final Map<Submission.Content, List<LogEntry>> entriesByContent;
    /** The submissions that were not refused, and so may have been sequenced. */
    private final Map<Submission.Content, List<Submission>> candidatesByContent;

    private final Map<Long, Long> lastPositionByConnection = new HashMap<>();
    private final Set<Long> acknowledgedPositions = new HashSet<>();
    private long unloggedDuplicateCount;

    SubmissionChecker(SerialHistory serial, ClientHistory history) {
        this.serial = serial;
        this.history = history;
        submissions = history.getSubmissions();
        entriesByContent = serial.getLog().stream()
                .filter(entry -> !(entry.operation() instanceof LedgerCreation))
                .filter(entry -> !(entry.submittedOperation() instanceof HoldResolution))
                .collect(Collectors.groupingBy(SubmissionChecker::getContent, LinkedHashMap::new, Collectors.toList()));
        candidatesByContent = submissions.stream()
                .filter(submission -> !submission.isRefused())
                .collect(Collectors.groupingBy(Submission::getContent));
    }

    void checkSubmissions() {
        for (Submission submission : submissions) {
            Result result = submission.getResult();
            if (result != null && result.status().isFinal()) {
                checkAcknowledgement(submission, result);
            }
            checkOrder(submission);
        }
        entriesByContent.forEach(this::checkOrigin);
    }

    private void checkAcknowledgement(Submission submission, Result result) {
        LogEntry entry = serial.getEntry(result.position(), submission);
        requireEqual(submission.getContent(), getContent(entry), "acknowledged means saved", submission::toString);
        require(
                result.duplicate() || entry.principal().equals(submission.getPrincipal()),
                "the log records the principal",
                () -> entry + " comes from " + submission);
        Result logged = history.getAuthorizations().createSubmittersView(entry).result();
        var expected = new Result(
                logged.id(),
                logged.code(),
                logged.position(),
                logged.time(),
                logged.leg(),
                logged.condition(),
                result.duplicate(),
                result.message());
        requireEqual(expected, result, "acknowledged outcome is final", submission::toString);
        require(!logged.duplicate(), "a repeat reports the original's position", submission::toString);
        require(
                result.duplicate() || acknowledgedPositions.add(result.position()),
                "one effect per id",
                () -> "a second result that is not a duplicate has the position of " + submission);
    }

    private void checkOrder(Submission submission) {
        long position = findOwnPosition(submission);
        if (position == 0) {
            return;
        }
        require(
                position > submission.getObservedPosition(),
                "real-time order",
                () -> "observedPosition=" + submission.getObservedPosition() + " preceded " + submission);
        if (history.isOrderPromised(submission)) {
            Long previous = lastPositionByConnection.put(submission.getConnectionId(), position);
            require(
                    previous == null || previous < position,
                    "connection order",
                    () -> "position=" + position + " follows position=" + previous + " for " + submission);
        }
    }

    /** Returns the position that this very submission took, or 0 if it took none or that cannot be told. */
    private long findOwnPosition(Submission submission) {
        Result result = submission.getResult();
        if (result != null && result.status().isFinal() && !result.duplicate()) {
            return result.position();
        }
        List<LogEntry> entries = entriesByContent.getOrDefault(submission.getContent(), List.of());
        boolean isOnlyCandidate = findCandidates(submission.getContent()).equals(List.of(submission));
        return isOnlyCandidate && !entries.isEmpty() ? entries.getFirst().position() : 0;
    }

    private void checkOrigin(Submission.Content content, List<LogEntry> entries) {
        List<Submission> candidates = findCandidates(content);
        require(
                history.hasHiddenRetries() ? !candidates.isEmpty() : entries.size() <= candidates.size(),
                "sequenced at most once, and never if refused",
                () -> entries + " come from " + candidates);
        long duplicateCount = candidates.stream()
                .map(Submission::getResult)
                .filter(result -> result != null && result.duplicate())
                .count();
        unloggedDuplicateCount += Math.max(0, duplicateCount - (entries.size() - 1));
        require(
                unloggedDuplicateCount <= history.getLookupDuplicateCount(),
                "a duplicate has its own position, or comes from a lookup",
                () -> entries + " come from " + candidates + ", with lookupDuplicateCount="
                        + history.getLookupDuplicateCount());
        require(
                duplicateCount < candidates.size()
                        || entries.stream().anyMatch(entry -> history.wasResent(entry.position())),
                "a duplicate repeats another submission",
                () -> entries + " come from " + candidates);
    }

    private List<Submission> findCandidates(Submission.Content content) {
        return candidatesByContent.getOrDefault(content, List.of());
    }

    private static Submission.Content getContent(LogEntry entry) {
        return new Submission.Content(entry.principal(), entry.submittedOperation());
    }
}
