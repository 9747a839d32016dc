package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.QueuePool;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.History;
import com.hexmoor.server.storage.HistoryRecord;
import com.hexmoor.server.wire.ResultStream;
import java.util.List;

/** Turns evaluated operations into outcomes, at once or through the graph, and records every outcome. */
final class Decider implements DependencyGraph.Listener, ResultStream.Handler {
    private static final long EXPIRED_READ = LegRead.encodeFailure(Outcome.EXPIRED);

    final DependencyGraph graph;
    final OutcomeHash outcomeHash;

    /** The outcomes, reads and chains that are not yet published. */
    final ResultStream results = new ResultStream();

    /** The repair time that new decisions get. */
    long repairNanos;

    long decidedCount;

    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final ByteReader reader = new ByteReader();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    Decider(History history, List<QueuePool> pools, OutcomeHash outcomeHash) {
        this.history = history;
        this.outcomeHash = outcomeHash;
        graph = new DependencyGraph(pools, true, this);
    }

    /** Returns the outcome of an evaluated operation, if it is known or follows from this ledger's reads alone. */
    static int decideAlone(Plan plan, PlannedOperation operation) {
        int failure = operation.expired ? Decision.encodeFailure(Rank.EXPIRY, EXPIRED_READ) : Decision.NO_FAILURE;
        boolean complete = !operation.multiLedger;
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            PlannedCheck check = plan.getCheck(index);
            if (check.read < 0) {
                complete &= check.read != LegRead.UNSETTLED;
                failure = Math.min(failure, Decision.encodeFailure(check.rank, check.read));
            }
        }
        int outcome = complete ? Decision.toOutcome(failure) : Outcome.UNDECIDED;
        int known = operation.knownOutcome;
        if (known == Outcome.UNDECIDED) {
            return outcome;
        }
        if (complete
                ? outcome != known
                : Outcome.isDuplicate(known) || (known == Outcome.COMMITTED && failure != Decision.NO_FAILURE)) {
            throw new CorruptDataException("position=%d has outcome=%d in a history, but failure=%d here"
                    .formatted(operation.position, known, failure));
        }
        return known;
    }

    /** Starts the decision of an evaluated operation whose checks are enqueued. */
    void startDecision(Plan plan, PlannedOperation operation) {
        Decision decision = createDecision(operation);
        decision.setShape(operation.shape);
        if (operation.multiLedger) {
            reader.wrap(plan.input.bytes, operation.bodyOffset, operation.bodyLength);
            decision.setParticipants(participants, OperationCodec.decodeParticipants(reader, participants));
        } else {
            graph.addOwnRead(decision, Rank.SHAPE, operation.shape);
        }
        long tightestRead = findTightestRead(plan, operation);
        boolean passed = operation.multiLedger && tightestRead >= 0;
        if (passed) {
            results.addPassed(operation.position, operation.idRank, tightestRead);
        }
        addRead(decision, operation.idRank, LegRead.PASSED, passed);
        if (operation.expired) {
            graph.addOwnRead(decision, Rank.EXPIRY, EXPIRED_READ);
        }
        for (long legs = operation.nettedLegs; legs != 0; legs &= legs - 1) {
            addRead(decision, Rank.FIRST_LEG + Long.numberOfTrailingZeros(legs), LegRead.PASSED, passed);
        }
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            PlannedCheck check = plan.getCheck(index);
            if (check.entryHandle != PlannedCheck.NO_ENTRY) {
                graph.attach(decision, check.entryHandle);
            }
            if (check.read != LegRead.UNSETTLED) {
                addRead(decision, check.rank, check.read, passed);
            }
        }
    }

    /** Decides an operation whose id was already claimed. It has no effect, so it blocks nothing. */
    void decideRepeat(PlannedOperation operation, boolean inHistory) {
        if (!operation.sameContent) {
            boolean opens = operation.type == Operation.OPEN_ACCOUNT;
            finish(operation, opens ? Outcome.ACCOUNT_EXISTS : Outcome.ID_CONFLICT, inHistory);
            return;
        }
        if (!inHistory) {
            history.setAuxiliary(operation.location, operation.originalLocation);
        }
        history.read(operation.originalLocation, record);
        if (Outcome.isDuplicate(operation.knownOutcome)
                && operation.knownOutcome == Outcome.markDuplicate(record.outcome)) {
            if (!inHistory) {
                history.setOutcome(operation.location, operation.knownOutcome);
            }
            publishOutcome(operation.position, operation.knownOutcome, record.position, record.timeMillis);
            return;
        }
        Decision duplicate = createDecision(operation);
        duplicate.originalPosition = record.position;
        duplicate.originalTimeMillis = record.timeMillis;
        if (!waitForOriginal(duplicate)) {
            if (record.outcome == Outcome.UNDECIDED) {
                throw new CorruptDataException("the history lacks the outcome of position=" + record.position);
            }
            decideDuplicate(duplicate, record.outcome);
        }
    }

    /** Links duplicate to its original, and returns false if that is already decided. */
    boolean waitForOriginal(Decision duplicate) {
        Decision original = graph.findDecision(duplicate.originalPosition);
        if (original == null) {
            return false;
        }
        duplicate.nextDuplicate = original.nextDuplicate;
        original.nextDuplicate = duplicate;
        return true;
    }

    void finish(PlannedOperation operation, int outcome, boolean inHistory) {
        if (!inHistory || operation.knownOutcome == Outcome.UNDECIDED) {
            history.setOutcome(operation.location, outcome);
        }
        publishOutcome(operation.position, outcome, 0, 0);
    }

    /** Reports an outcome that is already in the history. */
    void publishOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        outcomeHash.addOutcome(position, outcome);
        results.addOutcome(position, outcome, originalPosition, originalTimeMillis);
        decidedCount++;
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        history.setOutcome(decision.location, outcome);
        publishOutcome(decision.position, outcome, decision.originalPosition, decision.originalTimeMillis);
        if (decision.originalPosition == 0) {
            for (Decision duplicate = decision.nextDuplicate; duplicate != null; duplicate = duplicate.nextDuplicate) {
                decideDuplicate(duplicate, outcome);
            }
        }
    }

    @Override
    public void onChainEnd(long account) {
        results.addChainEnd(account);
    }

    @Override
    public void onOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        Decision decision = graph.findDecision(position);
        if (decision != null && decision.originalPosition == 0) {
            graph.addOutcome(decision, outcome);
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        Decision decision = graph.findDecision(position);
        if (decision != null && decision.originalPosition == 0) {
            graph.addRemoteReads(decision, bytes, offset, length);
        }
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        Decision decision = graph.findDecision(position);
        if (decision != null) {
            graph.addRemainingReads(decision, tightestRead);
        }
    }

    /** Returns the smallest read that has a margin; it is negative if a check failed or is unsettled. */
    private static long findTightestRead(Plan plan, PlannedOperation operation) {
        long tightestRead = operation.expired ? EXPIRED_READ : Long.MAX_VALUE;
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            long read = plan.getCheck(index).read;
            tightestRead = Math.min(tightestRead, read == LegRead.PASSED ? Long.MAX_VALUE : read);
        }
        return tightestRead == Long.MAX_VALUE ? LegRead.PASSED : tightestRead;
    }

    private void addRead(Decision decision, int rank, long read, boolean publishedAsPassed) {
        if (publishedAsPassed) {
            decision.markPassed(rank);
        } else {
            graph.addOwnRead(decision, rank, read);
        }
    }

    /** The ledger on which the original conflicted sees a conflict again, so all participants agree on that. */
    private void decideDuplicate(Decision duplicate, int originalOutcome) {
        graph.addOutcome(
                duplicate,
                originalOutcome == Outcome.ID_CONFLICT ? Outcome.ID_CONFLICT : Outcome.markDuplicate(originalOutcome));
    }

    private Decision createDecision(PlannedOperation operation) {
        Decision decision = graph.createDecision(operation.position);
        decision.location = operation.location;
        decision.repairNanos = repairNanos;
        return decision;
    }
}
