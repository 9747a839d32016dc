package com.hexmoor.server.ledger;

import com.hexmoor.server.graph.RecordArrays;
import java.util.Arrays;

/** The checks and the id claims of a {@link Plan} that one worker runs. They share no cache line with another's. */
final class PlanShard {
    PlannedCheck[] checks = {};
    int checkCount;

    long[] idHashes = {};
    int[] idInputIndexes = {};
    int idCount;

    /** Returns an instance that takes over this one's arrays. */
    PlanShard reallocate() {
        var copy = new PlanShard();
        copy.checks = checks;
        copy.idHashes = idHashes;
        copy.idInputIndexes = idInputIndexes;
        return copy;
    }

    void clear() {
        checkCount = 0;
        idCount = 0;
    }

    PlannedCheck addCheck() {
        if (checkCount == checks.length) {
            checks = RecordArrays.growToInclude(checks, checkCount, index -> new PlannedCheck());
        }
        return checks[checkCount++];
    }

    void addIdClaim(long idHash, int inputIndex) {
        if (idCount == idHashes.length) {
            idHashes = Arrays.copyOf(idHashes, Math.max(8, 2 * idCount));
            idInputIndexes = Arrays.copyOf(idInputIndexes, idHashes.length);
        }
        idHashes[idCount] = idHash;
        idInputIndexes[idCount++] = inputIndex;
    }
}
