package com.hexmoor.server.ledger.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** The outcomes and details of records that were written undecided, until their segments are rewritten. Thread-safe. */
final class LateOutcomes {
    private static final int GROUP_POSITIONS = 1 << 12;

    // Estimates of the heap that each takes.
    private static final int GROUP_BYTES = 140;
    private static final int OUTCOME_BYTES = 12;
    private static final int DETAILS_BYTES = 100;

    /** By the first of GROUP_POSITIONS positions: ascending entries of a position's offset above its outcome. */
    private final TreeMap<Long, LongArrayList> groups = new TreeMap<>();

    private final TreeMap<Long, RecordDetails> detailsByPosition = new TreeMap<>();
    private long outcomeCount;
    private long cachedGroupStart = -1;
    private @Nullable LongArrayList cachedGroup;

    private interface OutcomeVisitor {
        void visitOutcome(long position, int outcome);
    }

    synchronized long estimateBytes() {
        return outcomeCount * OUTCOME_BYTES
                + (long) groups.size() * GROUP_BYTES
                + (long) detailsByPosition.size() * DETAILS_BYTES;
    }

    synchronized void add(long position, int outcome, RecordDetails details) {
        if (outcome != Outcome.UNDECIDED) {
            addOutcome(position, outcome);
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
                block.update(
                        index, findOutcome(position), detailsByPosition.getOrDefault(position, RecordDetails.NONE));
            }
        }
    }

    /** Returns a copy of the entries in (afterPosition, throughPosition]. */
    synchronized LateOutcomes copyRange(long afterPosition, long throughPosition) {
        var copy = new LateOutcomes();
        copy.detailsByPosition.putAll(detailsByPosition.subMap(afterPosition, false, throughPosition, true));
        visitOutcomes((position, outcome) -> {
            if (position > afterPosition && position <= throughPosition) {
                copy.addOutcome(position, outcome);
            }
        });
        return copy;
    }

    /** Returns a copy without the entries that are also in stored, which no other thread may be using. */
    synchronized LateOutcomes copyWithout(LateOutcomes stored) {
        var copy = new LateOutcomes();
        copy.detailsByPosition.putAll(detailsByPosition);
        stored.detailsByPosition.forEach(copy.detailsByPosition::remove);
        visitOutcomes((position, outcome) -> {
            if (stored.findOutcome(position) == Outcome.UNDECIDED) {
                copy.addOutcome(position, outcome);
            }
        });
        return copy;
    }

    synchronized long[] listPositions() {
        LongStream.Builder positions = LongStream.builder();
        visitOutcomes((position, _) -> positions.add(position));
        detailsByPosition.keySet().forEach(positions::add);
        return positions.build().sorted().toArray();
    }

    synchronized void encode(ByteWriter out) {
        out.writeVarint(outcomeCount);
        visitOutcomes((position, outcome) -> out.writeVarint(position).writeVarint(outcome));
        out.writeVarint(detailsByPosition.size());
        detailsByPosition.forEach((position, details) -> details.encode(out.writeVarint(position)));
    }

    void addEncoded(ByteReader in) {
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            add(in.readVarint(), in.readVarintAsInt(), RecordDetails.NONE);
        }
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            add(in.readVarint(), Outcome.UNDECIDED, RecordDetails.decode(in));
        }
    }

    private void addOutcome(long position, int outcome) {
        LongArrayList group = findGroup(position);
        if (group == null) {
            group = new LongArrayList();
            groups.put(cachedGroupStart, group);
            cachedGroup = group;
        }
        int offset = (int) (position - cachedGroupStart);
        int index = findIndex(group, offset);
        if (index == group.size() || getOffset(group, index) != offset) {
            group.addLong(index, (long) offset << Integer.SIZE | outcome);
            outcomeCount++;
        }
    }

    private int findOutcome(long position) {
        LongArrayList group = findGroup(position);
        int offset = (int) (position - cachedGroupStart);
        int index = group == null ? 0 : findIndex(group, offset);
        return group != null && index < group.size() && getOffset(group, index) == offset
                ? (int) group.getLong(index)
                : Outcome.UNDECIDED;
    }

    private void visitOutcomes(OutcomeVisitor visitor) {
        groups.forEach((start, group) -> {
            for (int index = 0; index < group.size(); index++) {
                visitor.visitOutcome(start + getOffset(group, index), (int) group.getLong(index));
            }
        });
    }

    /** Also sets cachedGroupStart to the start of position's group. */
    private @Nullable LongArrayList findGroup(long position) {
        long start = position & -GROUP_POSITIONS;
        if (start != cachedGroupStart) {
            cachedGroupStart = start;
            cachedGroup = groups.get(start);
        }
        return cachedGroup;
    }

    /** Returns the index of the first entry at or after offset. Most additions follow the last entry. */
    private static int findIndex(LongArrayList group, int offset) {
        int high = group.size();
        int low = high > 0 && getOffset(group, high - 1) < offset ? high : 0;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (getOffset(group, middle) < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static int getOffset(LongArrayList group, int index) {
        return (int) (group.getLong(index) >>> Integer.SIZE);
    }
}
