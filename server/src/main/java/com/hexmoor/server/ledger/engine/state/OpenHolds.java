package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.HoldStatus;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.scheduling.HoldChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The accounts' parts in the holds that have committed on one ledger and are not resolved. It serves listings, expiry and the byte
 * budget. No outcome depends on it.
 *
 * <p>A replica can decide a resolution before its hold. The resolution's change is then kept, unlisted, until the hold's cancels it.
 */
public final class OpenHolds {
    /** The heap of one part, with its share of the account table's map. */
    private static final int PART_BYTES = 320;

    /** Bounds the size of a report. With more, under 1% of the budget is free. */
    private static final int MAX_REFUSED_PRINCIPALS = 100;

    /** One account's part in a hold. */
    private record Part(long account, long holdPosition, long untilMicros) {}

    private static final Comparator<Part> BY_ACCOUNT = (first, second) -> first.account != second.account
            ? Long.compare(first.account, second.account)
            : Long.compare(first.holdPosition, second.holdPosition);
    private static final Comparator<Part> BY_DEADLINE = (first, second) -> first.untilMicros != second.untilMicros
            ? Long.compare(first.untilMicros, second.untilMicros)
            : first.holdPosition != second.holdPosition
                    ? Long.compare(first.holdPosition, second.holdPosition)
                    : Long.compare(first.account, second.account);

    private final NavigableMap<Part, HoldChange> changes = new TreeMap<>(BY_ACCOUNT);
    private final NavigableSet<Part> partsByDeadline = new TreeSet<>(BY_DEADLINE);
    private final Long2LongCounterMap partCountsByPrincipal = new Long2LongCounterMap(0);
    private long hash;

    /** Returns the sum of {@link HoldChange#computeHash} over all committed changes. */
    public long getHash() {
        return hash;
    }

    public long estimateBytes() {
        return (long) PART_BYTES * changes.size();
    }

    /** Returns the heap of the open holds that principal submitted. */
    public long estimateBytes(long principal) {
        return PART_BYTES * partCountsByPrincipal.get(principal);
    }

    /** Returns up to limit of account's parts in the holds after afterPosition, in order of position. */
    public List<HoldChange> listAccountHolds(long account, long afterPosition, int limit) {
        return changes
                .subMap(new Part(account, afterPosition, 0), false, new Part(account, Long.MAX_VALUE, 0), true)
                .values()
                .stream()
                .filter(HoldChange::opens)
                .limit(limit)
                .toList();
    }

    /** Divides maxBytes among the principals by the rule of {@link FairBudget}. */
    public HoldStatus createStatus(long maxBytes) {
        if (partsByDeadline.isEmpty()) {
            return HoldStatus.NONE;
        }
        long freeBytes = maxBytes - estimateBytes();
        var refusedPrincipals = new ArrayList<Long>();
        if (FairBudget.computeAvailableAmount(estimateBytes(), freeBytes) <= 0) {
            partCountsByPrincipal.forEach((principal, _) -> {
                if (FairBudget.computeAvailableAmount(estimateBytes(principal), freeBytes) <= 0) {
                    refusedPrincipals.add(principal);
                }
            });
        }
        boolean isFull = freeBytes <= 0 || refusedPrincipals.size() > MAX_REFUSED_PRINCIPALS;
        return new HoldStatus(partsByDeadline.first().untilMicros, isFull, isFull ? List.of() : refusedPrincipals);
    }

    /**
     * Returns one part of each of up to limit holds whose deadline is at or before timeMicros. They are ordered by deadline and position, and
     * follow the hold with afterUntilMicros and afterPosition.
     */
    public List<HoldChange> listDueHolds(long timeMicros, long afterUntilMicros, long afterPosition, int limit) {
        var due = new ArrayList<HoldChange>();
        for (Part part = partsByDeadline.higher(new Part(Long.MAX_VALUE, afterPosition, afterUntilMicros));
                part != null && part.untilMicros <= timeMicros && due.size() < limit;
                part = partsByDeadline.higher(new Part(Long.MAX_VALUE, part.holdPosition, part.untilMicros))) {
            due.add(Objects.requireNonNull(changes.get(part)));
        }
        return due;
    }

    /** Writes nothing if there is no open hold, so it must end its section. */
    public void encode(ByteWriter out) {
        changes.forEach((part, change) -> change.encode(out.writeVarint(part.account)));
    }

    /** Reads the rest of in. */
    public void decode(ByteReader in) {
        while (in.hasRemaining()) {
            applyChange(in.readVarint(), HoldChange.decode(in));
        }
    }

    void applyChange(long account, HoldChange change) {
        hash += change.computeHash(account);
        var part = new Part(account, change.holdPosition(), change.untilMicros());
        HoldChange opposite = changes.remove(part);
        if (opposite == null) {
            changes.put(part, change);
            if (change.opens()) {
                partsByDeadline.add(part);
                partCountsByPrincipal.incrementAndGet(change.principal());
            }
        } else if (opposite.opens()) {
            partsByDeadline.remove(part);
            partCountsByPrincipal.decrementAndGet(opposite.principal());
        }
    }
}
