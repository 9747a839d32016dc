package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.OperationCodec;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.state.OutcomeHash;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.graph.Decision;
import com.hexmoor.server.graph.DependencyGraph;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.graph.QueuePool;
import com.hexmoor.server.graph.Rank;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.storage.history.HistoryRecord;
import com.hexmoor.server.wire.ResultStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** Turns evaluated operations into outcomes, at once or through the graph, and records every outcome. */
public final class Decider implements DependencyGraph.Listener, ResultStream.Handler {
    private static final long EXPIRED_READ = LegRead.encodeFailure(Outcome.EXPIRED);
    private static final int OUTCOME_BITS = 14;

    public final DependencyGraph graph;
    public final OutcomeHash outcomeHash;

    /** The outcomes, reads and chains that are not yet published. */
    public final ResultStream results = new ResultStream();

    /** The repair time that new decisions get. */
    private long repairNanos;

    public long decidedCount;

    private final History history;
    private final HistoryRecord record = new HistoryRecord();
    private final ByteReader reader = new ByteReader();
    private final int[] participants = new int[Operation.MAX_PARTICIPANTS];

    /** Positions above outcomes that {@link #storeOutcomes} has yet to store in the history. */
    private long[] unstoredOutcomes = new long[256];

    private int unstoredCount;

    // The positions whose records addResults applies, and whether it has met a later one.
    private long resultsAfterPosition;
    private long resultsThroughPosition;
    private boolean hasSkippedLaterResults;

    // The entries that linkChecks will attach to their decisions.
    private final List<Decision> unattachedDecisions = new ArrayList<>();
    private final IntArrayList unattachedHandles = new IntArrayList();

    /** The checks that linkChecks will decide, each as (handle << 1 | 1 if committed) and then its amount. */
    private final LongArrayList decidedChecks = new LongArrayList();

    public Decider(History history, List<QueuePool> pools, OutcomeHash outcomeHash) {
        this.history = history;
        this.outcomeHash = outcomeHash;
        graph = new DependencyGraph(pools, true, this);
    }

    public void setRepairNanos(long newRepairNanos) {
        repairNanos = newRepairNanos;
    }

    /** Returns the outcome of an evaluated operation, if it is known or follows from this ledger's reads alone. */
    static int decideAlone(Plan plan, int operation) {
        int failure = findFailure(plan, operation);
        boolean complete =
                !plan.isMultiLedger(operation) && PlanResults.findTightestRead(plan, operation) != LegRead.UNSETTLED;
        int outcome = complete ? Decision.toOutcome(failure) : Outcome.UNDECIDED;
        int known = plan.getKnownOutcome(operation);
        if (known == Outcome.UNDECIDED) {
            return outcome;
        }
        if (complete
                ? outcome != known
                : Outcome.isDuplicate(known) || (known == Outcome.COMMITTED && failure != Decision.NO_FAILURE)) {
            throw new CorruptDataException("position=%d has outcome=%d in a history, but failure=%d here"
                    .formatted(plan.getPosition(operation), known, failure));
        }
        return known;
    }

    /** Returns whether an evaluated operation is certain to be rejected. */
    static boolean isRejected(Plan plan, int operation) {
        return findFailure(plan, operation) != Decision.NO_FAILURE;
    }

    /**
     * Takes over the results of a plan, which lies in one range of the outcome hash. It touches no account or queue, so
     * workers may change those meanwhile; {@link #linkChecks} must follow before the graph is drained.
     *
     * @param allEnqueued whether operations that can be decided alone have entries too
     */
    void decideRemaining(PlanResults planResults, boolean allEnqueued) {
        Plan plan = planResults.plan;
        if (plan.operationCount > 0) {
            outcomeHash.addHash(plan.getPosition(0), planResults.committedHash);
            decidedCount += plan.operationCount - planResults.remainingCount;
        }
        for (int item = 0; item < planResults.remainingCount; item++) {
            int operation = planResults.remainingOperations[item];
            if (plan.routes[operation] == Plan.REMOTE) {
                addPassedOperation(plan, operation);
            } else if (plan.isRepeat[operation]) {
                decideRepeat(plan, operation);
            } else {
                decideGeneral(plan, operation, allEnqueued);
            }
        }
    }

    /** Completes {@link #decideRemaining} with its changes to the shards' queues. */
    void linkChecks() {
        for (int item = 0; item < unattachedDecisions.size(); item++) {
            graph.attach(unattachedDecisions.get(item), unattachedHandles.getInt(item));
        }
        for (int item = 0; item < decidedChecks.size(); item += 2) {
            long packed = decidedChecks.getLong(item);
            graph.decideCheck((int) (packed >> 1), decidedChecks.getLong(item + 1), (packed & 1) != 0);
        }
        unattachedDecisions.clear();
        unattachedHandles.clear();
        decidedChecks.clear();
    }

    /**
     * Adds other replicas' reads and outcomes for the positions in (afterPosition, throughPosition], without advancing
     * records or touching the history. {@link #completeResults}, or its parts, must follow before an id is checked.
     */
    public void addResults(ByteReader records, long afterPosition, long throughPosition) {
        resultsAfterPosition = afterPosition;
        resultsThroughPosition = throughPosition;
        hasSkippedLaterResults = false;
        ResultStream.decode(
                new ByteReader().wrap(records.getArray(), records.getOffset(), records.getRemaining()), this);
    }

    /** Returns whether the last {@link #addResults} met a position after its throughPosition. */
    public boolean hasSkippedLaterResults() {
        return hasSkippedLaterResults;
    }

    public void completeResults() {
        storeOutcomes();
        graph.drain();
    }

    /** A loop of its own overlaps the stores' cache misses. Other threads may only write new records meanwhile. */
    public void storeOutcomes() {
        for (int item = 0; item < unstoredCount; item++) {
            long packed = unstoredOutcomes[item];
            history.setOutcomeAt(packed >>> OUTCOME_BITS, (int) packed & ((1 << OUTCOME_BITS) - 1));
        }
        unstoredCount = 0;
    }

    /** Links duplicate to its original, and returns false if that is already decided. */
    public boolean waitForOriginal(Decision duplicate) {
        Decision original = graph.findDecision(duplicate.originalPosition);
        if (original == null) {
            return false;
        }
        duplicate.nextDuplicate = original.nextDuplicate;
        original.nextDuplicate = duplicate;
        return true;
    }

    /** Reports an outcome that is already in the history. */
    private void publishOutcome(long position, int outcome, long originalPosition, long originalTimeMillis) {
        outcomeHash.addHash(position, OutcomeHash.hashOutcome(position, outcome));
        results.addOutcome(position, outcome, originalPosition, originalTimeMillis);
        decidedCount++;
    }

    @Override
    public void onDecided(Decision decision, int outcome) {
        history.setOutcomeAt(decision.position, outcome);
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
        if (skipResult(position)) {
            return;
        }
        Decision decision = decidePassedOperation(position, outcome) ? null : graph.findDecision(position);
        if (decision != null && decision.originalPosition == 0) {
            graph.addOutcome(decision, outcome);
        }
    }

    @Override
    public void onReads(long position, int ledger, byte[] bytes, int offset, int length) {
        if (skipResult(position)) {
            return;
        }
        Decision decision = graph.findDecision(position);
        if (decision != null && decision.originalPosition == 0) {
            graph.addRemoteReads(decision, bytes, offset, length);
        }
    }

    @Override
    public void onPassed(long position, int participantIndex, long tightestRead) {
        if (skipResult(position)) {
            return;
        }
        boolean decided = tightestRead >= 0 && decidePassedOperation(position, Outcome.COMMITTED);
        Decision decision = decided ? null : graph.findDecision(position);
        if (decision != null) {
            graph.addRemainingReads(decision, tightestRead);
        }
    }

    private static int findFailure(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        int failure =
                plan.isExpired(operation) ? Decision.encodeFailure(Rank.EXPIRY, EXPIRED_READ) : Decision.NO_FAILURE;
        for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
            int check = checks.order[index];
            failure = Math.min(failure, Decision.encodeFailure(checks.getRank(check), checks.reads[check]));
        }
        return failure;
    }

    private boolean skipResult(long position) {
        if (position > resultsThroughPosition) {
            hasSkippedLaterResults = true;
            return true;
        }
        return position <= resultsAfterPosition;
    }

    private void addPassedOperation(Plan plan, int operation) {
        graph.addPassedOperation(
                plan.getPosition(operation),
                plan.getPosition(operation),
                repairNanos,
                plan.getShape(operation),
                plan.getIdRank(operation),
                plan.packedParticipants[operation]);
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); index < limit; index++) {
            int check = checks.order[index];
            graph.addPassedCheck(checks.getRank(check), checks.handles[check], checks.amounts[check]);
        }
    }

    private boolean decidePassedOperation(long position, int outcome) {
        long location = outcome == Outcome.UNDECIDED
                ? DependencyGraph.NO_LOCATION
                : graph.decidePassedOperation(position, outcome == Outcome.COMMITTED);
        if (location == DependencyGraph.NO_LOCATION) {
            return false;
        }
        if (unstoredCount == unstoredOutcomes.length) {
            unstoredOutcomes = Arrays.copyOf(unstoredOutcomes, 2 * unstoredCount);
        }
        unstoredOutcomes[unstoredCount++] = location << OUTCOME_BITS | outcome;
        publishOutcome(position, outcome, 0, 0);
        return true;
    }

    private void decideGeneral(Plan plan, int operation, boolean enqueued) {
        int outcome = decideAlone(plan, operation);
        if (outcome == Outcome.UNDECIDED) {
            startDecision(plan, operation);
            return;
        }
        for (int index = plan.getCheckStart(operation); enqueued && index < plan.getCheckLimit(operation); index++) {
            int check = plan.checks.order[index];
            decidedChecks.addLong((long) plan.checks.handles[check] << 1 | (outcome == Outcome.COMMITTED ? 1 : 0));
            decidedChecks.addLong(plan.checks.amounts[check]);
        }
        finish(plan, operation, outcome);
    }

    /** Starts the decision of an evaluated operation whose checks are enqueued. */
    private void startDecision(Plan plan, int operation) {
        Decision decision = createDecision(plan, operation);
        decision.setShape(plan.getShape(operation));
        if (plan.isMultiLedger(operation)) {
            plan.wrapPayload(operation, reader).readVarint();
            decision.setParticipants(participants, OperationCodec.decodeParticipants(reader, participants));
        } else {
            graph.addOwnRead(decision, Rank.SHAPE, plan.getShape(operation));
        }
        long tightestRead = PlanResults.findTightestRead(plan, operation);
        boolean passed = plan.isMultiLedger(operation) && !plan.isExpired(operation) && tightestRead >= 0;
        if (passed) {
            results.addPassed(decision.position, plan.getIdRank(operation), tightestRead);
        }
        addRead(decision, plan.getIdRank(operation), LegRead.PASSED, passed);
        if (plan.isExpired(operation)) {
            graph.addOwnRead(decision, Rank.EXPIRY, EXPIRED_READ);
        }
        PlanChecks checks = plan.checks;
        for (int index = plan.getCheckStart(operation); index < plan.getCheckLimit(operation); index++) {
            int check = checks.order[index];
            if (checks.handles[check] > 0) {
                unattachedDecisions.add(decision);
                unattachedHandles.addInt(checks.handles[check]);
            } else if (checks.handles[check] != PlanChecks.NO_HANDLE) {
                graph.attachCheck(decision, checks.getRank(check), checks.handles[check], checks.amounts[check]);
            }
            if (checks.reads[check] != LegRead.UNSETTLED) {
                addRead(decision, checks.getRank(check), checks.reads[check], passed);
            }
        }
    }

    /** Decides an operation whose id was already claimed. It has no effect, so it blocks nothing. */
    private void decideRepeat(Plan plan, int operation) {
        if (!plan.hasSameContent[operation]) {
            finish(plan, operation, plan.isOpen(operation) ? Outcome.ACCOUNT_EXISTS : Outcome.ID_CONFLICT);
            return;
        }
        history.read(plan.originalPositions[operation], record);
        if (!plan.input.inHistory) {
            history.setOriginalAt(plan.getPosition(operation), record.position, record.timeMillis);
        }
        int knownOutcome = plan.getKnownOutcome(operation);
        if (Outcome.isDuplicate(knownOutcome) && knownOutcome == Outcome.markDuplicate(record.outcome)) {
            if (!plan.input.inHistory) {
                history.setOutcome(plan.getHistorySlot(operation), knownOutcome);
            }
            publishOutcome(plan.getPosition(operation), knownOutcome, record.position, record.timeMillis);
            return;
        }
        Decision duplicate = createDecision(plan, operation);
        duplicate.originalPosition = record.position;
        duplicate.originalTimeMillis = record.timeMillis;
        if (!waitForOriginal(duplicate)) {
            if (record.outcome == Outcome.UNDECIDED) {
                throw new CorruptDataException("the history lacks the outcome of position=" + record.position);
            }
            decideDuplicate(duplicate, record.outcome);
        }
    }

    private void finish(Plan plan, int operation, int outcome) {
        if (!plan.input.inHistory) {
            history.setOutcome(plan.getHistorySlot(operation), outcome);
        } else if (plan.getKnownOutcome(operation) == Outcome.UNDECIDED) {
            history.setOutcomeAt(plan.getPosition(operation), outcome);
        }
        publishOutcome(plan.getPosition(operation), outcome, 0, 0);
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

    private Decision createDecision(Plan plan, int operation) {
        Decision decision = graph.createDecision(plan.getPosition(operation));
        decision.location = plan.getPosition(operation);
        decision.repairNanos = repairNanos;
        return decision;
    }
}
