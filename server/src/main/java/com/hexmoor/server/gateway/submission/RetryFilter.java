package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.tokens.Token;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.admission.WaitProbes;
import com.hexmoor.server.gateway.approval.ApprovedTransfer;
import com.hexmoor.server.gateway.approval.ResultRedactor;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.common.TokenLease;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.gateway.connection.FrameLookups;
import com.hexmoor.server.gateway.connection.PrincipalUsage;
import com.hexmoor.server.gateway.connection.QueuedFrame;
import com.hexmoor.server.gateway.retry.RetryLookup;
import com.hexmoor.server.gateway.retry.RetryLookup.State;
import com.hexmoor.server.gateway.retry.RetryLookups;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the operations that may be old retries before they are admitted. An operation keeps its turn in its connection
 * meanwhile, unless its id is in use or waits for the archive, and it delays others.
 */
public final class RetryFilter {
    /** An operation that others have passed can no longer be sequenced as a conflict, so it waits this long even in a flood of retries or for a stalled archive. */
    private static final long RECORD_WAIT_NANOS = 10_000_000;

    private static final long SWEEP_INTERVAL_NANOS = 10_000_000;

    private record OvertakenItem(
            ClientConnection connection,
            long operationNumber,
            RetryLookup lookup,
            @Nullable ApprovedTransfer approved,
            long deadlineNanos) {}

    enum Verdict {
        ADMIT,
        WAIT,
        /** The operation has its result, or gets it when its lookup finishes. */
        ANSWERED
    }

    private final RetryLookups lookups;
    private final GatewaySettings settings;
    private final AdmissionControl admission;
    private final ClientOutput output;
    private final ResultRedactor redactor;
    private final TokenLease lease;
    private final int minRetryCount;
    private final RefusalCause backlogged;
    private final List<OvertakenItem> overtakenItems = new ArrayList<>();
    private long nextSweepNanos;

    public RetryFilter(
            NodeRuntime runtime,
            GatewaySettings settings,
            RetryLookups lookups,
            AdmissionControl admission,
            ClientOutput output,
            ResultRedactor redactor,
            TokenLease lease) {
        this.lookups = lookups;
        this.settings = settings;
        this.admission = admission;
        this.output = output;
        this.redactor = redactor;
        this.lease = lease;
        minRetryCount = runtime.getCluster().settings().get(SettingKeys.GATEWAY_LOOKUP_RETRIES);
        backlogged = new RefusalCause(
                runtime,
                "id_lookups",
                ErrorCode.OVERLOADED,
                "too many ids that may be old wait for their lookups",
                RefusalCause.ALL_LEDGERS);
    }

    /** Decides about operation, the next item of frame. {@link #startLookups} must follow the verdict WAIT. */
    Verdict checkItem(
            ClientConnection connection,
            QueuedFrame frame,
            Operation operation,
            @Nullable ApprovedTransfer approved,
            boolean mayWait,
            long nowNanos) {
        // Its refusal must not wait, because the client resends nothing until the queue is empty.
        if (connection.fences != null && connection.fences.findCause(operation) != null) {
            return Verdict.ADMIT;
        }
        if (frame.lookups != null && frame.nextItemIndex < frame.lookups.scannedCount) {
            RetryLookup lookup = frame.lookups.getLookup(frame.nextItemIndex);
            return lookup == null
                    ? Verdict.ADMIT
                    : applyLookup(connection, frame, operation, lookup, approved, mayWait, nowNanos);
        }
        if (!needsLookup(connection, frame, operation)) {
            return Verdict.ADMIT;
        }
        // Like free space in the window, free capacity is used even by a queue that has overflowed.
        boolean mayStart = lookups.hasCapacity(connection.getUsage().retries);
        return mayWait || mayStart ? Verdict.WAIT : skipLookup(connection, frame, operation);
    }

    /**
     * Decides about operation, the next item of frame, which its probe is about to refuse. A probe checks a repeat like a new
     * operation, so only a lookup can recognize it. ADMIT leaves the refusal to the caller, and {@link #startUnclearedLookups} must
     * follow WAIT.
     */
    Verdict checkUnclearedItem(
            ClientConnection connection,
            QueuedFrame frame,
            Operation operation,
            @Nullable ApprovedTransfer approved,
            boolean mayWait) {
        RetryLookup lookup = frame.getUnclearedLookup(frame.nextItemIndex);
        if (lookup != null
                && tryAnswerDuplicate(connection, frame.firstOperationNumber + frame.nextItemIndex, lookup, approved)) {
            return Verdict.ANSWERED;
        }
        // checkItem has already applied a mandatory lookup.
        boolean awaitsLookup = lookup == null
                ? !isLookupMandatory(connection, operation) && lookups.hasCapacity(connection.getUsage().retries)
                : lookup.getState() == State.SEARCHING;
        return awaitsLookup && mayWait && allowsOptionalLookup(frame) ? Verdict.WAIT : Verdict.ADMIT;
    }

    /** Starts the lookups of the queued items of connection for which a probe predicts a wait. */
    void startUnclearedLookups(ClientConnection connection, QueuedFrame.ItemDecoder decoder) {
        QueuedFrame first = connection.queuedFrames.getFirst();
        if (first.getUnclearedLookup(first.nextItemIndex) != null) {
            return;
        }
        Token token = connection.getToken();
        PrincipalUsage usage = connection.getUsage();
        for (QueuedFrame frame : connection.queuedFrames) {
            ByteReader items = frame.createItemReader();
            for (int index = frame.nextItemIndex; index < frame.itemCount; index++) {
                if (!lookups.hasCapacity(usage.retries)) {
                    return;
                }
                ByteReader item = items.readSection();
                if (!WaitProbes.predictsWait(frame, index) || frame.getUnclearedLookup(index) != null) {
                    continue;
                }
                Operation operation = decoder.decodeItem(item, token);
                if (operation != null && !isLookupMandatory(connection, operation)) {
                    frame.addUnclearedLookup(
                            index, lookups.startLookup(token.principalNumber(), operation, usage.retries));
                }
            }
        }
    }

    RefusalCause getBacklogCause() {
        return backlogged;
    }

    public long doWork(long nowNanos) {
        if (!overtakenItems.isEmpty() && nowNanos >= nextSweepNanos) {
            nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
            overtakenItems.removeIf(item -> tryAnswerOvertaken(item, nowNanos));
        }
        return overtakenItems.isEmpty() ? Long.MAX_VALUE : nextSweepNanos;
    }

    /**
     * A sequenced operation cannot be withdrawn, and the archive can fail at any time. An opening or a hold without memory is never
     * sequenced, so only a lookup can recognize a repeat.
     */
    private boolean isLookupMandatory(ClientConnection connection, Operation operation) {
        return admission.exceedsCapacity(connection.getToken(), operation)
                || lookups.mayNeedArchive(connection.getToken().principalNumber(), operation);
    }

    private boolean needsLookup(ClientConnection connection, QueuedFrame frame, Operation operation) {
        return isLookupMandatory(connection, operation)
                || (connection.retryScore.isResending(minRetryCount)
                        && (allowsOptionalLookup(frame) || lookups.hasBackloggedLedger(operation)));
    }

    private boolean allowsOptionalLookup(QueuedFrame frame) {
        return admission.getServiceNanos() - frame.arrivalServiceNanos <= settings.overloadGraceNanos() / 2;
    }

    /** Lookups that are not mandatory only save work, so their backlog causes no refusal while the ledgers can take that work. */
    private Verdict skipLookup(ClientConnection connection, QueuedFrame frame, Operation operation) {
        boolean isRefused = isLookupMandatory(connection, operation)
                || (connection.retryScore.isResending(minRetryCount) && lookups.hasBackloggedLedger(operation));
        return isRefused ? refuseItem(connection, frame, backlogged) : Verdict.ADMIT;
    }

    private Verdict applyLookup(
            ClientConnection connection,
            QueuedFrame frame,
            Operation operation,
            RetryLookup lookup,
            @Nullable ApprovedTransfer approved,
            boolean mayWait,
            long nowNanos) {
        long number = frame.firstOperationNumber + frame.nextItemIndex;
        if (lookup.isIdInUse() && !lookup.isFinished()) {
            return awaitRecord(connection, frame, lookup, approved, mayWait, nowNanos);
        }
        return switch (lookup.getState()) {
            case ADMIT -> {
                // The operation may yet wait for the window, and must count once.
                frame.getOrCreateLookups().removeLookup(frame.nextItemIndex);
                connection.retryScore.addMiss();
                lookups.recordPaymentDelay(connection.getUsage().retries, frame.arrivalNanos, nowNanos);
                yield Verdict.ADMIT;
            }
            case DUPLICATE ->
                tryAnswerDuplicate(connection, number, lookup, approved) ? Verdict.ANSWERED : Verdict.ADMIT;
            case SEARCHING -> mayWait ? Verdict.WAIT : skipLookup(connection, frame, operation);
            case UNREADABLE -> refuseUnchecked(connection, frame, operation, lookup);
            case ARCHIVED -> {
                if (!lookups.isOverdue(lookup, nowNanos)) {
                    yield mayWait ? Verdict.WAIT : skipLookup(connection, frame, operation);
                }
                yield mayWait && !delaysAdmission(connection, frame)
                        ? Verdict.WAIT
                        : refuseUnchecked(connection, frame, operation, lookup);
            }
        };
    }

    /** Lets later operations pass one whose id is in use, once its result takes long. */
    private Verdict awaitRecord(
            ClientConnection connection,
            QueuedFrame frame,
            RetryLookup lookup,
            @Nullable ApprovedTransfer approved,
            boolean mayWait,
            long nowNanos) {
        boolean isArchived = lookup.getState() == State.ARCHIVED;
        boolean waitsBriefly = !isArchived
                || connection.retryScore.isResending(minRetryCount)
                || lookups.isArchiveStalled(lookup.getLedger());
        boolean isOverdue = (isArchived && lookups.isOverdue(lookup, nowNanos))
                || (waitsBriefly && nowNanos - frame.arrivalNanos > RECORD_WAIT_NANOS);
        if (mayWait && !(isOverdue && delaysAdmission(connection, frame))) {
            return Verdict.WAIT;
        }
        connection.retryScore.addOldRetry();
        admission.changeOperationsInFlight(connection, 1);
        long timeoutNanos =
                Math.min(frame.timeoutMillis, FrameLimits.MAX_TIMEOUT_MILLIS) * GatewaySettings.NANOS_PER_MILLI;
        overtakenItems.add(new OvertakenItem(
                connection,
                frame.firstOperationNumber + frame.nextItemIndex,
                lookup,
                approved,
                frame.arrivalNanos + timeoutNanos / 2));
        return Verdict.ANSWERED;
    }

    private boolean tryAnswerOvertaken(OvertakenItem item, long nowNanos) {
        if (!item.lookup.isFinished() && nowNanos < item.deadlineNanos) {
            return false;
        }
        admission.changeOperationsInFlight(item.connection, -1);
        if (!tryAnswerDuplicate(item.connection, item.operationNumber, item.lookup, item.approved)) {
            output.addRefusal(item.connection, item.operationNumber, admission.getIdRefusal(item.lookup.getLedger()));
        }
        output.flushLargeResults(item.connection);
        return true;
    }

    /** Without a lease, only the sequencer can tell whether the token is still valid, and the branch of a new position. */
    private boolean tryAnswerDuplicate(
            ClientConnection connection,
            long operationNumber,
            RetryLookup lookup,
            @Nullable ApprovedTransfer approved) {
        if (lookup.getState() != State.DUPLICATE || !lease.isValid() || !output.canMarkPosition(lookup.getPosition())) {
            return false;
        }
        connection.retryScore.addOldRetry();
        redactor.addOutcome(
                connection,
                operationNumber,
                approved,
                lookup.getOutcome(),
                lookup.getPosition(),
                lookup.getTimeMillis());
        return true;
    }

    /** An operation whose id is in use has no effect, so no later one depends on it. */
    private Verdict refuseUnchecked(
            ClientConnection connection, QueuedFrame frame, Operation operation, RetryLookup lookup) {
        if (lookup.isIdInUse()) {
            connection.retryScore.addOldRetry();
        }
        RefusalCause cause = lookup.isIdInUse()
                ? admission.getIdRefusal(lookup.getLedger())
                : admission.fenceUncheckedId(connection.fences, lookup.getLedger(), operation);
        return refuseItem(connection, frame, cause);
    }

    private Verdict refuseItem(ClientConnection connection, QueuedFrame frame, RefusalCause cause) {
        output.addRefusal(connection, frame.firstOperationNumber + frame.nextItemIndex, cause);
        return Verdict.ANSWERED;
    }

    /** Returns whether an operation that could be admitted or answered is queued behind the next item of firstFrame. */
    private static boolean delaysAdmission(ClientConnection connection, QueuedFrame firstFrame) {
        FrameLookups first = firstFrame.getOrCreateLookups();
        for (QueuedFrame frame : connection.queuedFrames) {
            if (first.admissibleIndex > firstFrame.nextItemIndex || frame.lookups == null) {
                break;
            }
            int index = frame.lookups.findAdmissible(frame.nextItemIndex);
            first.admissibleIndex = index < 0 || frame.equals(firstFrame) ? index : Integer.MAX_VALUE;
        }
        return first.admissibleIndex > firstFrame.nextItemIndex;
    }

    /** Starts the lookups of the whole queue. */
    void startLookups(ClientConnection connection, QueuedFrame.ItemDecoder decoder) {
        Token token = connection.getToken();
        PrincipalUsage usage = connection.getUsage();
        for (QueuedFrame frame : connection.queuedFrames) {
            if (!lookups.hasCapacity(usage.retries)) {
                return;
            }
            FrameLookups scan = frame.getOrCreateLookups();
            while (scan.scannedCount < frame.itemCount && lookups.hasCapacity(usage.retries)) {
                Operation operation = decoder.decodeItem(scan.unscannedItems.readSection(), token);
                scan.hasMandatoryLookup |= operation != null && isLookupMandatory(connection, operation);
                scan.addLookup(
                        operation != null && needsLookup(connection, frame, operation)
                                ? lookups.startLookup(token.principalNumber(), operation, usage.retries)
                                : null);
            }
        }
    }
}
