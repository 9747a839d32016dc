package com.hexmoor.server.sequencer.state;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.Placement;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** For each recent gateway session, the placements that its gateway may not have seen. The newest is always kept. */
public final class SessionTable {
    /** An evicted session resumes at its first unplaced chunk; a chunk sequenced twice yields only duplicates. */
    private static final int MAX_SESSION_COUNT = 4096;

    /** Bounds the start state: a gateway that dies with a full window leaves 512 placements. */
    private static final int MAX_PLACEMENT_COUNT = 1 << 16;

    /** In order of last use. */
    private final LinkedHashMap<Long, ArrayDeque<Placement>> sessions = new LinkedHashMap<>();

    private int totalPlacementCount;

    public long getLastSequenceNumber(long session) {
        ArrayDeque<Placement> placements = sessions.get(session);
        return placements == null ? 0 : placements.getLast().sequenceNumber();
    }

    /** Returns a position that every placement of an evicted session precedes. */
    public long getEvictionLimitPosition() {
        return sessions.isEmpty()
                ? 0
                : sessions.firstEntry().getValue().getLast().firstPosition();
    }

    public @Nullable Placement findPlacement(long session, long sequenceNumber) {
        if (sequenceNumber > getLastSequenceNumber(session)) {
            return null;
        }
        return sessions.getOrDefault(session, new ArrayDeque<>()).stream()
                .filter(placement -> placement.sequenceNumber() == sequenceNumber)
                .findFirst()
                .orElse(null);
    }

    /** Adds the session's next placement and forgets those below firstUnplaced. */
    public void addPlacement(long session, Placement placement, long firstUnplaced) {
        ArrayDeque<Placement> placements = sessions.computeIfAbsent(session, _ -> new ArrayDeque<>());
        while (!placements.isEmpty() && placements.getFirst().sequenceNumber() < firstUnplaced) {
            placements.removeFirst();
            totalPlacementCount--;
        }
        placements.add(placement);
        totalPlacementCount++;
        sessions.putLast(session, placements);
        while (sessions.size() > MAX_SESSION_COUNT || totalPlacementCount > MAX_PLACEMENT_COUNT) {
            totalPlacementCount -= sessions.pollFirstEntry().getValue().size();
        }
    }

    public void encode(ByteWriter out) {
        out.writeVarint(sessions.size());
        sessions.forEach((session, placements) -> {
            out.writeLong(session).writeVarint(placements.size());
            placements.forEach(placement -> placement.encode(out));
        });
    }

    static SessionTable decode(ByteReader in) {
        var table = new SessionTable();
        for (int sessionCount = in.readCount(); sessionCount > 0; sessionCount--) {
            long session = in.readLong();
            for (int placementCount = in.readCount(); placementCount > 0; placementCount--) {
                table.addPlacement(session, Placement.decode(in), 0);
            }
        }
        return table;
    }
}
