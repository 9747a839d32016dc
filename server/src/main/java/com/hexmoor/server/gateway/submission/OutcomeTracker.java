package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.tokens.TokenTable;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.admission.RelayViews;
import com.hexmoor.server.gateway.admission.UnreportedUsage;
import com.hexmoor.server.gateway.approval.ResultRedactor;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.gateway.retry.RetryScore;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.Histogram;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives every admitted operation exactly one result: an outcome, a timeout, or a refusal if its chunk was never sent.
 *
 * <p>An outcome needs two computations that agree, however long the second takes.
 */
public final class OutcomeTracker {
    /** Replaces the zone of a result for which a root has already compared two computations. */
    public static final int CONFIRMED = -1;

    private static final long SWEEP_INTERVAL_NANOS = 10_000_000;

    private static final int MAX_FETCH_BACKOFF_SHIFT = 2;

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final AdmissionControl admission;
    private final ClientOutput output;
    private final ResultRedactor redactor;
    private final OutcomeFetcher fetcher;
    private final Histogram latencies;
    private final Histogram sequencingDurations;
    private final Histogram outcomeDurations;

    /** By sequence number. */
    private final TreeMap<Long, TrackedChunk> unplacedChunks = new TreeMap<>();

    /** In position order. Answered chunks stay until the next sweep. */
    private final List<TrackedChunk> placedChunks = new ArrayList<>();

    /** Outcomes come in runs of near positions, so most lookups end at this index. */
    private int recentIndex;

    private long nextSweepNanos;
    private long highestPosition;

    public OutcomeTracker(
            NodeRuntime runtime,
            GatewaySettings settings,
            AdmissionControl admission,
            ClientOutput output,
            ResultRedactor redactor,
            RelayViews relayViews) {
        this.runtime = runtime;
        this.settings = settings;
        this.admission = admission;
        this.output = output;
        this.redactor = redactor;
        fetcher = new OutcomeFetcher(runtime, relayViews);
        latencies = new Histogram(
                runtime,
                "hexmoor_gateway_latency_seconds",
                "Time from an operation's arrival at the gateway to its outcome");
        sequencingDurations = Histogram.forStage(runtime, "sequencing");
        outcomeDurations = Histogram.forStage(runtime, "outcome");
    }

    /** Returns the highest position of a placed chunk, which is committed. */
    public long getHighestPosition() {
        return highestPosition;
    }

    void addChunk(TrackedChunk chunk) {
        chunk.stageStartNanos = runtime.getNanoTime();
        unplacedChunks.put(chunk.sequenceNumber, chunk);
    }

    /** Handles a placement from the leader or a relay. A relay may skip some, so they can come out of order. */
    public void onPlacement(long sequenceNumber, long firstPosition, long timeMillis) {
        TrackedChunk chunk = unplacedChunks.remove(sequenceNumber);
        if (chunk == null) {
            return;
        }
        chunk.firstPosition = firstPosition;
        chunk.timeMillis = timeMillis;
        // The first fetch is due by half of the remaining time, because a fetch after the deadline would find no entry
        // left, and every retry could miss the relays in the same way.
        long nowNanos = runtime.getNanoTime();
        long halfRemainingNanos = Math.max(0, chunk.earliestDeadlineNanos - nowNanos) / 2;
        chunk.firstFetchNanos = nowNanos + Math.min(settings.outcomeFetchNanos(), halfRemainingNanos);
        chunk.nextFetchNanos = chunk.firstFetchNanos;
        sequencingDurations.recordDuration(nowNanos - chunk.stageStartNanos, chunk.operationCount);
        chunk.stageStartNanos = nowNanos;
        highestPosition = Math.max(highestPosition, firstPosition + chunk.operationCount - 1);
        placedChunks.add(findFloorIndex(firstPosition) + 1, chunk);
    }

    /**
     * Handles a replica's reply to a fetch, which names only positions. If every sequencer lost the end of the log, the
     * replica has other operations at those positions; their batch time tells them apart.
     */
    public void onFetchedOutcomes(NodeConfig sender, ByteReader results, long nowNanos) {
        int computation = OutcomeVotes.getComputation(sender);
        ResultStream.decode(results, new ResultStream.Handler() {
            private long batchTimeMillis = -1;

            @Override
            public void onBatchTime(long timeMillis) {
                batchTimeMillis = timeMillis;
            }

            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                TrackedChunk chunk = findPlacedChunk(position);
                int index = chunk == null || chunk.timeMillis != batchTimeMillis ? -1 : chunk.findEntry(position);
                if (chunk != null
                        && index >= 0
                        && chunk.getVotes()
                                .addVote(
                                        index,
                                        computation,
                                        new OutcomeVotes.Result(outcome, originalPosition, originalTimeMillis))) {
                    completeEntry(chunk, index, outcome, originalPosition, originalTimeMillis, nowNanos);
                }
            }
        });
    }

    public void onOutcome(
            int zone, long position, int outcome, long originalPosition, long originalTimeMillis, long nowNanos) {
        TrackedChunk chunk = findPlacedChunk(position);
        if (chunk == null) {
            return;
        }
        int index = chunk.findEntry(position);
        if (index < 0) {
            return;
        }
        boolean isAccepted = outcome == Outcome.COMMITTED
                ? addPassed(chunk, index, zone, 0)
                : zone == CONFIRMED
                        || chunk.getVotes()
                                .addVote(
                                        index,
                                        zone,
                                        new OutcomeVotes.Result(outcome, originalPosition, originalTimeMillis));
        if (isAccepted) {
            completeEntry(chunk, index, outcome, originalPosition, originalTimeMillis, nowNanos);
        }
    }

    /** Handles the commits of the operations on ledger alone in a range of positions, which lies in one chunk. */
    public void onCommittedRange(int zone, int ledger, long firstPosition, long lastPosition, long nowNanos) {
        TrackedChunk chunk = findPlacedChunk(firstPosition);
        if (chunk == null || chunk.isAnswered()) {
            return;
        }
        ChunkIndex entries = chunk.getIndex();
        for (int index = entries.findFirstEntry(ledger);
                index >= 0 && chunk.getPosition(index) <= lastPosition;
                index = entries.findNextEntry(index)) {
            if (chunk.getPosition(index) >= firstPosition
                    && chunk.getSubmission(index) != null
                    && addPassed(chunk, index, zone, 0)) {
                completeEntry(chunk, index, Outcome.COMMITTED, 0, 0, nowNanos);
            }
        }
    }

    /** An operation has committed once each participant has passed in two zones. */
    public void onMerged(int zone, long position, int pendingParticipants, long nowNanos) {
        TrackedChunk chunk = findPlacedChunk(position);
        int index = chunk == null ? -1 : chunk.findEntry(position);
        if (chunk != null && index >= 0 && addPassed(chunk, index, zone, pendingParticipants)) {
            completeEntry(chunk, index, Outcome.COMMITTED, 0, 0, nowNanos);
        }
    }

    /** Returns whether two computations now have a commit of the entry at index. */
    private static boolean addPassed(TrackedChunk chunk, int index, int zone, int pendingParticipants) {
        return zone == CONFIRMED
                ? pendingParticipants == 0
                : chunk.getVotes().addPassed(index, zone, pendingParticipants);
    }

    private void completeEntry(
            TrackedChunk chunk, int index, int outcome, long originalPosition, long originalTimeMillis, long nowNanos) {
        long position = chunk.getPosition(index);
        Submission submission = chunk.removeEntry(index);
        boolean isDuplicate = Outcome.isDuplicate(outcome);
        boolean isOldRetry = isDuplicate && chunk.timeMillis - originalTimeMillis >= RetryScore.MIN_AGE_MILLIS;
        admission.completeOperation(submission, outcome, isOldRetry);
        if (chunk.isAnswered()) {
            chunk.heapCharges.forEach(UnreportedUsage.ChunkUnits::releaseUnits);
        }
        latencies.recordDuration(nowNanos - submission.arrivalNanos(), 1);
        outcomeDurations.recordDuration(nowNanos - chunk.stageStartNanos, 1);
        if (isOldRetry) {
            submission.connection().retryScore.addOldRetry();
        }
        if (submission.listener() != null) {
            submission
                    .listener()
                    .onOutcome(
                            outcome,
                            isDuplicate ? originalPosition : position,
                            isDuplicate ? originalTimeMillis : chunk.timeMillis);
            return;
        }
        redactor.addOutcome(
                submission.connection(),
                submission.firstOperationNumber() + chunk.getItemIndex(index),
                submission.approved(),
                outcome,
                isDuplicate ? originalPosition : position,
                isDuplicate ? originalTimeMillis : chunk.timeMillis);
    }

    /** Fails the operations at offsets of an unplaced chunk, which is resent without them. */
    public void removeRevokedOperations(
            long sequenceNumber, BitSet offsets, TokenTable tokens, boolean mayBeSequenced) {
        TrackedChunk chunk = unplacedChunks.get(sequenceNumber);
        if (chunk != null) {
            for (int index = offsets.nextSetBit(0); index >= 0; index = offsets.nextSetBit(index + 1)) {
                Submission submission = chunk.getSubmission(index);
                if (submission != null) {
                    boolean isSubmitterRevoked =
                            !tokens.isValid(submission.connection().getToken().id());
                    failEntry(chunk, index, describeRevocation(isSubmitterRevoked, mayBeSequenced));
                }
            }
            chunk.removeOperations(offsets);
        }
    }

    private static Reply.Failure describeRevocation(boolean isSubmitterRevoked, boolean mayBeSequenced) {
        String message = isSubmitterRevoked
                ? "the token has been revoked"
                : "an approval has just ended, or the sequencers have restarted";
        // After an approval's end, only a retry's lookup can tell whether the id has a first result.
        return mayBeSequenced
                ? new Reply.Failure(ErrorCode.TIMEOUT, message + ", and the outcome is unknown")
                : new Reply.Failure(isSubmitterRevoked ? ErrorCode.UNAUTHENTICATED : ErrorCode.OVERLOADED, message);
    }

    /** Refuses the operations of the chunks after lastSentSequenceNumber, which the caller has discarded. */
    void refuseUnsentChunks(long lastSentSequenceNumber, RefusalCause cause) {
        Map<Long, TrackedChunk> unsentChunks = unplacedChunks.tailMap(lastSentSequenceNumber, false);
        for (TrackedChunk chunk : unsentChunks.values()) {
            for (int index = 0; index < chunk.getEntryCount(); index++) {
                if (chunk.getSubmission(index) != null) {
                    Submission submission = chunk.removeEntry(index);
                    admission.abandonOperation(submission, /* mayBeSequenced= */ false);
                    if (submission.listener() != null) {
                        submission.listener().onFailure(cause.countRefusal());
                        continue;
                    }
                    output.addRefusal(
                            submission.connection(),
                            submission.firstOperationNumber() + chunk.getItemIndex(index),
                            cause);
                }
            }
        }
        unsentChunks.clear();
    }

    public long doWork(long nowNanos) {
        if (unplacedChunks.isEmpty() && placedChunks.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextSweepNanos) {
            nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
            unplacedChunks.values().removeIf(chunk -> sweepChunk(chunk, nowNanos));
            placedChunks.removeIf(chunk -> sweepChunk(chunk, nowNanos));
            fetcher.sendRequests();
        }
        return nextSweepNanos;
    }

    /** Runs chunk's timers, and returns whether it is answered. */
    private boolean sweepChunk(TrackedChunk chunk, long nowNanos) {
        if (nowNanos >= chunk.earliestDeadlineNanos) {
            expireEntries(chunk, nowNanos);
        }
        if (nowNanos >= chunk.nextFetchNanos && !chunk.isAnswered()) {
            expireEntries(chunk, nowNanos);
            chunk.compactEntries();
            fetcher.addChunk(chunk, nowNanos - chunk.firstFetchNanos);
            int backoffShift = Math.min(chunk.fetchCount++, MAX_FETCH_BACKOFF_SHIFT);
            // Rounded down, so that the chunks that wait long share their requests.
            long dueNanos = nowNanos + (settings.outcomeFetchNanos() << backoffShift);
            chunk.nextFetchNanos = dueNanos - dueNanos % (settings.outcomeFetchNanos() / 2 + 1);
        }
        return chunk.isAnswered();
    }

    /** Times out the entries whose deadline has passed or whose connection has ended. */
    private void expireEntries(TrackedChunk chunk, long nowNanos) {
        chunk.earliestDeadlineNanos = Long.MAX_VALUE;
        Reply.Failure timeout = null;
        int timeoutMillis = 0;
        for (int index = 0; index < chunk.getEntryCount(); index++) {
            Submission submission = chunk.getSubmission(index);
            if (submission == null) {
                continue;
            }
            if (nowNanos < submission.getDeadlineNanos()
                    && submission.connection().isOpen()) {
                chunk.earliestDeadlineNanos = Math.min(chunk.earliestDeadlineNanos, submission.getDeadlineNanos());
                continue;
            }
            if (timeout == null || timeoutMillis != submission.timeoutMillis()) {
                timeoutMillis = submission.timeoutMillis();
                timeout = createTimeout(chunk, timeoutMillis);
            }
            failEntry(chunk, index, timeout);
        }
    }

    private static Reply.Failure createTimeout(TrackedChunk chunk, int timeoutMillis) {
        String stage = chunk.firstPosition == TrackedChunk.NOT_PLACED
                ? "the sequencer did not confirm the operation"
                : "the operation is sequenced, but its outcome was not known";
        return new Reply.Failure(ErrorCode.TIMEOUT, stage + " within " + timeoutMillis + " ms; retry with the same id");
    }

    private void failEntry(TrackedChunk chunk, int index, Reply.Failure failure) {
        chunk.heapCharges = List.of();
        Submission submission = chunk.removeEntry(index);
        admission.abandonOperation(submission, /* mayBeSequenced= */ failure.code() == ErrorCode.TIMEOUT);
        if (submission.listener() != null) {
            submission.listener().onFailure(failure);
            return;
        }
        output.addError(
                submission.connection(), submission.firstOperationNumber() + chunk.getItemIndex(index), failure);
    }

    private @Nullable TrackedChunk findPlacedChunk(long position) {
        if (recentIndex >= placedChunks.size() || !placedChunks.get(recentIndex).containsPosition(position)) {
            int floorIndex = findFloorIndex(position);
            if (floorIndex < 0 || !placedChunks.get(floorIndex).containsPosition(position)) {
                return null;
            }
            recentIndex = floorIndex;
        }
        return placedChunks.get(recentIndex);
    }

    /** Returns the index of the last placed chunk that starts at or before position, or -1. */
    private int findFloorIndex(long position) {
        int low = 0;
        int high = placedChunks.size() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            if (placedChunks.get(middle).firstPosition <= position) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return high;
    }
}
