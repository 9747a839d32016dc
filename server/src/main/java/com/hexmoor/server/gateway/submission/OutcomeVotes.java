package com.hexmoor.server.gateway.submission;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.rpc.Quorum;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The votes on the entries of one chunk. A relay repeats the results of its zone's replicas, so a zone is one computation here.
 * The zones' votes for a commit need no allocation; any other vote gives its entry a {@link Quorum}.
 */
final class OutcomeVotes {
    /** originalPosition and originalTimeMillis are 0 unless outcome is a duplicate. */
    record Result(int outcome, long originalPosition, long originalTimeMillis) {
        static final Result COMMITTED = new Result(Outcome.COMMITTED, 0, 0);
    }

    private static final int ALL_PASSED = -1;

    /** By entry and then by zone: a bit for each participant that has passed. */
    private final int[] passedParticipants;

    private @Nullable Int2ObjectHashMap<Quorum<Result>> quorumsByEntry;

    OutcomeVotes(int entryCount) {
        passedParticipants = new int[entryCount * ZONE_COUNT];
    }

    /** Returns the computation to which the results of peer belong: its zone, or a higher number for a standby or a shadow. */
    static int getComputation(NodeConfig peer) {
        return peer.role() == Role.STANDBY ? ZONE_COUNT + peer.index() : peer.zone();
    }

    /** Returns whether two computations now have result for the entry at index. */
    boolean addVote(int index, int computation, Result result) {
        return result.equals(getOrCreateQuorum(index).addVote(computation, result));
    }

    /**
     * Adds that all participants but pendingParticipants have passed in zone, and returns whether two computations now have a
     * commit. They may differ between the participants, so that no ledger's slowest copy delays the entry.
     */
    boolean addPassed(int index, int zone, int pendingParticipants) {
        passedParticipants[index * ZONE_COUNT + zone] |= ~pendingParticipants;
        if (Quorum.findReachedBits(passedParticipants, index * ZONE_COUNT, ZONE_COUNT) == ALL_PASSED) {
            return true;
        }
        return findQuorum(index) != null && hasCommitted(index, zone) && addVote(index, zone, Result.COMMITTED);
    }

    void copyEntry(int index, OutcomeVotes target, int targetIndex) {
        System.arraycopy(
                passedParticipants,
                index * ZONE_COUNT,
                target.passedParticipants,
                targetIndex * ZONE_COUNT,
                ZONE_COUNT);
        Quorum<Result> quorum = findQuorum(index);
        if (quorum != null) {
            target.putQuorum(targetIndex, quorum);
        }
    }

    private boolean hasCommitted(int index, int zone) {
        return passedParticipants[index * ZONE_COUNT + zone] == ALL_PASSED;
    }

    private @Nullable Quorum<Result> findQuorum(int index) {
        return quorumsByEntry == null ? null : quorumsByEntry.get(index);
    }

    private Quorum<Result> getOrCreateQuorum(int index) {
        Quorum<Result> quorum = findQuorum(index);
        if (quorum == null) {
            quorum = new Quorum<>();
            for (int zone = 0; zone < ZONE_COUNT; zone++) {
                if (hasCommitted(index, zone)) {
                    quorum.addVote(zone, Result.COMMITTED);
                }
            }
            putQuorum(index, quorum);
        }
        return quorum;
    }

    private void putQuorum(int index, Quorum<Result> quorum) {
        if (quorumsByEntry == null) {
            quorumsByEntry = new Int2ObjectHashMap<>();
        }
        quorumsByEntry.put(index, quorum);
    }
}
