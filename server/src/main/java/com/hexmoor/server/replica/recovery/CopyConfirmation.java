package com.hexmoor.server.replica.recovery;

import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.ReplicaReport;
import java.lang.System.Logger.Level;
import java.util.List;
import java.util.OptionalInt;

/**
 * Compares a state that was copied from one sibling with the other siblings' states. Until one of those has the same
 * accounts, the copy's hashes must reach no relay: it and a diverged source would outvote a correct replica.
 */
public final class CopyConfirmation {
    private static final long POLL_INTERVAL_NANOS = 500_000_000;

    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaDirectory directory;
    private final PeerLinks peers;
    private OptionalInt sourceNode = OptionalInt.empty();
    private long nextPollNanos;

    public CopyConfirmation(NodeRuntime runtime, int ledger, ReplicaDirectory directory, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.directory = directory;
        this.peers = peers;
    }

    public void onReplicaOpened() {
        sourceNode = directory.findUnconfirmedSource();
    }

    public boolean isPending() {
        return sourceNode.isPresent();
    }

    /** The node's reports call this often enough, so it returns no deadline. */
    public void doWork(long nowNanos) {
        if (isPending() && nowNanos >= nextPollNanos) {
            nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
            SiblingPositions.requestStatuses(runtime, ledger, peers);
        }
    }

    /** Throws {@link CorruptDataException} if node is not the source, and has another hash. A confirmation must be pending. */
    public void compareHashes(int node, List<ReplicaReport.Hash> siblingHashes, List<ReplicaReport.Hash> ownHashes) {
        if (node == sourceNode.orElseThrow()) {
            return;
        }
        for (ReplicaReport.Hash own : ownHashes) {
            if (siblingHashes.stream().anyMatch(own::contradicts)) {
                throw new CorruptDataException(
                        "the state hash of a copied snapshot differs from another replica's at position="
                                + own.position());
            }
        }
        if (ownHashes.stream()
                .anyMatch(own -> own.scope() != ReplicaReport.Scope.OUTCOMES && siblingHashes.contains(own))) {
            directory.confirmCopy();
            sourceNode = OptionalInt.empty();
            runtime.log(
                    Level.INFO,
                    "snapshot_confirmed",
                    "ledger",
                    runtime.getCluster().ledgers().get(ledger));
        }
    }
}
