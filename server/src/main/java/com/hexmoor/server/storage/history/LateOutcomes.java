package com.hexmoor.server.storage.history;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.protocol.codec.Outcome;
import org.agrona.collections.Long2ObjectHashMap;

/** The outcomes and details of records that were written undecided, until their segments are rewritten. Thread-safe. */
final class LateOutcomes {
    private record Update(int outcome, RecordDetails details) {}

    private final Long2ObjectHashMap<Update> updatesByPosition = new Long2ObjectHashMap<>();

    synchronized int getCount() {
        return updatesByPosition.size();
    }

    synchronized void add(long position, int outcome, RecordDetails details) {
        Update earlier = updatesByPosition.get(position);
        updatesByPosition.put(
                position,
                earlier == null
                        ? new Update(outcome, details)
                        : new Update(
                                outcome == Outcome.UNDECIDED ? earlier.outcome : outcome,
                                earlier.details.merge(details)));
    }

    /** Updates the undecided records of block. */
    synchronized void applyTo(RecordBlock block) {
        for (int index = 0; index < block.getCount(); index++) {
            Update update = block.getOutcome(index) == Outcome.UNDECIDED
                    ? updatesByPosition.get(block.getPosition(index))
                    : null;
            if (update != null) {
                block.update(index, update.outcome, update.details);
            }
        }
    }

    /** Returns a copy of the entries in (afterPosition, throughPosition]. */
    synchronized LateOutcomes copyRange(long afterPosition, long throughPosition) {
        var copy = new LateOutcomes();
        updatesByPosition.forEachLong((position, update) -> {
            if (position > afterPosition && position <= throughPosition) {
                copy.updatesByPosition.put(position, update);
            }
        });
        return copy;
    }

    /** Returns a copy without the entries that are equal in stored, which no other thread may be using. */
    synchronized LateOutcomes copyWithout(LateOutcomes stored) {
        var copy = new LateOutcomes();
        updatesByPosition.forEachLong((position, update) -> {
            if (!update.equals(stored.updatesByPosition.get(position))) {
                copy.updatesByPosition.put(position, update);
            }
        });
        return copy;
    }

    synchronized long[] listPositions() {
        return updatesByPosition.keySet().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .toArray();
    }

    synchronized void encode(ByteWriter out) {
        out.writeVarint(updatesByPosition.size());
        updatesByPosition.forEachLong((position, update) ->
                update.details.encode(out.writeVarint(position).writeVarint(update.outcome)));
    }

    void addEncoded(ByteReader in) {
        for (int remaining = in.readCount(); remaining > 0; remaining--) {
            add(in.readVarint(), in.readVarintAsInt(), RecordDetails.decode(in));
        }
    }
}
