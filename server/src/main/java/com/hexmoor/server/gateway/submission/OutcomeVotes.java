package com.hexmoor.server.gateway.submission;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import com.hexmoor.protocol.codec.Outcome;

/** The last outcome that each zone has reported for each entry of a chunk. A set of zones is an int with a bit for each. */
final class OutcomeVotes {
    /** 0 is {@link Outcome#UNDECIDED}. */
    private final int[] outcomes;

    /** A bit for each participant that has passed in the zone. */
    private final int[] passedParticipants;

    OutcomeVotes(int entryCount) {
        outcomes = new int[entryCount * ZONE_COUNT];
        passedParticipants = new int[outcomes.length];
    }

    void setOutcome(int index, int zone, int outcome) {
        outcomes[index * ZONE_COUNT + zone] = outcome;
    }

    /** Returns the zones that have reported outcome for the entry at index. */
    int findZones(int index, int outcome) {
        int zones = 0;
        for (int zone = 0; zone < ZONE_COUNT; zone++) {
            zones |= outcomes[index * ZONE_COUNT + zone] == outcome ? 1 << zone : 0;
        }
        return zones;
    }

    /** Adds a relay's merge to a multi-ledger entry, and returns whether every participant has now passed in zone. */
    boolean addMerge(int index, int zone, int pendingParticipants) {
        passedParticipants[index * ZONE_COUNT + zone] |= ~pendingParticipants;
        return ~passedParticipants[index * ZONE_COUNT + zone] == 0;
    }

    /** Returns whether every participant has passed in some zone. */
    boolean haveAllPassed(int index) {
        int passed = 0;
        for (int zone = 0; zone < ZONE_COUNT; zone++) {
            passed |= passedParticipants[index * ZONE_COUNT + zone];
        }
        return ~passed == 0;
    }

    void copyEntry(int index, OutcomeVotes target, int targetIndex) {
        System.arraycopy(outcomes, index * ZONE_COUNT, target.outcomes, targetIndex * ZONE_COUNT, ZONE_COUNT);
        System.arraycopy(
                passedParticipants,
                index * ZONE_COUNT,
                target.passedParticipants,
                targetIndex * ZONE_COUNT,
                ZONE_COUNT);
    }
}
