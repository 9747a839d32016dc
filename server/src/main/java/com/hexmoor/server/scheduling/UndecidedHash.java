package com.hexmoor.server.scheduling;

import static com.hexmoor.server.files.BitMixer.mix;
import static com.hexmoor.server.scheduling.IdAllocator.NONE;
import static java.util.Objects.requireNonNull;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hashes what a checkpoint stores about its undecided operations, which no replay computes again: their verdicts, amounts and
 * updates, and the interval and decided balance of each check that waits. The hash omits whatever depends on timing, so correct
 * replicas converge to one value while the operations wait. It is a sum, so the order of its terms does not matter.
 */
public final class UndecidedHash {
    private final DependencyGraph graph;
    private final long lastPosition;
    private final Set<AccountQueue> hashedQueues = new HashSet<>();
    private long hash;

    private UndecidedHash(DependencyGraph graph, long lastPosition) {
        this.graph = graph;
        this.lastPosition = lastPosition;
    }

    /** Returns the hash of the undecided operations through lastPosition, except evicted ones. It must follow {@link DependencyGraph#resolveDecidedChecks}. */
    public static long computeHash(DependencyGraph graph, long lastPosition) {
        var hasher = new UndecidedHash(graph, lastPosition);
        for (Decision decision = graph.getOldest();
                decision != null && decision.position <= lastPosition;
                decision = graph.getNewer(decision)) {
            hasher.addOperation(decision);
        }
        return hasher.hash;
    }

    private void addOperation(Decision decision) {
        hash += hashVerdicts(decision);
        for (Entry entry = decision.firstEntry; entry != null; entry = entry.nextInDecision) {
            if (isWaitingCheck(entry) && hashedQueues.add(entry.queue)) {
                addWaitingChecks(entry.queue);
            }
        }
        // An operation that has failed takes no effect, and releases its amounts at a time that can differ.
        if (decision.getFailure() == ReadSet.NO_FAILURE) {
            addEffects(decision);
        }
    }

    private void addEffects(Decision decision) {
        for (Entry entry = decision.firstEntry; entry != null; entry = entry.nextInDecision) {
            hash += hashAmount(decision.position, entry.queue.account, entry.amount)
                    + hashHoldChange(decision.position, entry.queue.account, entry.holdChange);
            if (entry.isUpdate) {
                hash += hashTerm(
                        decision.position,
                        entry.queue.account,
                        entry.getDetail().overdraftLimit,
                        entry.getDetail().state);
            }
        }
        if (!decision.hasLoggedChecks) {
            return;
        }
        OperationLog log = graph.log;
        int index = log.findOperation(decision.position);
        for (int check = log.getFirstCheck(index); check < log.getCheckLimit(index); check++) {
            int handle = log.getHandle(check);
            if (handle != NONE) {
                long account = handle < 0
                        ? requireNonNull(graph.pool.sums).getAccount(~handle)
                        : graph.pool.getEntry(handle).queue.account;
                hash += hashAmount(decision.position, account, log.getAmount(check));
            }
            if (handle > 0) {
                Entry entry = graph.pool.getEntry(handle);
                hash += hashHoldChange(decision.position, entry.queue.account, entry.holdChange);
            }
        }
    }

    private void addWaitingChecks(AccountQueue queue) {
        long decidedBalance = 0;
        for (Entry entry = queue.sentinel.next; !entry.isSentinel(); entry = entry.next) {
            decidedBalance += entry.delta;
            if (isWaitingCheck(entry) && entry.position <= lastPosition) {
                hash += hashWaitingCheck(
                                entry.position,
                                queue.account,
                                entry.rank,
                                entry.getCode(),
                                decidedBalance,
                                entry.getMinimum(),
                                entry.getMaximum())
                        + hashReservedBounds(entry.position, entry.rank, entry.reservedBounds);
            }
        }
    }

    /** A check after its operation's first failure cannot affect the outcome. */
    private static boolean isWaitingCheck(Entry entry) {
        return entry.getCode() != Entry.SETTLED
                && entry.decision != null
                && entry.rank < entry.decision.getFailedRank();
    }

    static long hashVerdicts(Decision decision) {
        return hashTerm(
                decision.position, decision.getFailure(), decision.getOwnPassedLow(), decision.getOwnPassedHigh());
    }

    static long hashWaitingCheck(
            long position, long account, int rank, int code, long decidedBalance, long minimum, long maximum) {
        return hashTerm(position, account, rank, code)
                + hashTerm(mix(position) + rank, decidedBalance, minimum, maximum);
    }

    /** The term is linear in amount, because replicas can divide one account's amount differently among its legs. */
    static long hashAmount(long position, long account, long amount) {
        return amount * (mix(mix(position) + account) | 1);
    }

    static long hashTerm(long first, long second, long third, long fourth) {
        return mix(mix(mix(mix(first) + second) + third) + fourth);
    }

    static long hashHoldChange(long position, long account, @Nullable HoldChange change) {
        return change == null ? 0 : mix(mix(position) + change.computeHash(account));
    }

    static long hashReservedBounds(long position, int rank, @Nullable ReservedBounds bounds) {
        return bounds == null
                ? 0
                : hashTerm(mix(position) - rank, bounds.getLow(), bounds.getHigh(), bounds.addedAmount);
    }
}
