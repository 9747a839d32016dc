package com.hexmoor.server.relay.health;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.schema.LastCopyNotice;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a replica when it becomes, and ceases to be, the only copy of its ledger that can answer this relay. */
final class LastCopyDetector {
    /** A copy that is this much further behind than the fastest gives no timely answer. */
    private static final long MAX_LAG_NANOS = 1_000_000_000;

    /** A copy that loads or catches up gets this long, because a shadow has the same work to do. */
    private static final long CATCH_UP_TIMEOUT_NANOS = 3_000_000_000L;

    /** The replicas' links to a relay that has just started to serve the ledger arrive one by one. */
    private final long attachDeadlineNanos;

    private long catchUpDeadlineNanos;
    private @Nullable ReplicaPeer lastCopy;

    LastCopyDetector(long attachDeadlineNanos) {
        this.attachDeadlineNanos = attachDeadlineNanos;
        catchUpDeadlineNanos = attachDeadlineNanos + CATCH_UP_TIMEOUT_NANOS;
    }

    /** live has those of the attached replicas that report, with the least lag first. */
    void updateLastCopy(List<ReplicaPeer> attached, List<ReplicaPeer> live, long nowNanos) {
        List<ReplicaPeer> copies = live.stream()
                .filter(replica -> !NodeConfig.isShadow(replica.node.config.index()))
                .toList();
        if (copies.isEmpty()
                || (copies.size() > 1 && copies.get(1).lagNanos - copies.getFirst().lagNanos < MAX_LAG_NANOS)) {
            catchUpDeadlineNanos = nowNanos + CATCH_UP_TIMEOUT_NANOS;
        }
        boolean hasLastCopy = nowNanos >= (copies.size() == 1 ? attachDeadlineNanos : catchUpDeadlineNanos);
        ReplicaPeer current = hasLastCopy ? copies.getFirst() : null;
        if (current != lastCopy) {
            if (lastCopy != null && attached.contains(lastCopy)) {
                lastCopy.addSection(FeedProtocol.LAST_COPY, LastCopyNotice.getDefaultInstance());
            }
            if (current != null) {
                current.addSection(
                        FeedProtocol.LAST_COPY,
                        LastCopyNotice.newBuilder().setIsLastCopy(true).build());
            }
            lastCopy = current;
        }
    }
}
