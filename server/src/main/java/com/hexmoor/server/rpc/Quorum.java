package com.hexmoor.server.rpc;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rule of two computations: a value is accepted once two independent computations have produced it. The class has no
 * clock, because a timeout may choose which computation to ask, but never how many must agree.
 *
 * <p>A computation is identified by the peer index of its replica, standby or shadow.
 *
 * <p>An instance collects the votes on one value. Code that must not allocate gives each computation a voter index below 32,
 * keeps the voters for each value in an int, and uses {@link #addVoter} and {@link #isReached}.
 */
public final class Quorum<V> {
    public static final int REQUIRED_COUNT = 2;

    private record Vote<V>(int computation, V value) {}

    private final BiPredicate<V, V> isConfirmedBy;
    private final List<Vote<V>> votes = new ArrayList<>(REQUIRED_COUNT);

    /** Creates a quorum in which equal values agree. */
    public Quorum() {
        this(Object::equals);
    }

    /** isConfirmedBy tests whether a vote for its second argument supports its first, as a page supports its own prefix. */
    public Quorum(BiPredicate<V, V> isConfirmedBy) {
        this.isConfirmedBy = isConfirmedBy;
    }

    /** Returns the bit set voters with voterIndex added. The empty set is 0. */
    public static int addVoter(int voters, int voterIndex) {
        return voters | (1 << Objects.checkIndex(voterIndex, Integer.SIZE));
    }

    /** Returns whether a value is accepted that each computation in the bit set voters has produced. */
    public static boolean isReached(int voters) {
        return Integer.bitCount(voters) >= REQUIRED_COUNT;
    }

    /** Returns the bits that two computations have set, of the computationCount whose bit sets start at offset. */
    public static int findReachedBits(int[] bitSets, int offset, int computationCount) {
        int seenBits = 0;
        int reachedBits = 0;
        for (int index = offset; index < offset + computationCount; index++) {
            reachedBits |= seenBits & bitSets[index];
            seenBits |= bitSets[index];
        }
        return reachedBits;
    }

    /** Replaces any earlier vote of computation, and returns {@link #findAgreedValue}. */
    public @Nullable V addVote(int computation, V value) {
        removeVote(computation);
        votes.add(new Vote<>(computation, value));
        return findAgreedValue();
    }

    public void removeVote(int computation) {
        votes.removeIf(vote -> vote.computation == computation);
    }

    /** Removes the votes whose value isRemoved accepts. */
    public void removeVotesIf(Predicate<V> isRemoved) {
        votes.removeIf(vote -> isRemoved.test(vote.value));
    }

    /** Returns the earliest value that two computations support, or null. */
    public @Nullable V findAgreedValue() {
        for (Vote<V> vote : votes) {
            int supporterCount = 1;
            for (Vote<V> other : votes) {
                if (other.computation != vote.computation && isConfirmedBy.test(vote.value, other.value)) {
                    supporterCount++;
                }
            }
            if (supporterCount >= REQUIRED_COUNT) {
                return vote.value;
            }
        }
        return null;
    }

    /** Returns the computations whose votes support value. */
    public List<Integer> findSupporters(V value) {
        return votes.stream()
                .filter(vote -> isConfirmedBy.test(value, vote.value))
                .map(Vote::computation)
                .toList();
    }

    public int getVoteCount() {
        return votes.size();
    }

    /** Returns each computation's value, in the order of the votes. */
    public List<V> getValues() {
        return votes.stream().map(Vote::value).toList();
    }

    /** Returns whether several computations have voted, and no two of them agree. */
    public boolean isDisputed() {
        return votes.size() >= REQUIRED_COUNT && findAgreedValue() == null;
    }
}
