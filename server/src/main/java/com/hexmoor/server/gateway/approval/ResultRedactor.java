package com.hexmoor.server.gateway.approval;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.server.gateway.admission.AdmissionControl;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.gateway.common.Timers;
import com.hexmoor.server.gateway.connection.ClientConnection;
import com.hexmoor.server.gateway.connection.ClientOutput;
import com.hexmoor.server.runtime.NodeRuntime;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link QuoteRejections} to the results of submissions. Approvals are no part of an id's content, so only the original's record shows
 * whether a duplicate's code was withheld. Such a duplicate gets its outcome from a lookup. Without a timely one it is redacted by its own
 * approvals, which gives the first code unless the kind of approval has changed.
 */
public final class ResultRedactor {
    /** For each principal. Further duplicates wait, so that a frame of them does not exhaust its query permits. */
    private static final int MAX_LOOKUP_COUNT = 16;

    private static final long RETRY_INTERVAL_NANOS = 20_000_000;

    /** Includes the time in the queue. The outcome is already decided, so it must not depend on the archive or the rate of lookups. */
    private static final long MAX_LOOKUP_WAIT_NANOS = 1_000_000_000;

    private static final class Duplicate {
        final ClientConnection connection;
        final long operationNumber;
        final ApprovedTransfer transfer;
        final long position;
        final long timeMillis;
        long lookupDeadlineNanos;
        boolean isAnswered;

        Duplicate(
                ClientConnection connection,
                long operationNumber,
                ApprovedTransfer transfer,
                long position,
                long timeMillis) {
            this.connection = connection;
            this.operationNumber = operationNumber;
            this.transfer = transfer;
            this.position = position;
            this.timeMillis = timeMillis;
        }
    }

    private static final class LookupQueue {
        final ArrayDeque<Duplicate> waiting = new ArrayDeque<>();
        int runningCount;
    }

    private final NodeRuntime runtime;
    private final Timers timers;
    private final AdmissionControl admission;
    private final ClientOutput output;
    private final ApprovalFilter.RequestRunner requests;
    private final Map<Long, LookupQueue> queuesByPrincipal = new HashMap<>();

    public ResultRedactor(
            NodeRuntime runtime,
            Timers timers,
            AdmissionControl admission,
            ClientOutput output,
            ApprovalFilter.RequestRunner requests) {
        this.runtime = runtime;
        this.timers = timers;
        this.admission = admission;
        this.output = output;
        this.requests = requests;
    }

    /** Sends a result now or after a lookup. transfer is null for an operation without approvals. */
    public void addOutcome(
            ClientConnection connection,
            long operationNumber,
            @Nullable ApprovedTransfer transfer,
            int outcome,
            long position,
            long timeMillis) {
        if (transfer == null || QuoteRejections.redactOutcome(outcome, transfer.firstForeignCheck()) == outcome) {
            output.addOutcome(connection, operationNumber, outcome, position, timeMillis);
        } else if (Outcome.isDuplicate(outcome)) {
            queueLookup(
                    new Duplicate(connection, operationNumber, transfer, position, timeMillis),
                    redactForAttempt(outcome, transfer));
        } else {
            output.addOutcome(connection, operationNumber, redactForAttempt(outcome, transfer), position, timeMillis);
        }
    }

    private static int redactForAttempt(int outcome, ApprovedTransfer transfer) {
        return transfer.usesQuote() ? QuoteRejections.redactOutcome(outcome, transfer.firstForeignCheck()) : outcome;
    }

    private void queueLookup(Duplicate duplicate, int fallbackOutcome) {
        long nowNanos = runtime.getNanoTime();
        duplicate.lookupDeadlineNanos =
                nowNanos + Math.clamp((duplicate.transfer.deadlineNanos() - nowNanos) / 2, 0, MAX_LOOKUP_WAIT_NANOS);
        timers.scheduleAt(duplicate.lookupDeadlineNanos, () -> answerDuplicate(duplicate, fallbackOutcome));
        admission.changeOperationsInFlight(duplicate.connection, 1);
        LookupQueue queue = queuesByPrincipal.computeIfAbsent(
                duplicate.connection.getToken().principalNumber(), _ -> new LookupQueue());
        if (queue.runningCount < MAX_LOOKUP_COUNT) {
            queue.runningCount++;
            scheduleLookup(queue, duplicate, 0);
        } else {
            queue.waiting.add(duplicate);
        }
    }

    /** A request can fail at once, so a direct call could recurse through the whole queue. */
    private void scheduleLookup(LookupQueue queue, Duplicate duplicate, long delayNanos) {
        timers.scheduleAt(runtime.getNanoTime() + delayNanos, () -> startLookup(queue, duplicate));
    }

    private void startLookup(LookupQueue queue, Duplicate duplicate) {
        ApprovedTransfer transfer = duplicate.transfer;
        long timeoutMillis = (duplicate.lookupDeadlineNanos - runtime.getNanoTime()) / GatewaySettings.NANOS_PER_MILLI;
        if (timeoutMillis <= 0 || !duplicate.connection.isOpen()) {
            finishLookup(queue, duplicate);
            return;
        }
        var lookup = new Request.LookupTransfer(
                duplicate.position, transfer.ledger(), transfer.idHigh(), transfer.idLow(), "");
        requests.runRequest(duplicate.connection, (int) timeoutMillis, lookup, reply -> {
            if (reply instanceof Reply.Failure failure && failure.code().isRetryable()) {
                scheduleLookup(queue, duplicate, RETRY_INTERVAL_NANOS);
                return;
            }
            // The reply is already redacted for the token. It has no record if only a token with another scope may see
            // the original.
            if (reply instanceof Reply.Records records) {
                RecordPage.Cursor original = records.page().openCursor();
                if (original.readNext() && original.getPosition() == duplicate.position) {
                    answerDuplicate(duplicate, Outcome.markDuplicate(original.getOutcome()));
                }
            }
            finishLookup(queue, duplicate);
        });
    }

    /** Only the first call for duplicate has an effect. */
    private void answerDuplicate(Duplicate duplicate, int outcome) {
        if (duplicate.isAnswered) {
            return;
        }
        duplicate.isAnswered = true;
        ClientConnection connection = duplicate.connection;
        admission.changeOperationsInFlight(connection, -1);
        output.addOutcome(connection, duplicate.operationNumber, outcome, duplicate.position, duplicate.timeMillis);
        output.flushLargeResults(connection);
    }

    private void finishLookup(LookupQueue queue, Duplicate duplicate) {
        Duplicate next = queue.waiting.poll();
        while (next != null && next.isAnswered) {
            next = queue.waiting.poll();
        }
        if (next != null) {
            scheduleLookup(queue, next, 0);
        } else if (--queue.runningCount == 0) {
            queuesByPrincipal.remove(duplicate.connection.getToken().principalNumber());
        }
    }
}
