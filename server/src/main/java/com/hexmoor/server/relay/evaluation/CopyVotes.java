package com.hexmoor.server.relay.evaluation;

import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.rpc.Quorum;
import com.hexmoor.server.scheduling.VerdictQuorum;
import org.jspecify.annotations.Nullable;

/** What the copies that need a second computation have published about one operation. */
final class CopyVotes {
    private static final int VOTE_BYTES = 56;
    private static final int EMPTY_BYTES = 160;

    /** outcome is a duplicate's, or REPEAT if the copy lacks the original's outcome. */
    record Repeat(int outcome, long originalPosition, long originalTimeMillis) {
        private boolean isConfirmedBy(Repeat other) {
            return (outcome == other.outcome || outcome == Outcome.REPEAT)
                    && originalPosition == other.originalPosition
                    && originalTimeMillis == other.originalTimeMillis;
        }
    }

    final VerdictQuorum verdicts = new VerdictQuorum();
    private @Nullable Quorum<Repeat> repeats;

    /** Returns the repeat on which two computations agree, or null. */
    @Nullable
    Repeat addRepeat(int computation, Repeat repeat) {
        if (repeats == null) {
            repeats = new Quorum<>(Repeat::isConfirmedBy);
        }
        return repeats.addVote(computation, repeat);
    }

    int getByteCount() {
        return EMPTY_BYTES + VOTE_BYTES * verdicts.getVoteCount();
    }
}
