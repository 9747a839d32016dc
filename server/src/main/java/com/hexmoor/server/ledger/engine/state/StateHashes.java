package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.AccountRecord;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.files.BitMixer;
import com.hexmoor.server.ledger.accounts.AccountTable;
import com.hexmoor.server.ledger.history.RecordDigest;
import com.hexmoor.server.scheduling.DependencyGraph;
import com.hexmoor.server.scheduling.EvictedOperations;
import com.hexmoor.server.scheduling.HoldChange;
import com.hexmoor.server.scheduling.UndecidedLegs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's state hashes at its recent common positions. A state hash covers the accounts without the effects of undecided
 * operations, the sum of the opening balances, the ids, the unhashed input, and the outcome of every executed operation, which may be UNDECIDED.
 *
 * <p>Replicas decide in different orders, so each hash follows the later outcomes of the operations through its position. Two
 * correct replicas thus reach equal hashes even if some operations stay undecided. Different hashes prove nothing. A hash does not follow the
 * operations that were evicted at its capture.
 */
public final class StateHashes {
    private static final int MAX_RECENT_COUNT = 64;
    /** Each takes 16 bytes for an undecided operation. */
    private static final int MAX_FOLLOWING_COUNT = 3;

    /** Each takes 8 bytes for an undecided operation. */
    private static final int MAX_KEPT_ACCOUNTS_COUNT = 16;

    private static final long[] NO_VALUES = {};

    private static final class Capture {
        long value;
        /** Of the operations that were undecided at the capture; ascending. */
        long[] positions = NO_VALUES;
        /** What the commit of each adds to the hash of the accounts. */
        long[] commitTerms = NO_VALUES;

        int undecidedCount;

        @Nullable
        DecidedAccounts decided;
    }

    private final ArrayDeque<Capture> recentCaptures = new ArrayDeque<>();
    private final List<Capture> followingCaptures = new ArrayList<>();
    private long lastFollowedPosition;
    private long captureCount;
    private boolean keepsAccounts;

    /** Returns the hash of decided, which is the present state. inputTerm covers the ids and the unhashed input. */
    public static long computeHash(DecidedAccounts decided, Accounts accounts, OutcomeHash outcomes, long inputTerm) {
        long hash = inputTerm
                + decided.getHash()
                + outcomes.getTotal()
                + BitMixer.mix(accounts.getIssued().longValue());
        for (long position : decided.undecidedPositions) {
            hash += RecordDigest.hashOutcome(position, Outcome.UNDECIDED);
        }
        EvictedOperations evicted = accounts.queues.evicted;
        return evicted == null
                ? hash
                : hash
                        + evicted.streamPositions()
                                .map(position -> RecordDigest.hashOutcome(position, Outcome.UNDECIDED))
                                .sum();
    }

    /** Adds hash, which is the result of {@link #computeHash} for decided. */
    public void captureHash(long hash, DecidedAccounts decided, DependencyGraph graph) {
        var capture = new Capture();
        capture.value = hash;
        capture.undecidedCount = graph.getUndecidedCount();
        captureCount++;
        recentCaptures.add(capture);
        if (recentCaptures.size() > MAX_RECENT_COUNT) {
            recentCaptures.remove();
        }
        if (keepsAccounts) {
            capture.decided = decided;
            recentCaptures.reversed().stream()
                    .skip(MAX_KEPT_ACCOUNTS_COUNT)
                    .limit(1)
                    .forEach(older -> older.decided = null);
        }
        if (capture.undecidedCount > 0) {
            capture.positions = decided.undecidedPositions;
            startFollowing(capture, graph);
        }
    }

    /** Must be called for each operation that the graph decides. */
    public void onDecided(long position, int outcome) {
        for (int item = followingCaptures.size() - 1; item >= 0 && position <= lastFollowedPosition; item--) {
            Capture capture = followingCaptures.get(item);
            int index = Arrays.binarySearch(capture.positions, position);
            if (index >= 0) {
                capture.value += RecordDigest.hashOutcome(position, outcome)
                        - RecordDigest.hashOutcome(position, Outcome.UNDECIDED)
                        + (outcome == Outcome.COMMITTED ? capture.commitTerms[index] : 0);
                if (--capture.undecidedCount == 0) {
                    stopFollowing(item);
                }
            }
        }
    }

    /** Must be called for each other term that an operation adds to the {@link OutcomeHash}, before it is decided. */
    public void onDetails(long position, long term) {
        for (int item = 0; item < followingCaptures.size() && position <= lastFollowedPosition; item++) {
            Capture capture = followingCaptures.get(item);
            capture.value += Arrays.binarySearch(capture.positions, position) >= 0 ? term : 0;
        }
    }

    public long getCaptureCount() {
        return captureCount;
    }

    /** Returns a number of the first captures that includes each one that no longer follows its undecided operations. */
    public long countUnfollowedCaptures() {
        return Math.max(0, captureCount - MAX_FOLLOWING_COUNT);
    }

    /** Returns the recent hashes that were captured since {@link #getCaptureCount} was earlierCount. */
    public LongStream streamHashesSince(long earlierCount) {
        return recentCaptures.reversed().stream()
                .limit(captureCount - earlierCount)
                .mapToLong(capture -> capture.value);
    }

    /** Forgets the accounts of the captures so far, and sets whether the later ones keep theirs. */
    public void setKeepsAccounts(boolean keepsAccounts) {
        this.keepsAccounts = keepsAccounts;
        recentCaptures.forEach(capture -> capture.decided = null);
    }

    /** Returns the hashes of {@link #streamHashesSince} that have kept their accounts, oldest first. */
    public Map<Long, DecidedAccounts> collectAccountsSince(long earlierCount) {
        var accountsByHash = new LinkedHashMap<Long, DecidedAccounts>();
        recentCaptures.stream()
                .skip(Math.max(0, recentCaptures.size() - (captureCount - earlierCount)))
                .forEach(capture -> {
                    if (capture.decided != null) {
                        accountsByHash.put(capture.value, capture.decided);
                    }
                });
        return accountsByHash;
    }

    private void startFollowing(Capture capture, DependencyGraph graph) {
        if (followingCaptures.size() == MAX_FOLLOWING_COUNT) {
            stopFollowing(0);
        }
        capture.commitTerms = new long[capture.positions.length];
        UndecidedLegs.visitLegs(
                graph,
                (position, account, amount, holdChange) -> capture.commitTerms[
                                Arrays.binarySearch(capture.positions, position)] +=
                        hashAmount(account, amount) + (holdChange == null ? 0 : hashHoldChange(account, holdChange)));
        lastFollowedPosition = Math.max(lastFollowedPosition, capture.positions[capture.positions.length - 1]);
        followingCaptures.add(capture);
    }

    private void stopFollowing(int item) {
        Capture capture = followingCaptures.remove(item);
        capture.positions = NO_VALUES;
        capture.commitTerms = NO_VALUES;
    }

    /** An account's term in the table's hash is linear in its balance. */
    static long hashAmount(long account, long amount) {
        return AccountTable.hashValues(new AccountRecord(account, amount, 0, 0))
                - AccountTable.hashValues(new AccountRecord(account, 0, 0, 0));
    }

    /** Returns what change adds to the hashes of the table and of the open holds. It leaves the available amount as it is. */
    static long hashHoldChange(long account, HoldChange change) {
        return AccountTable.hashValues(
                        new AccountRecord(account, 0, 0, 0, change.getHeldChange(), change.getIncomingChange()))
                - AccountTable.hashValues(new AccountRecord(account, 0, 0, 0))
                + change.computeHash(account);
    }
}
