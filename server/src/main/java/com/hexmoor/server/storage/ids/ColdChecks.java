package com.hexmoor.server.storage.ids;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished cold checks. Of the operations with one key, only the first searches; the others follow it, so an id
 * that proves fresh is claimed by its first use.
 */
final class ColdChecks {
    private final ColdCheckRunner runner;
    private final IdRecords records;
    private final ObjLongConsumer<IdKey> claimId;
    private final Map<IdKey, ColdCheck> leaders = new HashMap<>();
    /** Only the node thread may queue a check, and claims may run on a worker. */
    private final List<ColdCheck> added = new ArrayList<>();
    /** The number of leaders by the low bits of their hashes, which spares nearly every claim a lookup. */
    private final int[] leaderCounts = new int[1024];

    private @Nullable ColdCheck oldest;
    private @Nullable ColdCheck newest;
    private long startedCount;
    private int unfinishedCount;

    ColdChecks(ColdCheckRunner runner, IdRecords records, ObjLongConsumer<IdKey> claimId) {
        this.runner = runner;
        this.records = records;
        this.claimId = claimId;
    }

    void decode(ByteReader in) {
        while (in.readBoolean()) {
            var key = new IdKey(in.readLong(), in.readSignedVarint(), in.readLong(), in.readLong());
            var check = new ColdCheck(key, in.readVarint(), in.readSizedBytes(), null);
            check.mayBeFiltered = true;
            add(check);
        }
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
        return leaderCounts[getCountIndex(hash)] > 0 && leaders.containsKey(new IdKey(hash, space, high, low));
    }

    /** Operations with one key must be added in their order. */
    void add(ColdCheck check) {
        boolean mayLead = check.onLookedUp == null && check.state == ColdCheck.State.SEARCH;
        ColdCheck leader = mayLead ? leaders.putIfAbsent(check.key, check) : leaders.get(check.key);
        if (leader != null && leader.isSlow && check.onLookedUp != null) {
            // Clients repeat their lookups, which would accumulate during an outage.
            check.hasFailed = true;
        } else if (leader != null) {
            leader.addFollower(check);
        }
        leaderCounts[getCountIndex(check.key.hash())] += mayLead && leader == null ? 1 : 0;
        added.add(check);
        unfinishedCount++;
    }

    void startAdded(long nowNanos) {
        for (int index = 0; index < added.size(); index++) {
            ColdCheck check = added.get(index);
            check.startNanos = nowNanos;
            if (check.onLookedUp == null) {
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
            if (check.onLookedUp != null) {
                unfinishedCount--;
                long position = check.original == null ? IdIndex.NOT_FOUND : check.original.position();
                check.onLookedUp.accept(check.hasFailed ? IdIndex.UNAVAILABLE : position);
            } else if (refreshOutcome(check)) {
                deliverResult(check, listener);
                deliveredCount++;
            }
        }
        return deliveredCount;
    }

    @Nullable
    ColdCheck getOldest() {
        return oldest;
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

    /** The original may have been decided since its record was read. Returns false if check must read it again. */
    private boolean refreshOutcome(ColdCheck check) {
        IdRecords.Original original = check.original;
        if (original == null || original.outcome() != Outcome.UNDECIDED) {
            return true;
        }
        check.setOriginalPosition(original.position());
        if (records.isSealed(original.position())) {
            runner.add(check);
            return false;
        }
        check.matchCandidates(records.getMatcher());
        return true;
    }

    private void deliverResult(ColdCheck check, IdCheckListener listener) {
        unlink(check);
        unfinishedCount--;
        leaderCounts[getCountIndex(check.key.hash())] -= leaders.remove(check.key, check) ? 1 : 0;
        IdRecords.Original original = check.original;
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
        // A finished check in the old generation would keep all later ones alive.
        check.older = null;
        check.newer = null;
    }

    private int getCountIndex(long hash) {
        return (int) hash & (leaderCounts.length - 1);
    }
}
