package com.hexmoor.server.engine.plan;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.engine.state.OutcomeHash;
import com.hexmoor.server.engine.state.PlanChecks;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.runtime.Padded;
import com.hexmoor.server.storage.history.History;
import com.hexmoor.server.wire.ResultStream;

/** Records the results of an executed plan that need no graph, on any thread, and lists the other operations. */
final class PlanResults extends Padded {
    final Plan plan;

    /** Holds the results while another thread than the node thread records them. */
    ResultStream stream = new ResultStream();

    /** The sum of the committed operations' terms in the {@link OutcomeHash}. */
    long committedHash;

    /** The operations whose route is not DIRECT, in order. */
    int[] remainingOperations = {};

    int remainingCount;

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    private final History history;

    PlanResults(Plan plan, History history) {
        this.plan = plan;
        this.history = history;
    }

    /** Returns the smallest read that has a margin; it is negative if a check failed or is unsettled. */
    static long findTightestRead(Plan plan, int operation) {
        PlanChecks checks = plan.checks;
        long tightestRead = Long.MAX_VALUE;
        for (int index = plan.getCheckStart(operation), limit = plan.getCheckLimit(operation); index < limit; index++) {
            long read = checks.reads[checks.order[index]];
            // Turns PASSED into Long.MAX_VALUE without a branch.
            tightestRead = Math.min(tightestRead, read | ((read - 1) & ~read) >> 63 >>> 1);
        }
        return tightestRead == Long.MAX_VALUE ? LegRead.PASSED : tightestRead;
    }

    /** Commits the DIRECT operations, and publishes that the REMOTE ones passed here. */
    void recordProven(ResultStream out) {
        if (remainingOperations.length < plan.operationCount) {
            remainingOperations = new int[plan.routes.length];
        }
        long hash = 0;
        int count = 0;
        long rangeFirst = 0;
        long rangeLast = 0;
        for (int operation = 0; operation < plan.operationCount; operation++) {
            long position = plan.getPosition(operation);
            byte route = plan.routes[operation];
            if (route == Plan.DIRECT) {
                if (!plan.input.inHistory) {
                    history.setOutcome(plan.getHistorySlot(operation), Outcome.COMMITTED);
                }
                hash += OutcomeHash.hashOutcome(position, Outcome.COMMITTED);
                if (plan.isMultiLedger(operation)) {
                    out.addOutcome(position, Outcome.COMMITTED, 0, 0);
                } else {
                    rangeFirst = rangeFirst == 0 ? position : rangeFirst;
                    rangeLast = position;
                }
            } else {
                remainingOperations[count++] = operation;
                if (route == Plan.REMOTE) {
                    out.addPassed(position, plan.getIdRank(operation), findTightestRead(plan, operation));
                } else if (rangeFirst != 0 && !plan.isMultiLedger(operation)) {
                    out.addCommittedRange(plan.ledger, rangeFirst, rangeLast);
                    rangeFirst = 0;
                }
            }
        }
        if (rangeFirst != 0) {
            out.addCommittedRange(plan.ledger, rangeFirst, rangeLast);
        }
        committedHash = hash;
        remainingCount = count;
    }
}
