package com.hexmoor.server.graph;

import static com.hexmoor.server.graph.IdAllocator.NONE;

import org.jspecify.annotations.Nullable;

/** The undecided operations, recycled: a chained hash table by position, and a list in order of creation. */
final class DecisionTable {
    private static final int MIN_BUCKETS_PER_DECISION = 4;

    private final IdAllocator ids = new IdAllocator();

    /** The list is circular through the sentinel, which has id NONE. */
    private final Decision sentinel = new Decision(NONE);

    private Decision[] decisions = {sentinel};
    private int bucketBits = 4;
    private int[] buckets = new int[1 << bucketBits];

    int getCount() {
        return ids.getUsedCount();
    }

    Decision getById(int id) {
        return decisions[id];
    }

    @Nullable
    Decision getOldest() {
        return getNewer(sentinel);
    }

    @Nullable
    Decision getNewer(Decision decision) {
        return decision.newerId == NONE ? null : decisions[decision.newerId];
    }

    @Nullable
    Decision findDecision(long position) {
        for (int id = buckets[getBucket(position)]; id != NONE; ) {
            Decision decision = decisions[id];
            if (decision.position == position) {
                return decision;
            }
            id = decision.nextInBucketId;
        }
        return null;
    }

    Decision createDecision(long position) {
        int id = ids.allocateId();
        if (id >= decisions.length) {
            decisions = RecordArrays.growToInclude(decisions, id, Decision::new);
        }
        if (getCount() * MIN_BUCKETS_PER_DECISION > buckets.length) {
            growBuckets();
        }
        Decision decision = decisions[id];
        decision.reset(position);
        addToBucket(decision);
        decision.olderId = sentinel.olderId;
        decision.newerId = NONE;
        decisions[sentinel.olderId].newerId = id;
        sentinel.olderId = id;
        return decision;
    }

    void removeDecision(Decision decision) {
        int bucket = getBucket(decision.position);
        if (buckets[bucket] == decision.id) {
            buckets[bucket] = decision.nextInBucketId;
        } else {
            Decision previous = decisions[buckets[bucket]];
            while (previous.nextInBucketId != decision.id) {
                previous = decisions[previous.nextInBucketId];
            }
            previous.nextInBucketId = decision.nextInBucketId;
        }
        decisions[decision.olderId].newerId = decision.newerId;
        decisions[decision.newerId].olderId = decision.olderId;
        decision.position = 0;
        ids.releaseId(decision.id);
    }

    /** Near positions get near buckets; adding the upper bits spreads positions whose stride is a power of two. */
    private int getBucket(long position) {
        return (int) (position + (position >>> bucketBits)) & (buckets.length - 1);
    }

    private void addToBucket(Decision decision) {
        int bucket = getBucket(decision.position);
        decision.nextInBucketId = buckets[bucket];
        buckets[bucket] = decision.id;
    }

    private void growBuckets() {
        buckets = new int[1 << ++bucketBits];
        for (Decision decision = getOldest(); decision != null; decision = getNewer(decision)) {
            addToBucket(decision);
        }
    }
}
