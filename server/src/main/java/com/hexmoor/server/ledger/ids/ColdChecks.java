package com.hexmoor.server.ledger.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.runtime.CorruptDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished cold checks. Of the operations with one key, only the first searches; the others follow it, so an id
 * that proves fresh is claimed by its first use.
 */
final class ColdChecks {
    /** A check that has taken this long may be behind a hung read, so the siblings' results are requested. */
    static final long OVERDUE_NANOS = 500_000_000;

    private final ColdCheckRunner runner;
    private final IdRecords records;
    private final ObjLongConsumer<IdKey> claimId;

    private final ColdCheckTable leaders = new ColdCheckTable();
    /** Only the node thread may queue a check, and claims may run on a worker. */
    private final List<ColdCheck> added = new ArrayList<>();

    private @Nullable ColdCheck oldest;
    private @Nullable ColdCheck newest;
    private long startedCount;
    private int unfinishedCount;

    ColdChecks(ColdCheckRunner runner, IdRecords records, ObjLongConsumer<IdKey> claimId) {
        this.runner = runner;
        this.records = records;
        this.claimId = claimId;
    }

    static List<ColdCheck> decode(ByteReader in) {
        List<ColdCheck> checks = new ArrayList<>();
        while (in.readBoolean()) {
            var key = new IdKey(in.readLong(), in.readSignedVarint(), in.readLong(), in.readLong());
            var check = new ColdCheck(key, in.readVarint(), in.readSizedBytes(), null);
            check.mayBeFiltered = true;
            checks.add(check);
        }
        return checks;
    }

    /** {@link #startAdded} must have run since the last addition. */
    void encode(ByteWriter out) {
        for (ColdCheck check = oldest; check != null; check = check.newer) {
            IdKey key = check.key;
            out.writeBoolean(true).writeLong(key.hash()).writeSignedVarint(key.space());
            out.writeLong(key.high()).writeLong(key.low());
            out.writeVarint(check.position).writeSizedBytes(check.payload);
        }
        out.writeBoolean(false);
    }

    /** Returns whether an operation's search for this key is unfinished. */
    boolean hasLeader(long hash, long space, long high, long low) {
        return leaders.findCheck(hash, space, high, low) != null;
    }

    /** Operations with one key must be added in their order. */
    void add(ColdCheck check) {
        ColdCheck leader = leaders.findCheck(check.key);
        if (leader != null && leader.isSlow && check.lookup != null) {
            // The lookup fails without waiting, because clients repeat their lookups, which would accumulate during an
            // outage.
            check.lookup.onArchiveNeeded(true);
            check.hasFailed = true;
        } else if (leader != null) {
            leader.addFollower(check);
        } else if (check.lookup == null && check.state == ColdCheck.State.SEARCH) {
            leaders.addCheck(check);
        }
        added.add(check);
        unfinishedCount++;
    }

    void startAdded(long nowNanos) {
        for (int index = 0; index < added.size(); index++) {
            ColdCheck check = added.get(index);
            check.startNanos = nowNanos;
            if (check.lookup == null) {
                startedCount++;
                link(check);
            }
            if (!check.isFollower) {
                runner.add(check);
            }
        }
        added.clear();
    }

    boolean hasChecks() {
        return unfinishedCount > 0;
    }

    /** Reports the finished checks, and returns the number of operations among them. */
    int deliverResults(IdCheckListener listener) {
        int deliveredCount = 0;
        for (ColdCheck check = runner.finished.poll(); check != null; check = runner.finished.poll()) {
            if (check.lookup != null) {
                deliverLookup(check, check.lookup);
            } else if (!check.isDelivered && refreshOutcome(check)) {
                deliverResult(check, check.original, listener);
                deliveredCount++;
            }
        }
        return deliveredCount;
    }

    /** Returns the ascending positions of the operations that are overdue, or wait for the archive or for a retry. */
    LongStream streamSlowPositions(long nowNanos) {
        return streamSlowChecks(nowNanos).mapToLong(check -> check.position);
    }

    /** Reports the slow checks whose results are in originalsByPosition; an empty one means that the id is fresh. */
    void completeChecks(
            Map<Long, Optional<IdRecords.Original>> originalsByPosition, IdCheckListener listener, long nowNanos) {
        for (ColdCheck check : streamSlowChecks(nowNanos).toList()) {
            Optional<IdRecords.Original> original = originalsByPosition.get(check.position);
            if (original != null) {
                deliverResult(check, original.orElse(null), listener);
            }
        }
        runner.removeDelivered();
    }

    long getStartedCount() {
        return startedCount;
    }

    /** Returns the position of the operation that has waited longest, or Long.MAX_VALUE. */
    long getOldestPosition() {
        return oldest == null ? Long.MAX_VALUE : oldest.position;
    }

    long getDelayNanos(long nowNanos) {
        return oldest == null ? 0 : nowNanos - oldest.startNanos;
    }

    private Stream<ColdCheck> streamSlowChecks(long nowNanos) {
        Stream.Builder<ColdCheck> slowChecks = Stream.builder();
        for (ColdCheck check = oldest; check != null; check = check.newer) {

            if (check.isSlow || nowNanos - check.startNanos > OVERDUE_NANOS) {
                slowChecks.add(check);
            }
        }
        return slowChecks.build();
    }

    private void deliverLookup(ColdCheck check, IdLookup lookup) {
        unfinishedCount--;
        if (check.hasFailed) {
            lookup.onUnavailable(!check.isSlow);
        } else {
            lookup.onResult(check.original);
        }
    }

    /** The original may have been decided since its record was read. Returns false if check must read it again. */
    private boolean refreshOutcome(ColdCheck check) {
        IdRecords.Original original = check.original;
        if (original == null
                || original.outcome() != Outcome.UNDECIDED
                || records.isBeingRecomputed(original.position())) {
            return true;
        }
        if (check.isOriginalSealed) {
            throw new CorruptDataException("the sealed record at position=" + original.position() + " has no outcome");
        }
        check.setOriginalPosition(original.position());
        if (records.isSealed(original.position())) {
            check.isOriginalSealed = true;
            runner.add(check);
            return false;
        }
        check.matchCandidates(records.getMatcher());
        return true;
    }

    private void deliverResult(ColdCheck check, IdRecords.@Nullable Original original, IdCheckListener listener) {
        check.isDelivered = true;
        unlink(check);
        unfinishedCount--;
        leaders.removeCheck(check);
        if (original == null) {
            claimId.accept(check.key, check.position);
            listener.onFresh(check.position);
        } else {
            listener.onRepeat(
                    check.position,
                    original.position(),
                    original.timeMillis(),
                    original.outcome(),
                    original.hasSameContent());
        }
        for (ColdCheck follower : check.followers) {
            follower.setOriginalPosition(original == null ? check.position : original.position());
            runner.add(follower);
        }
    }

    private void link(ColdCheck check) {
        check.older = newest;
        if (newest == null) {
            oldest = check;
        } else {
            newest.newer = check;
        }
        newest = check;
    }

    private void unlink(ColdCheck check) {
        if (check.older == null) {
            oldest = check.newer;
        } else {
            check.older.newer = check.newer;
        }
        if (check.newer == null) {
            newest = check.older;
        } else {
            check.newer.older = check.older;
        }
        // The links are cleared, because a finished check in the old generation would keep all later ones alive.
        check.older = null;
        check.newer = null;
    }
}
