package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.ledger.history.HistoryRecord;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.lang.System.Logger.Level;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/**
 * Compares the outcomes of multi-ledger operations in a replica's history with another participant's. A replica repeats only
 * its own ledger's checks, so it cannot detect that a sibling's history has a wrong result of another ledger's check.
 */
final class OutcomeAudit {
    /** Stands for the send time in FETCH_OUTCOMES, and so identifies the replies. */
    private static final long REQUEST_TAG = 0;

    private static final int MAX_STEP_OPERATIONS = 1024;
    private static final int MAX_STEP_RECORDS = 65_536;
    private static final long RETRY_INTERVAL_NANOS = 500_000_000;

    private record Expectation(int outcome, List<Integer> otherLedgers) {}

    private record Step(long endPosition, NavigableMap<Long, Expectation> expectationsByPosition) {}

    private final NodeRuntime runtime;
    private final int ledger;
    private final PeerLinks peers;
    private final BackgroundQueue queue;

    /** Its expectations are those that no other ledger has confirmed yet. */
    private Step step = new Step(0, new TreeMap<>());

    private boolean isReading;
    private boolean hasLoggedMismatch;
    private long nextAttemptNanos;
    private int roundCount;

    OutcomeAudit(NodeRuntime runtime, int ledger, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.peers = peers;
        queue = runtime.createBackgroundQueue("outcome-audit");
    }

    /** Returns whether the body of an OUTCOMES message answers an audit. It does not consume the message. */
    static boolean isReply(ByteReader message) {
        return new ByteReader()
                        .wrap(message.getArray(), message.getOffset(), message.getRemaining())
                        .readVarint()
                == REQUEST_TAG;
    }

    /** Forgets the progress, because the replica has opened its history again. */
    void resetProgress() {
        step = new Step(0, new TreeMap<>());
        isReading = false;
        hasLoggedMismatch = false;
    }

    /** Returns whether every outcome in range is confirmed, and otherwise continues. Later ranges must not start earlier. */
    boolean pollVerification(InputAudit.Range range, History history, long decidedPosition, long nowNanos) {
        boolean isStepVerified = step.expectationsByPosition.isEmpty();
        if (isStepVerified && step.endPosition >= range.endPosition()) {
            return true;
        }
        if (isReading || nowNanos < nextAttemptNanos) {
            return false;
        }
        long afterPosition = Math.max(step.endPosition, range.afterPosition());
        long endPosition = Math.min(range.endPosition(), Math.min(decidedPosition, history.getEndPosition()));
        if (!isStepVerified) {
            nextAttemptNanos = nowNanos + RETRY_INTERVAL_NANOS;
            sendRequests();
        } else if (afterPosition < endPosition) {
            isReading = true;
            history.scan(
                    queue,
                    scanner -> readStep(scanner, afterPosition, endPosition),
                    read -> {
                        isReading = false;
                        step = read;
                    },
                    _ -> {
                        isReading = false;
                        nextAttemptNanos = runtime.getNanoTime() + RETRY_INTERVAL_NANOS;
                    });
        }
        return false;
    }

    /** One agreeing replica suffices, and a differing one may itself have diverged, so the others are still asked. */
    void onOutcomes(ByteReader message) {
        message.readVarint();
        ResultStream.decode(message, new ResultStream.Handler() {
            @Override
            public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
                Expectation expected = step.expectationsByPosition.get(position);
                if (expected != null && expected.outcome == outcome) {
                    step.expectationsByPosition.remove(position);
                } else if (expected != null && !hasLoggedMismatch) {
                    hasLoggedMismatch = true;
                    String code = runtime.getCluster().ledgers().get(ledger);
                    runtime.log(Level.ERROR, "fetched_outcome_differs", "ledger", code, "position", position);
                }
            }
        });
        nextAttemptNanos = step.expectationsByPosition.isEmpty() ? 0 : nextAttemptNanos;
    }

    /** Skips repeats and conflicts of ids, which change no account. */
    private Step readStep(HistoryScanner scanner, long afterPosition, long endPosition) {
        var expectations = new TreeMap<Long, Expectation>();
        var operation = new Operation();
        HistoryRecord record = scanner.record;
        int recordCount = 0;
        for (boolean isFound = scanner.seekPosition(afterPosition + 1);
                isFound && record.position <= endPosition;
                isFound = scanner.next()) {
            record.decodeOperation(operation);
            if (operation.participantCount > 1 && Outcome.isFirstUse(record.outcome)) {
                List<Integer> otherLedgers = Arrays.stream(operation.participants, 0, operation.participantCount)
                        .filter(participant -> participant != ledger)
                        .boxed()
                        .toList();
                expectations.put(record.position, new Expectation(record.outcome, otherLedgers));
            }
            if (++recordCount == MAX_STEP_RECORDS || expectations.size() == MAX_STEP_OPERATIONS) {
                return new Step(record.position, expectations);
            }
        }
        return new Step(endPosition, expectations);
    }

    /** The rounds rotate over each operation's other ledgers, and then over their replicas. */
    private void sendRequests() {
        int round = roundCount++;
        var positionsByLedger = new TreeMap<Integer, LongArrayList>();
        step.expectationsByPosition.forEach((position, expected) -> positionsByLedger
                .computeIfAbsent(
                        expected.otherLedgers.get(round / 2 % expected.otherLedgers.size()), _ -> new LongArrayList())
                .addLong(position));
        positionsByLedger.forEach((target, positions) -> OutcomeRepair.sendRequests(
                runtime,
                peers,
                OutcomeRepair.chooseReplicas(runtime.getCluster().findReplicas(target), round),
                target,
                ledger,
                positions,
                REQUEST_TAG));
    }
}
