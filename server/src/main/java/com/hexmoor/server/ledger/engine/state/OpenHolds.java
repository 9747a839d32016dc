package com.hexmoor.server.ledger.engine.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.HoldStatus;
import com.hexmoor.server.rpc.FairBudget;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.scheduling.HoldChange;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The accounts' parts in the holds that have committed on one ledger and are not resolved. It serves the check of resolutions, listings,
 * expiry and the byte budget.
 *
 * <p>A replica can decide a resolution before its hold. The resolution's change is then kept, unlisted, until the hold's cancels it.
 */
public final class OpenHolds {
    /** The heap of one part: about 60 bytes of {@link HoldParts}, and up to 70 for its account's entry in the account table's map. */
    private static final int PART_BYTES = 128;

    /** Bounds the size of a report. With more, under 1% of the budget is free. */
    private static final int MAX_REFUSED_PRINCIPALS = 100;

    /** Some due parts, and the cursor for the rest, which is 0 after the last. */
    public record DuePage(List<HoldChange> parts, int nextCursor) {}

    private final HoldParts parts = new HoldParts();
    private final Long2LongCounterMap partCountsByPrincipal = new Long2LongCounterMap(0);
    private long hash;

    /** Returns the sum of {@link HoldChange#computeHash} over all committed changes. */
    public long getHash() {
        return hash;
    }

    public long estimateBytes() {
        return (long) PART_BYTES * parts.getPartCount();
    }

    /** Returns the heap of the open holds that principal submitted. */
    public long estimateBytes(long principal) {
        return PART_BYTES * partCountsByPrincipal.get(principal);
    }

    /** Returns up to limit of account's parts in the holds after afterPosition, in order of position. */
    public List<HoldChange> listAccountHolds(long account, long afterPosition, int limit) {
        return parts.listAccountParts(account, afterPosition, limit);
    }

    /** Divides maxBytes among the principals by the rule of {@link FairBudget}. */
    public HoldStatus createStatus(long maxBytes) {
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
        return new HoldStatus(
                parts.findFirstDeadline(), isFull ? 0 : freeBytes / PART_BYTES, isFull ? List.of() : refusedPrincipals);
    }

    /** Returns up to limit parts whose deadline is in (afterMicros, timeMicros], in no order. cursor is 0 for the first page. */
    public DuePage listDueParts(long afterMicros, long timeMicros, int cursor, int limit) {
        var due = new ArrayList<HoldChange>();
        int part = cursor;
        while (due.size() < limit && (part = parts.findDuePart(part, afterMicros, timeMicros)) != HoldParts.NONE) {
            due.add(parts.readChange(part));
        }
        return new DuePage(due, part);
    }

    /**
     * Writes nothing if there is no open hold, so it must end its section. The order of the parts differs among replicas.
     *
     * @throws CorruptDataException if the parts do not match {@link #getHash}
     */
    public void encode(ByteWriter out) {
        long recomputedHash = 0;
        for (int part = parts.findNextPart(HoldParts.NONE); part != HoldParts.NONE; part = parts.findNextPart(part)) {
            HoldChange change = parts.readChange(part);
            long account = parts.getAccount(part);
            recomputedHash += change.computeHash(account);
            change.encode(out.writeVarint(account));
        }
        if (recomputedHash != hash) {
            throw new CorruptDataException(
                    "open holds have hash=%016x, expected=%016x".formatted(recomputedHash, hash));
        }
    }

    /** Reads the rest of in. */
    public void decode(ByteReader in) {
        while (in.hasRemaining()) {
            applyChange(in.readVarint(), HoldChange.decode(in));
        }
    }

    /** Returns the committed change of account for the hold at holdPosition that no opposite one has cancelled, or null. */
    @Nullable
    HoldChange findChange(long account, long holdPosition) {
        int part = parts.findPart(account, holdPosition);
        return part == HoldParts.NONE ? null : parts.readChange(part);
    }

    void applyChange(long account, HoldChange change) {
        hash += change.computeHash(account);
        int part = parts.findPart(account, change.holdPosition());
        if (part == HoldParts.NONE) {
            parts.addPart(account, change);
            countPart(change, 1);
        } else {
            countPart(parts.readChange(part), -1);
            parts.removePart(part);
        }
    }

    private void countPart(HoldChange change, int sign) {
        if (change.opens()) {
            partCountsByPrincipal.addAndGet(change.principal(), sign);
        }
    }
}
