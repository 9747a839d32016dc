package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The outcomes and details of records that were written undecided, until their segments are rewritten. Thread-safe. */
final class LateOutcomes {
    private static final int GROUP_SIZE = 64;

    /** The outcomes of GROUP_SIZE consecutive positions, by the first of them. Late outcomes come in dense runs. */
    private final TreeMap<Long, short[]> groups = new TreeMap<>();

    private final TreeMap<Long, RecordDetails> detailsByPosition = new TreeMap<>();
    private long cachedGroupStart = -1;
    private short @Nullable [] cachedGroup;

    /** Returns a count of objects of about 200 bytes. */
    synchronized int getEntryCount() {
        return groups.size() + detailsByPosition.size();
    }

    synchronized void add(long position, int outcome, RecordDetails details) {
        if (outcome != Outcome.UNDECIDED) {
            short[] group = findGroup(position);
            if (group == null) {
                group = new short[GROUP_SIZE];
                groups.put(cachedGroupStart, group);
                cachedGroup = group;
            }
            group[(int) (position - cachedGroupStart)] = (short) outcome;
        }
        if (!details.isEmpty()) {
            detailsByPosition.merge(position, details, RecordDetails::merge);
        }
    }

    /** Updates the undecided records of block. */
    synchronized void applyTo(RecordBlock block) {
        for (int index = 0; index < block.getCount(); index++) {
            if (block.getOutcome(index) == Outcome.UNDECIDED) {
                long position = block.getPosition(index);
                short[] group = findGroup(position);
                int outcome = group == null ? Outcome.UNDECIDED : group[(int) (position - cachedGroupStart)];
                block.update(index, outcome, detailsByPosition.getOrDefault(position, RecordDetails.NONE));
            }
        }
    }

    /** Returns a copy of the entries in (afterPosition, throughPosition]. */
    synchronized LateOutcomes copyRange(long afterPosition, long throughPosition) {
        var copy = new LateOutcomes();
        copy.detailsByPosition.putAll(detailsByPosition.subMap(afterPosition, false, throughPosition, true));
        groups.subMap(afterPosition - GROUP_SIZE, false, throughPosition, true)
                .forEach((start, group) -> copy.addGroup(
                        start, group, position -> position > afterPosition && position <= throughPosition));
        return copy;
    }

    /** Returns a copy without the entries that are also in stored, which no other thread may be using. */
    synchronized LateOutcomes copyWithout(LateOutcomes stored) {
        var copy = new LateOutcomes();
        copy.detailsByPosition.putAll(detailsByPosition);
        stored.detailsByPosition.forEach(copy.detailsByPosition::remove);
        groups.forEach((start, group) -> {
            short[] storedGroup = stored.groups.get(start);
            copy.addGroup(
                    start,
                    group,
                    position -> storedGroup == null || storedGroup[(int) (position - start)] == Outcome.UNDECIDED);
        });
        return copy;
    }

    /** Returns the first position after afterPosition that has an entry, or Long.MAX_VALUE. */
    synchronized long findNextPosition(long afterPosition) {
        long found = Objects.requireNonNullElse(detailsByPosition.higherKey(afterPosition), Long.MAX_VALUE);
        for (var entry : groups.tailMap(afterPosition - GROUP_SIZE, false).entrySet()) {
            for (int index = 0; index < GROUP_SIZE; index++) {
                if (entry.getKey() + index > afterPosition && entry.getValue()[index] != Outcome.UNDECIDED) {
                    return Math.min(found, entry.getKey() + index);
                }
            }
        }
        return found;
    }

    synchronized void encode(ByteWriter out) {
        out.writeVarint(groups.size());
        groups.forEach((start, group) -> {
            out.writeVarint(start);
            for (short outcome : group) {
                out.writeVarint(outcome);
            }
        });
        out.writeVarint(detailsByPosition.size());
        detailsByPosition.forEach((position, details) -> details.encode(out.writeVarint(position)));
    }

    void addEncoded(ByteReader in) {
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            long start = in.readVarint();
            for (int index = 0; index < GROUP_SIZE; index++) {
                add(start + index, in.readVarintAsInt(), RecordDetails.NONE);
            }
        }
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            add(in.readVarint(), Outcome.UNDECIDED, RecordDetails.decode(in));
        }
    }

    private void addGroup(long start, short[] source, LongPredicate isIncluded) {
        var group = new short[GROUP_SIZE];
        boolean isEmpty = true;
        for (int index = 0; index < GROUP_SIZE; index++) {
            if (source[index] != Outcome.UNDECIDED && isIncluded.test(start + index)) {
                group[index] = source[index];
                isEmpty = false;
            }
        }
        if (!isEmpty) {
            groups.put(start, group);
        }
    }

    /** Also sets cachedGroupStart to the start of position's group. */
    private short @Nullable [] findGroup(long position) {
        long start = position & -GROUP_SIZE;
        if (start != cachedGroupStart) {
            cachedGroupStart = start;
            cachedGroup = groups.get(start);
        }
        return cachedGroup;
    }
}
