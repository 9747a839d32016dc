package com.hexmoor.server.scheduling;

import static com.hexmoor.server.scheduling.IdAllocator.NONE;

import org.jspecify.annotations.Nullable;

/**
 * The undecided operations, and their recycled decisions. An operation whose own checks all passed gets a decision only
 * when a caller asks for it; most are decided without one.
 */
final class DecisionTable {
    final OperationLog log = new OperationLog();

    private final IdAllocator ids = new IdAllocator();
    private Decision[] decisions = {};

    /** Keeps the prefetching loads from being optimized away. */
    long prefetchSum;

    int getCount() {
        return log.getOperationCount();
    }

    Decision getById(int id) {
        return decisions[id];
    }

    @Nullable
    Decision getOldest() {
        return getByIndex(log.findOldest());
    }

    @Nullable
    Decision getNewer(Decision decision) {
        return getByIndex(log.findNewer(findIndex(decision)));
    }

    @Nullable
    Decision findDecision(long position) {
        return getByIndex(log.findOperation(position));
    }

    /** Loads the operations at the first count positions, and their decisions. The caller must consume the result. */
    long prefetchOperations(long[] positions, int count) {
        long sum = log.prefetchOperations(positions, count);
        for (int item = 0; item < count && ids.getUsedCount() > 0; item++) {
            int id = log.getPrefetchedDecisionId(item);
            if (id != NONE) {
                sum += decisions[id].loadFields();
            }
        }
        return sum;
    }

    Decision createDecision(long position) {
        Decision decision = allocateDecision(position);
        decision.logIndex = log.appendDecision(position, decision.id);
        return decision;
    }

    void removeDecision(Decision decision) {
        log.removeOperation(findIndex(decision));
        decision.position = 0;
        ids.releaseId(decision.id);
    }

    void trimSpare(long maxSpareCount) {
        decisions = RecordArrays.trimSpare(decisions, ids, maxSpareCount);
        log.trimSpare(maxSpareCount);
    }

    int findIndex(Decision decision) {
        return log.hasOperationAt(decision.logIndex, decision.position)
                ? decision.logIndex
                : log.findOperation(decision.position);
    }

    private @Nullable Decision getByIndex(int index) {
        if (index == NONE) {
            return null;
        }
        int id = log.getDecisionId(index);
        return id == NONE ? expandOperation(index) : decisions[id];
    }

    private Decision allocateDecision(long position) {
        int id = ids.allocateId();
        if (id >= decisions.length) {
            decisions = RecordArrays.growToInclude(decisions, id, Decision::new);
        }
        if (ids.hasNewWord()) {
            long sum = 0;
            for (long bits = ids.getReservedBits(id, decisions.length); bits != 0; bits &= bits - 1) {
                sum += decisions[IdAllocator.getLowestId(id, bits)].loadFields();
            }
            prefetchSum = sum;
        }
        Decision decision = decisions[id];
        decision.reset(position);
        return decision;
    }

    private Decision expandOperation(int index) {
        Decision decision = allocateDecision(log.getPosition(index));
        decision.logIndex = index;

        decision.repairNanos = log.getRepairNanos(index);
        decision.historySlot = log.getHistorySlot(index);
        decision.setShape(log.getShape(index) >>> Byte.SIZE);
        decision.setPackedParticipants(0, log.getPackedParticipants(index));
        decision.markPassed(log.getShape(index) & 0xFF);
        for (int check = log.getFirstCheck(index), start = 0; check < log.getCheckLimit(index); check++) {
            if (log.getRank(check) == OperationLog.PARTICIPANTS_RANK) {
                start += Decision.MAX_PACKED_PARTICIPANTS;
                decision.setPackedParticipants(start, log.getAmount(check));
            } else {
                decision.markPassed(log.getRank(check));
            }
        }
        decision.hasLoggedChecks = true;
        log.setDecisionId(index, decision.id);
        return decision;
    }
}
