package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.RecordPayload;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.SubmitFrame;
import com.hexmoor.server.cluster.ClusterVersion;
import com.hexmoor.server.cluster.tokens.AccessPolicy;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.admission.AdmissionWindow;
import com.hexmoor.server.gateway.admission.OpeningShares;
import com.hexmoor.server.gateway.admission.TickIntervals;
import com.hexmoor.server.gateway.admission.WaitProbes;
import com.hexmoor.server.gateway.approval.ApprovalFilter;
import com.hexmoor.server.gateway.approval.ApprovalVerifier;
import com.hexmoor.server.gateway.approval.ApprovedTransfer;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.common.Tick;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.gateway.connection.QueuedFrame;
import com.hexmoor.server.gateway.sequencing.SequencerClient;
import com.hexmoor.server.messages.ChunkTokens;
import com.hexmoor.server.runtime.Histogram;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Decodes, validates, authorizes and admits the operations of SUBMIT frames, and packs them into chunks in order. */
public final class SubmissionHandler {
    /** A record's length prefix and payload. */
    private static final int MAX_RECORD_BYTES = 3 + RecordPayload.MAX_BYTES;

    private static final int MAX_NARROW_RECORD_BYTES = 2 + RecordPayload.MAX_NARROW_BYTES;

    private static final long OVERLOAD_STATUS_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final SequencerClient sequencer;

    private final AdmissionControl admission;
    private final AdmissionWindow window;
    private final OutcomeTracker tracker;
    private final RetryFilter retries;
    private final ApprovalFilter approvals;
    private final WaitProbes probes;
    private final HoldDeadlines holdDeadlines;
    private final ClientOutput output;
    private final Histogram gatewayDurations;
    private final Tick tick;
    private final int fullChunkBytes;

    private final Operation operation = new Operation();
    private final ByteReader item = new ByteReader();
    private final ByteWriter records = new ByteWriter();
    private final ChunkTokens chunkTokens = new ChunkTokens();
    private final TrackedChunk.Builder openChunk = new TrackedChunk.Builder();

    /** The open chunk's operations, as pairs of an arrival time and a count. */
    private final LongArrayList arrivals = new LongArrayList();

    private OperationValidator validator;
    private AccessPolicy policy;
    private @Nullable RefusalCause overloadCause;
    private long overloadNanos;

    public SubmissionHandler(
            NodeRuntime runtime,
            GatewaySettings settings,
            SequencerClient sequencer,
            AdmissionControl admission,
            AdmissionWindow window,
            OutcomeTracker tracker,
            RetryFilter retries,
            ApprovalFilter approvals,
            WaitProbes probes,
            HoldDeadlines holdDeadlines,
            ClientOutput output,
            TickIntervals ticks) {
        this.runtime = runtime;
        this.sequencer = sequencer;
        this.admission = admission;
        this.window = window;
        this.tracker = tracker;
        this.retries = retries;
        this.approvals = approvals;
        this.probes = probes;
        this.holdDeadlines = holdDeadlines;
        this.output = output;
        onClusterChanged();
        gatewayDurations = Histogram.forStage(runtime, "gateway");
        tick = new Tick(ticks::findClusterTickEnd, this::appendChunk);
        fullChunkBytes = Math.min(
                settings.maxChunkBytes() - MAX_NARROW_RECORD_BYTES, SequencerClient.MAX_CHUNK_BYTES - MAX_RECORD_BYTES);
    }

    public void onClusterChanged() {
        validator = new OperationValidator(runtime.getCluster().ledgers());
        policy = new AccessPolicy(runtime.getCluster().ledgers());
    }

    /**
     * Admits or refuses up to maxCount items of frame. If mayWait, it stops at one for which the window has no room.
     *
     * @param backlogNanos how long frame has been queued, without waits for lookups and for a leader
     * @return whether it refused such an item
     */
    boolean handleItems(
            ClientConnection connection,
            QueuedFrame frame,
            int maxCount,
            boolean mayWait,
            long backlogNanos,
            long nowNanos) {
        var submission = new Submission(
                connection,
                frame.firstOperationNumber,
                frame.arrivalNanos,
                frame.timeoutMillis,
                window.openCharge(connection.getUsage(), nowNanos),
                null,
                false,
                null);
        Token token = connection.getToken();
        ByteReader items = frame.items;
        int firstIndex = frame.nextItemIndex;
        int admittedCount = 0;
        boolean hasOverflowed = false;
        for (int endIndex = Math.min(frame.itemCount, frame.nextItemIndex + maxCount);
                frame.nextItemIndex < endIndex && frame.extraWork < maxCount;
                frame.nextItemIndex++) {
            int offset = items.getOffset();
            int remainingBytes = items.getRemaining();
            int length = items.readCount();
            item.wrap(items.getArray(), items.skip(length), length);
            Reply.Failure defect = checkOperation(token);
            frame.extraWork += operation.isWide() ? operation.legCount / 2 : 0;
            if (defect != null) {
                output.addError(connection, frame.firstOperationNumber + frame.nextItemIndex, defect);
                continue;
            }
            ApprovalVerifier.Verdict approval =
                    operation.approvalCount == 0 ? null : approvals.checkOperation(token, frame, operation);
            if (approval instanceof ApprovalVerifier.Denied denial) {
                if (approvals.tryAnswerDenied(connection, frame, operation, denial, mayWait)) {
                    continue;
                }
                items.wrap(items.getArray(), offset, remainingBytes);
                break;
            }
            ApprovedTransfer transfer = approval instanceof ApprovalVerifier.Approved approved
                    ? ApprovedTransfer.create(
                            token.scope(), operation, approved.approvedChecks(), submission.getDeadlineNanos())
                    : null;
            // The caller decides about a wait for a lookup when that item is the first of a turn.
            boolean mayAwaitLookup = mayWait || (frame.nextItemIndex > firstIndex && frame.awaitsLookup());
            RetryFilter.Verdict verdict =
                    retries.checkItem(connection, frame, operation, transfer, mayAwaitLookup, nowNanos);
            if (verdict == RetryFilter.Verdict.ANSWERED) {
                continue;
            }
            if (verdict == RetryFilter.Verdict.WAIT) {
                items.wrap(items.getArray(), offset, remainingBytes);
                retries.startLookups(connection, this::decodeValidItem);
                break;
            }
            RefusalCause cause = admission.checkOperation(connection, operation, probes.isCleared(frame, nowNanos));
            if (operation.getHoldEffect() == HoldEffect.RESERVE && (cause == null || cause.allowsWaiting())) {
                RefusalCause delayCause = holdDeadlines.checkHold(operation, backlogNanos);
                cause = delayCause == null ? cause : delayCause;
            }
            if (cause == null) {
                Submission admitted = OpeningShares.isCounted(token, operation)
                        ? submission.copyForCountedOpenings()
                        : submission.withApprovedTransfer(transfer);
                admission.admitOperation(admitted, operation, length);
                addRecord(admitted, frame.nextItemIndex, token, (ApprovalVerifier.Approved) approval);
                admittedCount++;
                continue;
            }
            boolean needsProbe = !cause.allowsWaiting() && cause.equals(admission.findProbeCause(operation));
            boolean awaitsProbe = needsProbe && !probes.hasAnswer(frame, nowNanos);
            // A fence lasts until RESUME, which is behind this item.
            boolean isFenced = connection.fences != null && connection.fences.findCause(operation) != null;
            if ((awaitsProbe || cause.allowsWaiting()) && mayWait && !isFenced) {
                items.wrap(items.getArray(), offset, remainingBytes);
                if (awaitsProbe) {
                    probes.startProbes(connection, this::decodeValidItem, nowNanos);
                } else if (admittedCount > 0 && admission.lacksOnlyAllowance(operation)) {
                    connection.creditExhaustedServiceNanos = admission.getServiceNanos();
                }
                break;
            }
            if (needsProbe && !isFenced && WaitProbes.predictsWait(frame, frame.nextItemIndex)) {
                verdict = retries.checkUnclearedItem(connection, frame, operation, transfer, mayWait);
                if (verdict == RetryFilter.Verdict.ANSWERED) {
                    continue;
                }
                if (verdict == RetryFilter.Verdict.WAIT) {
                    items.wrap(items.getArray(), offset, remainingBytes);
                    retries.startUnclearedLookups(connection, this::decodeValidItem);
                    break;
                }
            }
            if (cause.allowsWaiting()) {
                cause = admission.explainWait(cause);
                overloadCause = cause;
                overloadNanos = nowNanos;
                hasOverflowed = true;
            }
            output.addRefusal(connection, frame.firstOperationNumber + frame.nextItemIndex, cause);
        }
        if (admittedCount > 0) {
            connection.retryScore.addAdmissions(admittedCount);
            arrivals.addLong(frame.arrivalNanos);
            arrivals.addLong(admittedCount);
        }
        output.flushLargeResults(connection);
        return hasOverflowed;
    }

    /**
     * Admits an encoded resolution that the token of connection may submit, or returns the cause that prevents it. A resolution makes no check, so it
     * needs no probe. branchId is the log's from before the hold was read.
     */
    public @Nullable RefusalCause tryAdmitResolution(
            ClientConnection connection,
            byte[] resolution,
            long branchId,
            int timeoutMillis,
            OutcomeListener listener) {
        OperationCodec.decode(item.wrap(resolution, 0, resolution.length), operation);
        RefusalCause cause = admission.checkOperation(connection, operation, true);
        if (cause == null) {
            long nowNanos = runtime.getNanoTime();
            var submission = new Submission(
                    connection,
                    0,
                    nowNanos,
                    timeoutMillis,
                    window.openCharge(connection.getUsage(), nowNanos),
                    listener,
                    false,
                    null);
            admission.admitOperation(submission, operation, resolution.length);
            chunkTokens.addOperation(connection.getToken().id());
            chunkTokens.addApprover(branchId);
            addPayload(submission, 0, connection.getToken(), null);
        }
        return cause;
    }

    /** Refuses the remaining items of frame without decoding them. */
    void refuseItems(ClientConnection connection, QueuedFrame frame, RefusalCause cause) {
        overloadCause = cause;
        overloadNanos = runtime.getNanoTime();
        while (frame.getRemainingCount() > 0) {
            output.addRefusal(connection, frame.firstOperationNumber + frame.nextItemIndex++, cause);
        }
        output.flushLargeResults(connection);
    }

    void refuseDiscardedItems(ClientConnection connection, QueuedFrame frame) {
        for (int index = 0; index < frame.discardedCount; index++) {
            output.addRefusal(connection, frame.firstOperationNumber + index, retries.getBacklogCause());
        }
        output.flushLargeResults(connection);
    }

    /** Returns the reason for which a queue overflowed in the last second, if one did. */
    public List<String> describeProblems() {
        return overloadCause != null && runtime.getNanoTime() - overloadNanos < OVERLOAD_STATUS_NANOS
                ? List.of(overloadCause.failure.message())
                : List.of();
    }

    public long doWork(long nowNanos) {
        return tick.flushIfDue(!records.isEmpty(), nowNanos);
    }

    /** Refuses every admitted operation that no leader has been sent, so that none of them overtakes another. */
    public void refuseUnsentOperations(RefusalCause refusal) {
        if (!records.isEmpty()) {
            appendChunk();
        }
        sequencer.discardUnsentChunks();
        tracker.refuseUnsentChunks(sequencer.getLastSentSequenceNumber(), refusal);
    }

    private @Nullable Operation decodeValidItem(ByteReader encoded, Token token) {
        item.wrap(encoded.getArray(), encoded.getOffset(), encoded.getRemaining());
        boolean isValid = checkOperation(token) == null
                && (operation.approvalCount == 0 || approvals.isApproved(token, operation));
        return isValid ? operation : null;
    }

    /** Leaves the authorization of an operation that has approvals to the caller. */
    private Reply.@Nullable Failure checkOperation(Token token) {
        Reply.Failure refusal = decodeOperation();
        if (refusal == null) {
            refusal = validator.findDefect(operation);
        }
        return refusal != null || operation.approvalCount > 0 ? refusal : policy.checkOperation(token, operation);
    }

    private Reply.@Nullable Failure decodeOperation() {
        try {
            OperationCodec.decode(item, operation);
            if (item.hasRemaining()) {
                SubmitFrame.readApprovals(item, operation);
            }
        } catch (MalformedDataException e) {
            return new Reply.Failure(ErrorCode.INVALID_TRANSFER, "malformed operation: " + e.getMessage());
        }
        return item.hasRemaining()
                ? new Reply.Failure(ErrorCode.INVALID_TRANSFER, "operation has " + item.getRemaining() + " extra bytes")
                : null;
    }

    /** Encodes the operation again, because the id check compares bytes and a client's need not be canonical. */
    private void addRecord(
            Submission submission, int itemIndex, Token token, ApprovalVerifier.@Nullable Approved approved) {
        chunkTokens.addOperation(token.id());
        addPayload(submission, itemIndex, token, approved);
    }

    private void addPayload(
            Submission submission, int itemIndex, Token token, ApprovalVerifier.@Nullable Approved approved) {
        int prefixOffset = SubmitFrame.startItem(records);
        if (approved == null) {
            RecordPayload.encode(token.principalNumber(), operation, records);
        } else {
            approved.encodeRecord(token.principalNumber(), operation, records, chunkTokens);
        }
        if (operation.resolvesHold() && runtime.getCluster().layout().clusterVersion() >= ClusterVersion.HOLD_CHECK) {
            RecordPayload.appendHoldCheck(records);
        }
        SubmitFrame.finishItem(records, prefixOffset);
        openChunk.addOperation(submission, itemIndex, operation);
        if (records.getLength() > fullChunkBytes) {
            appendChunk();
        }
    }

    private void appendChunk() {
        long sequenceNumber = sequencer.appendChunk(chunkTokens, records.getArray(), 0, records.getLength());
        TrackedChunk chunk = openChunk.buildChunk(sequenceNumber);
        chunk.heapCharges = admission.onChunkAppended();
        tracker.addChunk(chunk);
        records.clear();
        long nowNanos = runtime.getNanoTime();
        for (int index = 0; index < arrivals.size(); index += 2) {
            gatewayDurations.recordDuration(nowNanos - arrivals.getLong(index), arrivals.getLong(index + 1));
        }
        arrivals.clear();
    }
}
