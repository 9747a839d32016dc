package com.hexmoor.server.ledger.recovery;

import com.hexmoor.server.messages.RepairTimeouts;
import com.hexmoor.server.rpc.Quorum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Chooses the copies that get a large round of {@link OutcomeRepair}, and keeps at most one such round in flight to each. */
final class RepairSources {
    /** The send time of each peer's last round, until it replies. A copy that has none of the operations does not reply. */
    private final Map<Integer, Long> pendingNanosByPeer = new TreeMap<>();

    private int rotation;

    /**
     * Passes trySend the peers that get the round of nowNanos: all if asksAll, and otherwise enough for a quorum. It returns false
     * if the peer's link cannot take the request.
     */
    void sendRound(List<Integer> peers, boolean asksAll, long nowNanos, IntPredicate trySend) {
        var ranked = new ArrayList<>(peers);
        Collections.rotate(ranked, rotation++);
        // The peers in flight come first, and those that have timed out last.
        ranked.sort(Comparator.comparingInt(peer ->
                isInFlight(peer, nowNanos) ? 0 : pendingNanosByPeer.getOrDefault(peer, nowNanos) == nowNanos ? 1 : 2));
        int askedCount = 0;
        for (int peer : ranked) {
            if (isInFlight(peer, nowNanos)) {
                askedCount++;
            } else if ((asksAll || askedCount < Quorum.REQUIRED_COUNT) && trySend.test(peer)) {
                pendingNanosByPeer.put(peer, nowNanos);
                askedCount++;
            }
        }
    }

    /** Handles a reply of peer to the round of sendNanos. */
    void onReply(int peer, long sendNanos) {
        pendingNanosByPeer.computeIfPresent(peer, (_, pendingNanos) -> pendingNanos <= sendNanos ? null : pendingNanos);
    }

    /** The round of nowNanos itself is not in flight, because it has a request for each ledger of a peer. */
    private boolean isInFlight(int peer, long nowNanos) {
        long ageNanos = nowNanos - pendingNanosByPeer.getOrDefault(peer, nowNanos);
        return ageNanos > 0 && ageNanos < RepairTimeouts.WIDEN_NANOS;
    }
}
