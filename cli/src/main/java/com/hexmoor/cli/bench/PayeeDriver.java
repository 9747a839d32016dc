package com.hexmoor.cli.bench;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.cli.verify.ReceivedResults;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.HoldState;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.FrameLimits;
import com.hexmoor.protocol.frame.RecordPage;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import com.hexmoor.protocol.frame.ResolutionAnswer;
import com.hexmoor.protocol.frame.ResolutionItem;
import com.hexmoor.protocol.model.EventQuery;
import com.hexmoor.protocol.model.HexmoorException;
import com.hexmoor.protocol.model.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Some payees of the instant workload. Each follows its events on its connection's I/O thread. The driver's own thread sends the resolutions that are
 * due, as one request for each payee and tick.
 */
final class PayeeDriver {
    private static final int POST_PERCENT = 96;
    private static final int VOID_PERCENT = 3;
    private static final Duration MAX_EVENT_WAIT = Duration.ofMillis(500);
    private static final long RETRY_DELAY_MILLIS = 20;
    private static final long NANOS_PER_MILLI = 1_000_000;

    private record DueResolution(long dueNanos, ResolutionItem item) {}

    private final List<Payee> payees;
    private final Measurements measurements;
    private final RunVerifier verifier;
    private final long tickNanos;
    private final long timeoutNanos;

    /** The resolutions that are queued or in flight, and the payees that still follow their events. */
    private final AtomicLong pendingCount = new AtomicLong();

    private long startNanos;
    private long startEpochMillis;

    /** When the last hold had its result, from the start of the run. */
    private volatile long holdsEndNanos = Long.MAX_VALUE;

    PayeeDriver(
            List<HexmoorClient> connections,
            LoadDriver.Settings settings,
            Measurements measurements,
            RunVerifier verifier) {
        payees = connections.stream().map(Payee::new).toList();
        tickNanos = settings.tickNanos();
        timeoutNanos = settings.timeoutNanos();
        this.measurements = measurements;
        this.verifier = verifier;
    }

    static HexmoorException unwrapFailure(@Nullable Throwable error) {
        Throwable cause = error instanceof CompletionException ? error.getCause() : error;
        return cause instanceof HexmoorException failure
                ? failure
                : new HexmoorException(ResultCode.TIMEOUT, String.valueOf(cause));
    }

    Measurements getMeasurements() {
        return measurements;
    }

    /** Any thread may call it, once every hold has its result. */
    void onHoldsFinished(long elapsedNanos) {
        holdsEndNanos = elapsedNanos;
    }

    /** Follows the events from firstPosition, and returns when the payees have seen and resolved all holds. */
    void runLoad(long runStartNanos, long runStartEpochMillis, long firstPosition) {
        startNanos = runStartNanos;
        startEpochMillis = runStartEpochMillis;
        pendingCount.addAndGet(payees.size());
        var firstQuery = new EventQuery(null, firstPosition, List.of(), FrameLimits.MAX_ITEMS, MAX_EVENT_WAIT);
        payees.forEach(payee -> payee.readEvents(firstQuery));
        while (pendingCount.get() > 0) {
            long nowNanos = getElapsedNanos();
            payees.forEach(payee -> payee.sendResolutions(nowNanos));
            LockSupport.parkNanos(nowNanos + tickNanos - getElapsedNanos());
        }
    }

    private long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    private long toElapsedNanos(long epochMillis) {
        return (epochMillis - startEpochMillis) * NANOS_PER_MILLI;
    }

    private final class Payee {
        private final HexmoorClient connection;
        private final Operation event = new Operation();

        /** Guarded by itself. */
        private final PriorityQueue<DueResolution> queue =
                new PriorityQueue<>(Comparator.comparingLong(DueResolution::dueNanos));

        Payee(HexmoorClient connection) {
            this.connection = connection;
        }

        void readEvents(EventQuery query) {
            boolean isLast = holdsEndNanos != Long.MAX_VALUE;
            var _ = connection
                    .readEncodedEvents(isLast ? query.withMaxWait(Duration.ZERO) : query)
                    .thenAccept(page -> {
                        acceptEvents(page.page());
                        if (isLast && page.isCaughtUp()) {
                            pendingCount.decrementAndGet();
                        } else {
                            continueReading(query.withCursor(page.nextCursor()), 0);
                        }
                    })
                    .exceptionally(error -> {
                        HexmoorException failure = unwrapFailure(error);
                        measurements.countFailure("event_read_" + failure.getCode());
                        continueReading(query, RETRY_DELAY_MILLIS);
                        return null;
                    });
        }

        /** Gives up one timeout after the last hold. The verification then counts the missing events. */
        private void continueReading(EventQuery query, long delayMillis) {
            if (getElapsedNanos() - timeoutNanos > holdsEndNanos) {
                pendingCount.decrementAndGet();
            } else if (delayMillis == 0) {
                readEvents(query);
            } else {
                CompletableFuture.delayedExecutor(delayMillis, TimeUnit.MILLISECONDS)
                        .execute(() -> readEvents(query));
            }
        }

        private void acceptEvents(RecordPage page) {
            long nowNanos = getElapsedNanos();
            for (RecordPage.Cursor record = page.openCursor(); record.readNext(); ) {
                record.decodeOperation(event);
                if (record.getOutcome() != Outcome.COMMITTED || !event.resolver.equals(connection.getPrincipal())) {
                    continue;
                }
                long untilMillis = event.holdUntilMicros / 1000;
                if (event.resolvesHold() && event.getRequestedState() == HoldState.EXPIRED) {
                    measurements.addStep(Measurements.EXPIRY_STEP, toElapsedNanos(untilMillis), nowNanos, true);
                } else if (event.getHoldEffect() == HoldEffect.RESERVE) {
                    verifier.addHoldEvent(event, record.getPosition());
                    measurements.addStep(
                            Measurements.EVENT_STEP, toElapsedNanos(record.getTimeMillis()), nowNanos, true);
                    scheduleResolution(
                            record.getPosition(),
                            toElapsedNanos(untilMillis - Members.HOLD_MILLIS + Members.RESOLUTION_DELAY_MILLIS));
                }
            }
        }

        private void scheduleResolution(long holdPosition, long dueNanos) {
            int percentile = Math.floorMod(Fingerprints.mixBits(event.idLow), 100);
            if (percentile < POST_PERCENT + VOID_PERCENT) {
                var item = new ResolutionItem(
                        event.legLedgers[0], holdPosition, event.idHigh, event.idLow, percentile < POST_PERCENT, 0);
                pendingCount.incrementAndGet();
                synchronized (queue) {
                    queue.add(new DueResolution(dueNanos, item));
                }
            }
        }

        void sendResolutions(long nowNanos) {
            for (List<DueResolution> due = takeDue(nowNanos); !due.isEmpty(); due = takeDue(nowNanos)) {
                List<DueResolution> sent = due;
                var _ = connection
                        .sendRequest(
                                new Request.ResolveHolds(
                                        due.stream().map(DueResolution::item).toList()),
                                Reply.Resolutions.class)
                        .whenComplete((reply, error) -> {
                            try {
                                acceptAnswers(sent, reply, error);
                            } finally {
                                pendingCount.addAndGet(-sent.size());
                            }
                        });
            }
        }

        private List<DueResolution> takeDue(long nowNanos) {
            var due = new ArrayList<DueResolution>();
            synchronized (queue) {
                while (!queue.isEmpty()
                        && queue.element().dueNanos <= nowNanos
                        && due.size() < FrameLimits.MAX_RESOLUTIONS) {
                    due.add(queue.remove());
                }
            }
            return due;
        }

        private void acceptAnswers(
                List<DueResolution> sent, Reply.@Nullable Resolutions reply, @Nullable Throwable error) {
            long nowNanos = getElapsedNanos();
            for (int index = 0; index < sent.size(); index++) {
                ResolutionItem item = sent.get(index).item;
                ResultCode code = ResultCode.COMMITTED;
                if (reply == null) {
                    code = unwrapFailure(error).getCode();
                } else if (reply.answers().get(index) instanceof ResolutionAnswer.Failed(Reply.Failure failure)) {
                    code = ResultCode.fromError(failure.code());
                } else if (reply.answers().get(index) instanceof ResolutionAnswer.Resolved resolved
                        && resolved.isAsRequested()) {
                    HoldState state = item.isPost() ? HoldState.POSTED : HoldState.VOIDED;
                    long content =
                            ReceivedResults.hashResolution(state, item.idHigh(), item.idLow(), item.holdPosition());
                    verifier.addResult(content, Outcome.COMMITTED, resolved.position(), resolved.timeMillis(), false);
                } else {
                    code = ResultCode.HOLD_RESOLVED;
                }
                measurements.addStep(
                        Measurements.RESOLUTION_STEP, sent.get(index).dueNanos, nowNanos, code == ResultCode.COMMITTED);
                if (code != ResultCode.COMMITTED) {
                    measurements.countFailure("resolution_" + code);
                }
                if (code == ResultCode.TIMEOUT) {
                    verifier.addUnknownResult();
                }
            }
        }
    }
}
