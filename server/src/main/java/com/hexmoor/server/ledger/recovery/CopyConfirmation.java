package com.hexmoor.server.ledger.recovery;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.History;
import com.hexmoor.server.messages.InputChecksum;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.runtime.CorruptDataException;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.lang.System.Logger.Level;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a replica's vote while its state may repeat a sibling's error, because the two would outvote a correct replica.
 * That is so after it has copied a sibling's snapshot, or taken operations or outcomes from a sibling. Meanwhile the replica
 * compares its hashes with its siblings' itself. docs/recovery.md has the rules.
 */
public final class CopyConfirmation {
    private static final long POLL_INTERVAL_NANOS = 500_000_000;

    /** Siblings' hashes confirm fetched operations without reading them again, so the relays are asked only after this. */
    private static final long HASH_TIMEOUT_NANOS = 10_000_000_000L;

    /** One of two confirmed siblings is independent of this replica's source, over any number of copies. */
    private static final int INDEPENDENT_COUNT = 2;

    /** A sibling's last status that had a hash to compare. It agrees with this replica if contradictions is empty. */
    private record Comparison(int node, SiblingStatus status, List<ReplicaReport.Hash> contradictions) {
        boolean isEqual() {
            return contradictions.isEmpty();
        }

        boolean isConfirmed() {
            return !status.isUnconfirmed();
        }
    }

    private final NodeRuntime runtime;
    private final int ledger;
    private final ReplicaDirectory directory;
    private final PeerLinks peers;
    private final OutcomeAudit outcomeAudit;
    private final Map<Integer, Comparison> comparisonsByNode = new TreeMap<>();

    /** The node indexes of the siblings from which this process has fetched unconfirmed operations. */
    private final BitSet historySources = new BitSet();

    private OptionalInt sourceNode = OptionalInt.empty();

    /** Includes every unconfirmed operation that was fetched; null if there is none. */
    private InputAudit.@Nullable Range fetchedRange;

    /** Whether the operations in fetchedRange are verified, so that only their outcomes remain. */
    private boolean isAuditingOutcomes;

    private boolean hasOutcomeConflict;
    private boolean wasSnapshotContradicted;
    private long nextPollNanos;
    private long checksumRequestNanos = Long.MAX_VALUE;

    public CopyConfirmation(NodeRuntime runtime, int ledger, ReplicaDirectory directory, PeerLinks peers) {
        this.runtime = runtime;
        this.ledger = ledger;
        this.directory = directory;
        this.peers = peers;
        outcomeAudit = new OutcomeAudit(runtime, ledger, peers);
    }

    public void onReplicaOpened(long historyEndPosition) {
        comparisonsByNode.clear();
        outcomeAudit.resetProgress();
        isAuditingOutcomes = false;
        sourceNode = directory.findUnconfirmedSource();
        long afterPosition = directory.findFetchedInput().orElse(Long.MAX_VALUE);
        fetchedRange =
                afterPosition < historyEndPosition ? new InputAudit.Range(afterPosition, historyEndPosition) : null;
        checksumRequestNanos = runtime.getNanoTime() + HASH_TIMEOUT_NANOS;
        if (fetchedRange == null) {
            historySources.clear();
        }
    }

    /** Must precede the execution of operations in (afterPosition, endPosition] from the history of node. */
    public void onHistoryFetched(int node, long afterPosition, long endPosition) {
        if (fetchedRange == null) {
            directory.markFetchedInput(afterPosition);
        }
        fetchedRange =
                new InputAudit.Range(fetchedRange == null ? afterPosition : fetchedRange.afterPosition(), endPosition);
        checksumRequestNanos = runtime.getNanoTime() + HASH_TIMEOUT_NANOS;
        historySources.set(node);
        isAuditingOutcomes = false;
        comparisonsByNode.clear();
    }

    /** Must follow the decision of operations in (afterPosition, endPosition] by a reply of the sibling node. */
    public void onOutcomesAdopted(int node, long afterPosition, long endPosition) {
        InputAudit.Range earlier = fetchedRange;
        if (earlier == null || afterPosition < earlier.afterPosition()) {
            directory.markFetchedInput(afterPosition);
        }
        fetchedRange = earlier == null
                ? new InputAudit.Range(afterPosition, endPosition)
                : new InputAudit.Range(
                        Math.min(afterPosition, earlier.afterPosition()), Math.max(endPosition, earlier.endPosition()));
        if (earlier == null) {
            isAuditingOutcomes = sourceNode.isEmpty();
            checksumRequestNanos = Long.MAX_VALUE;
        }
        historySources.set(node);
        comparisonsByNode.clear();
    }

    public boolean isPending() {
        return sourceNode.isPresent() || fetchedRange != null;
    }

    public boolean hasUnconfirmedSnapshot() {
        return sourceNode.isPresent();
    }

    /** Returns whether a sibling has contradicted a snapshot since this replica was last confirmed. */
    public boolean wasSnapshotContradicted() {
        return wasSnapshotContradicted;
    }

    /** Returns whether this replica's conflict with an outcome of node is independent of every other sibling's. */
    boolean mayVoteAgainst(int node) {
        return sourceNode.isEmpty() && (fetchedRange == null || historySources.get(node));
    }

    /** Records that node has another outcome, and returns whether that alone makes this replica rebuild. */
    boolean recordOutcomeConflict(int node) {
        hasOutcomeConflict = true;
        boolean mustRebuild = sourceNode.isPresent() && sourceNode.getAsInt() != node;
        wasSnapshotContradicted |= mustRebuild;
        return mustRebuild;
    }

    /** Returns whether to request the relays' input checksums: while a sibling differs, and once after a catch-up. */
    public boolean pollChecksumRequest() {
        if (fetchedRange != null && runtime.getNanoTime() >= checksumRequestNanos) {
            checksumRequestNanos = Long.MAX_VALUE;
            return true;
        }
        boolean isNeeded = hasOutcomeConflict || countSiblings(comparison -> !comparison.isEqual()) > 0;
        hasOutcomeConflict = false;
        return isNeeded;
    }

    /** The node's reports call this often enough, so it returns no deadline. */
    public void doWork(long nowNanos, InputAudit audit, History history, long decidedPosition) {
        boolean isVerified = isAuditingOutcomes
                && fetchedRange != null
                && outcomeAudit.pollVerification(fetchedRange, history, decidedPosition, nowNanos);
        if (!isPending() || nowNanos < nextPollNanos) {
            return;
        }
        nextPollNanos = nowNanos + POLL_INTERVAL_NANOS;
        if (isVerified) {
            confirmState();
            return;
        }
        isAuditingOutcomes = isAuditingOutcomes
                || (sourceNode.isEmpty() && fetchedRange != null && isInputVerified(fetchedRange, audit));
        listSiblings().forEach(this::requestStatus);
    }

    /** Handles the body of an OUTCOMES message, and returns false instead if it answers another request. */
    public boolean acceptOutcomes(ByteReader message) {
        boolean isReply = OutcomeAudit.isReply(message);
        if (isReply) {
            outcomeAudit.onOutcomes(message);
        }
        return isReply;
    }

    /** Throws {@link CorruptDataException} if the replica must rebuild. A confirmation must be pending. */
    public void compareHashes(int node, SiblingStatus status, List<ReplicaReport.Hash> ownHashes) {
        List<ReplicaReport.Hash> siblingHashes = status.report().hashes();
        List<ReplicaReport.Hash> contradictions = siblingHashes.stream()
                .filter(hash -> ownHashes.stream().anyMatch(hash::contradicts))
                .toList();
        if (contradictions.isEmpty()
                && ownHashes.stream().filter(this::coversCopiedState).noneMatch(siblingHashes::contains)) {
            return;
        }
        List<Integer> siblings = listSiblings();
        comparisonsByNode.put(node, new Comparison(node, status, contradictions));
        comparisonsByNode.keySet().retainAll(siblings);
        if (countSiblings(Comparison::isEqual) == siblings.size()
                || countSiblings(other -> other.isEqual() && other.isConfirmed()) >= INDEPENDENT_COUNT) {
            confirmState();
        } else if (sourceNode.isPresent()) {
            checkSnapshot(sourceNode.getAsInt());
        } else {
            requireNotOutvoted();
        }
    }

    private void checkSnapshot(int source) {
        for (Comparison comparison : List.copyOf(comparisonsByNode.values())) {
            if (comparison.isEqual()) {
                continue;
            }
            if (comparison.node == source
                    && comparison.isConfirmed()
                    && countSiblings(other -> other.isEqual() && other.isConfirmed()) > 0) {
                confirmState();
                return;
            }
            // Of equal copies that differ from their source, one keeps its state while the others execute the history.
            if (comparison.node != source
                    || countSiblings(other -> other.isEqual()
                                    && other.node > runtime.getSelf().index())
                            > 0) {
                wasSnapshotContradicted = true;
                throw new CorruptDataException(
                        "the state hash of a copied snapshot differs from another replica's at position="
                                + comparison.contradictions.getFirst().position());
            }
        }
    }

    /** Applies the relays' rule, because they do not get this replica's hashes. */
    private void requireNotOutvoted() {
        List<ReplicaReport.Hash> votes = comparisonsByNode.values().stream()
                .filter(Comparison::isConfirmed)
                .flatMap(comparison -> comparison.contradictions.stream())
                .toList();
        for (ReplicaReport.Hash vote : votes) {
            if (Collections.frequency(votes, vote) >= INDEPENDENT_COUNT) {
                throw new CorruptDataException(
                        "the state hash at position=" + vote.position() + " differs from two other replicas'");
            }
        }
    }

    /** If the siblings with other hashes have the same operations in range, those are not the cause of the difference. */
    private boolean isInputVerified(InputAudit.Range range, InputAudit audit) {
        long differingCount = countSiblings(other -> !other.isEqual());
        InputChecksum own = differingCount == 0
                ? null
                : audit.pollChecksum(runtime.getSelf().index(), range);
        return audit.isVerified(range)
                || (own != null
                        && differingCount
                                == countSiblings(
                                        other -> !other.isEqual() && own.equals(other.status.inputChecksum())));
    }

    /** The position of an ACCOUNTS hash is the first that it does not cover. */
    private boolean coversCopiedState(ReplicaReport.Hash hash) {
        long endPosition = fetchedRange == null ? 0 : fetchedRange.endPosition();
        return switch (hash.scope()) {
            case OUTCOMES -> false;
            case OUTCOMES_AND_ACCOUNTS -> hash.position() >= endPosition;
            case ACCOUNTS -> hash.position() > endPosition;
        };
    }

    private void requestStatus(int node) {
        var request = new ByteWriter().writeByte(MessageType.FETCH_POSITION).writeVarint(ledger);
        Comparison comparison = comparisonsByNode.get(node);
        if (fetchedRange != null && comparison != null && !comparison.isEqual()) {
            request.writeVarint(fetchedRange.afterPosition()).writeVarint(fetchedRange.endPosition());
        }
        Link link = peers.getLink(node);
        if (link.getQueuedBytes() < SiblingPositions.MAX_QUEUED_BYTES) {
            link.send(request);
        }
    }

    private void confirmState() {
        directory.confirmCopy();
        runtime.log(
                Level.INFO,
                sourceNode.isPresent() ? "snapshot_confirmed" : "fetched_history_confirmed",
                "ledger",
                runtime.getCluster().ledgers().get(ledger));
        sourceNode = OptionalInt.empty();
        fetchedRange = null;
        wasSnapshotContradicted = false;
        historySources.clear();
        comparisonsByNode.clear();
    }

    private long countSiblings(Predicate<Comparison> isCounted) {
        return comparisonsByNode.values().stream().filter(isCounted).count();
    }

    private List<Integer> listSiblings() {
        return SiblingPositions.findSiblings(runtime, ledger).stream()
                .map(NodeConfig::index)
                .toList();
    }
}
