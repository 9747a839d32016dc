package com.hexmoor.cli.bench;

import com.hexmoor.cli.verify.Fingerprints;
import com.hexmoor.cli.verify.LogRecord;
import com.hexmoor.cli.verify.Mismatches;
import com.hexmoor.cli.verify.OrderVerifier;
import com.hexmoor.cli.verify.ReceivedBalances;
import com.hexmoor.cli.verify.ReceivedResults;
import com.hexmoor.cli.verify.ReplicaVerifier;
import com.hexmoor.cli.verify.SerialExecutor;
import com.hexmoor.client.HexmoorClient;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.protocol.effect.HoldEffect;
import com.hexmoor.protocol.frame.Reply;
import com.hexmoor.protocol.frame.Request;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/** Collects what one instance received during a run, and afterwards checks it against the published order. */
final class RunVerifier {
    /** Each level includes the checks of the earlier ones. */
    enum Level {
        NONE,
        /** The results received equal the published order. */
        RESULTS,
        /** The published order, and a sample of the reads, equal a serial replay. */
        REPLAY,
        /** Every replica's accounts and totals equal the replay. */
        REPLICAS
    }

    private final long idKey;
    private final ReceivedResults results;
    private final ReceivedBalances balances = new ReceivedBalances();
    private final LongAdder unknownCount = new LongAdder();
    private final Mismatches mismatches = new Mismatches();
    private final LongAdder holdEventCount = new LongAdder();
    private final LongAdder holdEventSum = new LongAdder();
    private long unreportedCount;
    private long publishedHoldCount;
    private long publishedHoldSum;

    /** startPosition is the end of the log before the run, and idKey that of the run's generators. */
    RunVerifier(long startPosition, long idKey) {
        this.idKey = idKey;
        this.results = new ReceivedResults(startPosition);
    }

    /** Returns true if this is the first result of a new transfer. */
    boolean addResult(long content, int outcome, long position, long timeMillis, boolean isRetry) {
        return results.addResult(content, outcome, position, timeMillis, isRetry);
    }

    /** Adds the event that a committed hold's resolver got. */
    void addHoldEvent(Operation hold, long position) {
        holdEventCount.increment();
        holdEventSum.add(Fingerprints.appendValue(hold.idLow, position));
    }

    void addUnknownResult() {
        unknownCount.increment();
    }

    /** seenPosition is the highest position that the connection had seen when it sent the read. */
    void addBalances(List<Request.AccountKey> accounts, Reply.Balances reply, long seenPosition) {
        if (reply.position() < seenPosition) {
            mismatches.addMismatch(
                    "a read has position " + reply.position() + " after position " + seenPosition + " was seen");
        }
        for (int index = 0; index < accounts.size(); index++) {
            balances.addRead(
                    reply.position(), accounts.get(index), reply.accounts().get(index));
        }
    }

    /** Call once, after the last answer. A cluster that cannot be read fails the check and loses no measurement. */
    RunCheck verifyRun(HexmoorClient client, Level level, long highestPosition, PrintWriter diagnostics) {
        long replayedPosition = 0;
        try {
            if (level == Level.RESULTS) {
                compareResults(client, diagnostics);
            } else if (level != Level.NONE) {
                replayedPosition = replayOrder(client, level, diagnostics);
            }
        } catch (RuntimeException | OutOfMemoryError e) {
            mismatches.addMismatch("verification did not finish: " + e);
        }
        return new RunCheck(
                level != Level.NONE,
                highestPosition,
                replayedPosition,
                mismatches.getCount(),
                mismatches.getDescriptions());
    }

    private void compareResults(HexmoorClient client, PrintWriter diagnostics) {
        ReceivedResults.Comparison comparison = results.startComparison(mismatches);
        new OrderVerifier(
                        client,
                        comparison.getStartPosition(),
                        null,
                        mismatches,
                        record -> compareRecord(comparison, record))
                .verifyThrough(HexmoorClient.await(client.readPosition()), diagnostics);
        finishComparison(comparison);
    }

    private long replayOrder(HexmoorClient client, Level level, PrintWriter diagnostics) {
        SerialExecutor executor = SerialExecutor.createWithoutTimes();
        ReceivedResults.Comparison resultComparison = results.startComparison(mismatches);
        ReceivedBalances.Comparison balanceComparison = balances.startComparison(executor, mismatches);
        var order = new OrderVerifier(client, 0, executor, mismatches, _ -> balanceComparison.compareCurrentPosition());
        order.setConcurrentCheck(record -> compareRecord(resultComparison, record));
        // Other instances may have finished later than this one.
        LongSupplier endPosition = () -> HexmoorClient.await(client.readPosition());
        order.verifyThrough(endPosition.getAsLong(), endPosition, diagnostics);
        finishComparison(resultComparison);
        balanceComparison.finishComparison();
        if (level == Level.REPLICAS) {
            new ReplicaVerifier(client, executor, mismatches)
                    .verifyReplicas(diagnostics).stream()
                            .filter(replica -> replica.failure() != null)
                            .forEach(diagnostics::println);
        }
        return executor.getLastPosition();
    }

    private void compareRecord(ReceivedResults.Comparison comparison, LogRecord record) {
        Operation operation = record.operation;
        boolean isReported = comparison.compareRecord(record);
        if (operation.getHoldEffect() == HoldEffect.RESERVE
                && record.outcome == Outcome.COMMITTED
                && isGenerated(operation)) {
            publishedHoldCount++;
            publishedHoldSum += Fingerprints.appendValue(operation.idLow, record.position);
        }
        // A resolution that is late, or not the first, is answered with the hold's state and not with its own result.
        boolean hasOwnResult = operation.resolvesHold()
                ? record.outcome == Outcome.COMMITTED && !operation.isOverdue()
                : !Outcome.isDuplicate(record.outcome);
        if (!isReported && hasOwnResult && isGenerated(operation)) {
            unreportedCount++;
        }
    }

    private boolean isGenerated(Operation operation) {
        return TransferGenerator.isGeneratedId(idKey, operation.idHigh, operation.idLow)
                || OrderedIds.isGeneratedId(idKey, operation.idHigh, operation.idLow);
    }

    private void finishComparison(ReceivedResults.Comparison comparison) {
        comparison.finishComparison();
        // A hold whose result was unknown may commit after its payee has stopped.
        long missingCount = publishedHoldCount - holdEventCount.sum();
        if (missingCount < 0
                || missingCount > unknownCount.sum()
                || (missingCount == 0 && publishedHoldSum != holdEventSum.sum())) {
            mismatches.addMismatch("the payees' " + holdEventCount.sum() + " events differ from the "
                    + publishedHoldCount + " committed holds of the published order");
        }
        if (unreportedCount > unknownCount.sum()) {
            mismatches.addMismatch(
                    unreportedCount + " of this run's transfers are in the published order without a final"
                            + " result, but only " + unknownCount.sum() + " results were unknown");
        }
    }
}
