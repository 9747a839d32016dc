package com.hexmoor.server.gateway.submission;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.frame.ErrorCode;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.RefusalCause;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.gateway.connection.PrincipalUsage;
import com.hexmoor.server.gateway.connection.QueuedFrame;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.rpc.FairQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds each connection's SUBMIT frames until the admission window has room. The principal with the least cost in flight
 * is served first, and its connections in turn. A queue absorbs a pause of the cluster for the grace period. Once it
 * overflows, its principal's operations wait only for the target delay, until that principal slows down.
 */
public final class SubmissionQueues {
    /** The operations of one connection's turn. */
    private static final int TURN_OPERATIONS = 256;

    /** Bounds how long a flood delays outcomes and other principals' frames. */
    private static final int MAX_OPERATIONS_PER_CALL = 8192;

    private static final long RETRY_INTERVAL_NANOS = 1_000_000;
    private static final long CONGESTION_NANOS = 10_000_000;

    private final NodeRuntime runtime;
    private final GatewaySettings settings;
    private final AdmissionControl admission;
    private final SubmissionHandler handler;
    private final ClientOutput output;
    private final RefusalCause gatewayBacklogged;

    /** The connections that can take a turn. */
    private final FairQueue<PrincipalUsage, ClientConnection> readyConnections =
            new FairQueue<>(1, principal -> principal.costInFlight);

    /** The connections whose next operation waits for the window, least recently served first. */
    private final List<ClientConnection> blockedConnections = new ArrayList<>();

    private int scheduledConnectionCount;
    private long queuedBytes;
    private long queuedOperationCount;
    private long nextRetryNanos;
    private long congestionEndNanos;

    public SubmissionQueues(
            NodeRuntime runtime,
            GatewaySettings settings,
            AdmissionControl admission,
            SubmissionHandler handler,
            ClientOutput output) {
        this.runtime = runtime;
        this.settings = settings;
        this.admission = admission;
        this.handler = handler;
        this.output = output;
        gatewayBacklogged = new RefusalCause(
                runtime,
                "gateway_cpu",
                ErrorCode.OVERLOADED,
                "the gateway receives more operations than it can check",
                RefusalCause.ALL_LEDGERS);
        runtime.registerMetric(
                "hexmoor_gateway_queued_operations", "Operations that wait for admission", () -> queuedOperationCount);
    }

    public boolean isEmpty() {
        return scheduledConnectionCount == 0;
    }

    /** Returns whether an operation has just waited longer than the target delay for the window, which precedes refusals. */
    public boolean isCongested(long nowNanos) {
        return nowNanos < congestionEndNanos;
    }

    /** Handles a SUBMIT frame after its type byte. A frame with broken framing has no effect. */
    public void onSubmit(ClientConnection connection, ByteReader body) {
        long nowNanos = runtime.getNanoTime();
        var frame = new QueuedFrame(body, nowNanos, admission.getServiceNanos());
        frame.arrivalBacklogNanos = getBacklogClockNanos(connection);
        PrincipalUsage principal = connection.getUsage();
        connection.queuedFrames.add(frame);
        changeQueueSize(connection, frame.itemCount, frame.getMemoryBytes());
        if (!connection.isSubmissionScheduled) {
            connection.isSubmissionScheduled = true;
            scheduledConnectionCount++;
            markReady(connection);
        }
        // One frame may always wait: otherwise each retry of a large frame would fill the window once, and the window
        // would stay idle and never grow.
        while (FairBudget.computeAvailableAmount(principal.queuedBytes, settings.maxUnplacedBytes() - queuedBytes) < 0
                && queuedBytes > frame.getMemoryBytes()
                && !connection.queuedFrames.isEmpty()) {
            if (tryDiscardFrame(connection, frame)) {
                return;
            }
            serveFrame(connection, false, nowNanos);
        }
    }

    /**
     * Drops the newest frame if the oldest waits for a mandatory lookup. Refusing the oldest would fence the whole queue, and every
     * resend in the same way. The frames that keep the turns take memory too, so this has a limit of its own.
     */
    private boolean tryDiscardFrame(ClientConnection connection, QueuedFrame newest) {
        QueuedFrame oldest = connection.queuedFrames.getFirst();
        if (oldest.equals(newest)
                || !oldest.awaitsMandatoryLookup()
                || queuedBytes - oldest.getMemoryBytes() - newest.getMemoryBytes() > settings.maxUnplacedBytes()) {
            return false;
        }
        var placeholder = new QueuedFrame(connection.queuedFrames.removeLast());
        connection.queuedFrames.add(placeholder);
        changeQueueSize(connection, -newest.itemCount, placeholder.getMemoryBytes() - newest.getMemoryBytes());
        return true;
    }

    /** Handles a RESUME frame once every earlier operation of connection is admitted or refused. */
    public void onResume(ClientConnection connection) {
        if (connection.queuedFrames.isEmpty()) {
            resumeConnection(connection);
        } else {
            connection.queuedFrames.getLast().resumeCount++;
        }
    }

    public long doWork(long nowNanos) {
        if (!blockedConnections.isEmpty() && nowNanos >= nextRetryNanos) {
            nextRetryNanos = nowNanos + RETRY_INTERVAL_NANOS;
            blockedConnections.forEach(this::markReady);
            blockedConnections.clear();
        }
        serveConnections(nowNanos);
        if (readyConnections.peekOwner() != null) {
            return nowNanos;
        }
        return blockedConnections.isEmpty() ? Long.MAX_VALUE : nextRetryNanos;
    }

    private void serveConnections(long nowNanos) {
        // The owners are reordered, because outcomes have lowered the costs in flight since the last call.
        readyConnections.reorderOwners();
        for (int handledCount = 0; handledCount < MAX_OPERATIONS_PER_CALL; ) {
            FairQueue.Entry<PrincipalUsage, ClientConnection> entry = readyConnections.startNextTask();
            if (entry == null) {
                return;
            }
            ClientConnection connection = entry.getTask();
            // The queue is tested again, because the memory limit may have emptied the queue before its turn.
            int turnCount = connection.queuedFrames.isEmpty()
                    ? 0
                    : serveFrame(connection, mayWait(connection, nowNanos), nowNanos);
            handledCount += turnCount + 1;
            readyConnections.removeEntry(entry);
            if (connection.queuedFrames.isEmpty()) {
                connection.isSubmissionScheduled = false;
                scheduledConnectionCount--;
            } else if (turnCount > 0) {
                readyConnections.addEntry(entry);
            } else {
                blockedConnections.add(connection);
            }
        }
    }

    /** Gives connection's oldest frame one turn, and returns the work done, which is 0 only if the frame must wait. */
    private int serveFrame(ClientConnection connection, boolean mayWait, long nowNanos) {
        QueuedFrame frame = connection.queuedFrames.getFirst();
        int firstIndex = frame.nextItemIndex;
        frame.extraWork = 0;
        long backlogNanos = getBacklogClockNanos(connection) - frame.arrivalBacklogNanos;
        if (backlogNanos > settings.targetDelayMillis() * GatewaySettings.NANOS_PER_MILLI) {
            congestionEndNanos = nowNanos + CONGESTION_NANOS;
        }
        if (!connection.isOpen() || connection.isRevoked) {
            frame.nextItemIndex = frame.itemCount;
        } else if (frame.discardedCount > 0) {
            handler.refuseDiscardedItems(connection, frame);
        } else if (isQueueLong(connection) && backlogNanos > 2 * settings.overloadGraceNanos()) {
            // The rest of the frame is refused at once, because even refusing operations one by one does not keep up.
            handler.refuseItems(connection, frame, gatewayBacklogged);
        } else if (handler.handleItems(connection, frame, TURN_OPERATIONS, mayWait, backlogNanos, nowNanos)) {
            connection.getUsage().overloadEndNanos = nowNanos + settings.overloadGraceNanos();
        }
        updateLookupWait(connection, frame.awaitsLookup());
        int handledCount = frame.nextItemIndex - firstIndex;
        changeQueueSize(connection, -handledCount, 0);
        if (frame.getRemainingCount() > 0) {
            return handledCount == 0 ? 0 : handledCount + frame.extraWork;
        }
        connection.queuedFrames.removeFirst();
        changeQueueSize(connection, 0, -frame.getMemoryBytes());
        for (int count = 0; count < frame.resumeCount; count++) {
            resumeConnection(connection);
        }
        return handledCount + frame.extraWork + frame.discardedCount + 1;
    }

    /** Returns whether the next operation of connection may wait for the window. */
    private boolean mayWait(ClientConnection connection, long nowNanos) {
        QueuedFrame frame = connection.queuedFrames.getFirst();
        PrincipalUsage principal = connection.getUsage();
        long waitNanos = getWaitNanos(frame);
        if (2 * (nowNanos - frame.arrivalNanos) >= frame.timeoutMillis * GatewaySettings.NANOS_PER_MILLI) {
            return false;
        }
        if (frame.awaitsLookup()) {
            return true;
        }
        if (!isQueueLong(connection)) {
            // A queue that advances with each heap allowance is limited by round trips, not by overload.
            long creditWaitNanos = admission.getServiceNanos() - connection.creditExhaustedServiceNanos;
            return Math.min(waitNanos, creditWaitNanos) < 2 * settings.overloadGraceNanos();
        }
        if (nowNanos < principal.overloadEndNanos) {
            return waitNanos < settings.targetDelayMillis() * GatewaySettings.NANOS_PER_MILLI;
        }
        return waitNanos < settings.overloadGraceNanos()
                && principal.queuedOperationCount <= settings.graceOperations();
    }

    /** A shorter queue may be a closed loop's, which a refusal would only refill. */
    private boolean isQueueLong(ClientConnection connection) {
        return connection.queuedOperationCount * scheduledConnectionCount > settings.minOperationsInFlight();
    }

    private long getWaitNanos(QueuedFrame frame) {
        return admission.getServiceNanos() - frame.arrivalServiceNanos;
    }

    /** Returns the service time without connection's waits for lookups, which do not indicate a lack of CPU time. */
    private long getBacklogClockNanos(ClientConnection connection) {
        return Math.min(admission.getServiceNanos(), connection.lookupWaitStartServiceNanos)
                - connection.lookupWaitNanos;
    }

    private void updateLookupWait(ClientConnection connection, boolean awaitsLookup) {
        long serviceNanos = admission.getServiceNanos();
        connection.lookupWaitNanos = serviceNanos - getBacklogClockNanos(connection);
        connection.lookupWaitStartServiceNanos = awaitsLookup ? serviceNanos : Long.MAX_VALUE;
    }

    private void markReady(ClientConnection connection) {
        if (connection.submissionEntry == null) {
            connection.submissionEntry = new FairQueue.Entry<>(connection.getUsage(), connection, 1);
        }
        readyConnections.addEntry(connection.submissionEntry);
    }

    private void changeQueueSize(ClientConnection connection, int operationChange, int byteChange) {
        PrincipalUsage principal = connection.getUsage();
        connection.queuedOperationCount += operationChange;
        principal.queuedOperationCount += operationChange;
        queuedOperationCount += operationChange;
        principal.queuedBytes += byteChange;
        queuedBytes += byteChange;
    }

    private void resumeConnection(ClientConnection connection) {
        if (connection.fences != null) {
            connection.fences.clearFences();
        }
        output.sendResumed(connection);
    }
}
