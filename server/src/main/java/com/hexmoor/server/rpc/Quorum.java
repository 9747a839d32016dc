package com.hexmoor.server.rpc;

import static com.hexmoor.server.cluster.ClusterConfig.ZONE_COUNT;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The rule of two computations: a value is accepted once two independent computations have produced it. The class has no
 * clock, because a timeout may choose which computation to ask, but never how many must agree.
 *
 * <p>A computation is an int. A zone's replica has the zone's number, and the standby has {@link #STANDBY}. Each of those four
 * copies also has a {@linkplain #getRecomputation recomputation}. Two nodes of one zone, as during a move, are one computation.
 *
 * <p>An instance collects the votes on one value. Code that must not allocate keeps the voters for each value in an int, with
 * a bit for each computation, and uses {@link #addVoter} and {@link #isReached}.
 */
public final class Quorum<V> {
    public static final int REQUIRED_COUNT = 2;
    public static final int STANDBY = ZONE_COUNT;
    public static final int COPY_COUNT = ZONE_COUNT + 1;
    public static final int COMPUTATION_COUNT = 2 * COPY_COUNT;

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

    /** Returns the computation of the copies that node hosts, or of the zone whose results it relays. */
    public static int getComputation(NodeConfig node) {
        return node.role() == Role.STANDBY ? STANDBY : node.zone();
    }

    /** Returns the computation in which copy executes its input again, from a state that two computations agreed on. */
    public static int getRecomputation(int copy) {
        return COPY_COUNT + Objects.checkIndex(copy, COPY_COUNT);
    }

    /** Returns the bit set voters with computation added. The empty set is 0. */
    public static int addVoter(int voters, int computation) {
        return voters | (1 << Objects.checkIndex(computation, COMPUTATION_COUNT));
    }

    /** Returns whether a value is accepted that each computation in the bit set voters has produced. */
    public static boolean isReached(int voters) {
        return Integer.bitCount(voters) >= REQUIRED_COUNT;
    }

    /** Replaces any earlier vote of computation, and returns {@link #findAgreedValue}. */
    public @Nullable V addVote(int computation, V value) {
        removeVote(Objects.checkIndex(computation, COMPUTATION_COUNT));
        votes.add(new Vote<>(computation, value));
        return findAgreedValue();
    }

    public void removeVote(int computation) {
        votes.removeIf(vote -> vote.computation == computation);
    }

    /** Returns the earliest value that two computations support, or null. */
    public @Nullable V findAgreedValue() {
        for (Vote<V> vote : votes) {
            if (isReached(findVoters(vote.value))) {
                return vote.value;
            }
        }
        return null;
    }

    /** Returns the bit set of the computations that support value. */
    @SuppressWarnings(
            "ReferenceEquality") // A vote supports its own value without a comparison, which can be expensive.
    public int findVoters(V value) {
        int voters = 0;
        for (Vote<V> vote : votes) {
            if (vote.value == value || isConfirmedBy.test(value, vote.value)) {
                voters = addVoter(voters, vote.computation);
            }
        }
        return voters;
    }

    /** Returns the bit set of the computations that have voted. */
    public int getVoters() {
        int voters = 0;
        for (Vote<V> vote : votes) {
            voters = addVoter(voters, vote.computation);
        }
        return voters;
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
