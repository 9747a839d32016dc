package com.hexmoor.testing.history;

import com.hexmoor.protocol.model.EventPage;
import com.hexmoor.protocol.model.LedgerOperation;
import com.hexmoor.protocol.model.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Records what all clients of a cluster sent and got back, for {@link HistoryChecker}. It is thread-safe. It needs no
 * clock: real-time order is captured as the highest position that any client had seen when a call started.
 */
public final class ClientHistory {
    /** The connection id of a submission whose order relative to others is not promised. */
    public static final long UNORDERED = -1;

    /** A read that had to reflect at least minPosition. */
    record Read(long minPosition, Observation observation) {}

    private final boolean hasHiddenRetries;
    private final List<Submission> submissions = new ArrayList<>();
    private final List<Read> reads = new ArrayList<>();
    private final List<EventStream> eventStreams = new ArrayList<>();
    private final Set<Long> resentPositions = new HashSet<>();
    private AuthorizationHistory authorizations = new AuthorizationHistory();
    private long lookupDuplicateCount;
    private long observedPosition;
    private boolean isConnectionOrderWaived;

    /** hasHiddenRetries tells that a client library may send one recorded submission several times. */
    public ClientHistory(boolean hasHiddenRetries) {
        this.hasHiddenRetries = hasHiddenRetries;
    }

    /**
     * Returns the history of a log that continues a prefix of this one, as after a rollback or a restore. Each submission that
     * was not refused may be in that prefix, and none has a result.
     */
    public synchronized ClientHistory createContinuation() {
        var continuation = new ClientHistory(hasHiddenRetries);
        continuation.authorizations = authorizations.createContinuation();
        submissions.stream()
                .filter(submission -> !submission.isRefused())
                .forEach(submission -> continuation.recordSubmission(
                        UNORDERED,
                        submission.getPrincipal(),
                        submission.getContent().operation()));
        return continuation;
    }

    /** Call this before sending. Submissions with one connectionId must be sequenced in the order recorded. */
    public synchronized Submission recordSubmission(long connectionId, String principal, LedgerOperation operation) {
        var submission = new Submission(principal, operation, connectionId, observedPosition);
        submissions.add(submission);
        return submission;
    }

    public synchronized void recordResult(Submission submission, Result result) {
        submission.setResult(result);
        observedPosition = Math.max(observedPosition, result.position());
    }

    /**
     * Records a read's reply.
     *
     * @param minPosition the position that the request named or, for a linearizable read, the value of {@link
     *     #getObservedPosition} before it was sent
     */
    public synchronized void recordRead(long minPosition, Observation observation) {
        reads.add(new Read(minPosition, observation));
        observedPosition = Math.max(observedPosition, observation.position());
    }

    /** Returns the stream for the pages of a new reader of events. */
    public synchronized EventStream addEventStream(EventStream.Reader reader) {
        eventStreams.add(new EventStream(reader));
        return eventStreams.getLast();
    }

    /** See {@link EventStream#recordPage}. */
    public synchronized void recordEvents(EventStream stream, long minPosition, EventPage page) {
        stream.recordPage(minPosition, page);
        page.events().forEach(event -> observedPosition = Math.max(observedPosition, event.position()));
    }

    public synchronized AuthorizationHistory getAuthorizations() {
        return authorizations;
    }

    /** Returns the highest position in any result or read so far. */
    public synchronized long getObservedPosition() {
        return observedPosition;
    }

    /** Records that a client library's own resend can explain a duplicate result with this position. */
    public synchronized void recordResentDuplicate(long position) {
        resentPositions.add(position);
    }

    /** Sets the number of duplicates that all gateways' lookups have found. Only that many may lack a log entry. */
    public synchronized void setLookupDuplicateCount(long count) {
        lookupDuplicateCount = count;
    }

    /** Call this if a client library retried a refusal that later operations may overtake. */
    public synchronized void waiveConnectionOrder() {
        isConnectionOrderWaived = true;
    }

    /** With hidden retries, only a first commit tells the position of the first attempt that was sequenced. */
    synchronized boolean isOrderPromised(Submission submission) {
        Result result = submission.getResult();
        return submission.getConnectionId() != UNORDERED
                && !isConnectionOrderWaived
                && (!hasHiddenRetries || (result != null && result.isCommitted() && !result.duplicate()));
    }

    synchronized boolean wasResent(long position) {
        return resentPositions.contains(position);
    }

    synchronized long getLookupDuplicateCount() {
        return lookupDuplicateCount;
    }

    boolean hasHiddenRetries() {
        return hasHiddenRetries;
    }

    synchronized List<Submission> getSubmissions() {
        return List.copyOf(submissions);
    }

    synchronized List<EventStream> getEventStreams() {
        return List.copyOf(eventStreams);
    }

    synchronized List<Read> getReads() {
        return List.copyOf(reads);
    }
}
