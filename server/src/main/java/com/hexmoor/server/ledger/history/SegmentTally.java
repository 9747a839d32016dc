package com.hexmoor.server.ledger.history;

import com.hexmoor.server.objects.Sha256;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This replica's vote on a sealed segment, and those of the siblings that have answered. hasEveryReplica ignores the standby. */
record SegmentTally(SegmentVote own, List<SegmentVote> others, boolean hasEveryReplica) {
    private static final int MIN_VOTE_COUNT = 2;

    boolean isContradicted() {
        return others.stream().anyMatch(own::contradicts);
    }

    /** Equal files are compared without the archive, which may be slow. */
    boolean needsTree() {
        return others.stream().anyMatch(vote -> vote.hash() == null || own.contradicts(vote));
    }

    /**
     * Returns the hash that every replica has and no standby contradicts, or that has at least two independent votes and more than any other, or null.
     *
     * @param committedHash of the committed tree, if known
     * @param isArchived whether this replica's file once had committedHash, which is then one more vote
     */
    @Nullable
    Sha256 findAgreedHash(@Nullable Sha256 committedHash, boolean isArchived) {
        if (hasEveryReplica && !needsTree()) {
            return own.hash();
        }
        var countsByHash = new HashMap<Sha256, Integer>();
        addVotes(countsByHash, committedHash, isArchived ? 2 : 1);
        addVotes(countsByHash, own.hash(), own.isCopied() ? 0 : 1);
        others.forEach(vote ->
                addVotes(countsByHash, vote.hash() == null ? committedHash : vote.hash(), vote.isCopied() ? 0 : 1));
        return countsByHash.entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .filter(leader -> leader.getValue() >= MIN_VOTE_COUNT
                        && Collections.frequency(countsByHash.values(), leader.getValue()) == 1)
                .map(Map.Entry::getKey)
                .orElse(null);
    }

    private static void addVotes(Map<Sha256, Integer> countsByHash, @Nullable Sha256 hash, int voteCount) {
        if (hash != null) {
            countsByHash.merge(hash, voteCount, Integer::sum);
        }
    }
}
