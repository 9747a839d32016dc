package com.hexmoor.server.rpc.handshake;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The ids of the log's branches that a node has heard of in handshakes. A node passes on those of the sequencers, so a replica learns of a new
 * branch before the first request that depends on it, even if it reaches no sequencer.
 */
final class BranchAnnouncements {
    /** A sequencer that is behind announces an older branch, which must not displace the newest. */
    private static final int MAX_ANNOUNCED_COUNT = 8;

    private final Set<Long> heardIds = new HashSet<>();
    private final ArrayDeque<Long> announcedIds = new ArrayDeque<>();

    int getHeardCount() {
        return heardIds.size();
    }

    List<Long> listAnnouncedIds() {
        return List.copyOf(announcedIds);
    }

    void addHeardIds(List<Long> ids) {
        heardIds.addAll(ids);
    }

    /** Returns whether id is new, so that the peers need a new handshake. */
    boolean announceId(long id) {
        if (announcedIds.contains(id)) {
            return false;
        }
        announcedIds.add(id);
        if (announcedIds.size() > MAX_ANNOUNCED_COUNT) {
            announcedIds.remove();
        }
        return true;
    }
}
