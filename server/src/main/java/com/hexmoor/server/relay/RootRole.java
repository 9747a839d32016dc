package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.relay.evaluation.ChainSet;
import com.hexmoor.server.relay.evaluation.Evaluator;
import com.hexmoor.server.relay.evaluation.Exchange;
import com.hexmoor.server.relay.limits.LinkQueues;
import com.hexmoor.server.relay.limits.RelayLimits;
import com.hexmoor.server.relay.peers.PublicationQueue;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.relay.timing.RoundGate;
import com.hexmoor.server.relay.timing.TickPolicy;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Connects a root's evaluator to its leaves, and to the other zones' roots. The roots vote on multi-ledger outcomes, and
 * share the confirmed ones, so that a zone that lacks a replica's reads need not wait long.
 */
final class RootRole implements TreeRole {
    /** A healthy zone needs no shared outcome, so they go in few messages. */
    private static final long SHARING_INTERVAL_NANOS = 8_000_000;

    /** voterIndex is 0 or 1. It belongs to the root's zone, so a root and its substitute have one vote. */
    private record OtherRoot(int voterIndex, PublicationQueue sharedOutcomes) {}

    private static final class Leaf {

        final Link link;
        final SectionWriter output;
        final PublicationQueue deferred = new PublicationQueue();
        final Int2ObjectHashMap<ChainSet> chainsByPublisher = new Int2ObjectHashMap<>();

        boolean needsRestart = true;

        /** Whether the leaf has sent a message since the root's last votes. */
        boolean hasAnswered;

        Leaf(Link link) {
            this.link = link;
            output = new SectionWriter(link, MessageType.EXCHANGE);
        }
    }

    private final NodeRuntime runtime;
    private final Evaluator evaluator;
    private final RelayLimits limits;
    private final TickPolicy ticks;
    private final PeerLinks rootLinks;
    private final List<Leaf> leaves = new ArrayList<>();

    /** By node index. */
    private final Map<Integer, OtherRoot> otherRoots = new TreeMap<>();

    /** By the number of a replica that publishes to this relay. */
    private final Int2ObjectHashMap<ChainSet> chainsByPublisher = new Int2ObjectHashMap<>();

    private final IsolationDetector isolation;
    private boolean hasIsolationChanged;

    /** Opens once the root's own replicas and all of its leaves have answered. */
    private final RoundGate voteGate;

    /** Opens once the root has both sent and received votes, which confirms a round's outcomes. */
    private final RoundGate leafGate;

    private boolean isRoundAnswered;
    private boolean hasSentVotes;
    private boolean hasReceivedVotes;
    private long nextRootHeartbeatNanos;
    private long nextSharingNanos;
    private long nextHeartbeatNanos;
    private boolean sentFollowsLog;

    RootRole(NodeRuntime runtime, Evaluator evaluator, RelayLimits limits, TickPolicy ticks, PeerLinks rootLinks) {
        this.runtime = runtime;
        this.evaluator = evaluator;
        this.limits = limits;
        this.ticks = ticks;
        this.rootLinks = rootLinks;
        voteGate = new RoundGate(ticks);
        leafGate = new RoundGate(ticks);
        isolation = new IsolationDetector(runtime);
        onClusterChanged();
    }

    @Override
    public void onClusterChanged() {
        int ownZone = runtime.getSelf().zone();
        List<NodeConfig> roots = new RelayTree(runtime.getCluster()).findRoots();
        otherRoots.keySet().retainAll(roots.stream().map(NodeConfig::index).toList());
        for (NodeConfig root : roots) {
            if (root.zone() != ownZone) {
                int voterIndex = root.zone() < ownZone ? root.zone() : root.zone() - 1;
                otherRoots.computeIfAbsent(root.index(), _ -> new OtherRoot(voterIndex, new PublicationQueue()));
            }
        }
    }

    @Override
    public Exchange getExchange() {
        return evaluator;
    }

    @Override
    public void applyPublication(ReplicaPeer replica, Publication publication) {
        boolean isOwnResult =
                !isIsolated() && replica.isInZone(runtime.getSelf().zone());
        evaluator.applyPublication(
                isOwnResult ? publication : publication.withOrigin(replica.getOrigin()),
                chainsByPublisher.computeIfAbsent(replica.number, _ -> new ChainSet()),
                false);
    }

    @Override
    public void endPublication(ReplicaPeer replica) {
        ChainSet chains = chainsByPublisher.remove(replica.number);
        if (chains != null) {
            evaluator.discardChains(chains);
        }
    }

    @Override
    public void onRelayMessage(Link link, ByteReader message, long nowNanos) {
        OtherRoot root = otherRoots.get(link.getPeer());
        if (root == null) {
            // A relay of another zone is a replaced root that does not know it yet.
            if (runtime.getCluster().getPeer(link.getPeer()).zone()
                    == runtime.getSelf().zone()) {
                onLeafMessage(getOrAddLeaf(link), message, nowNanos);
            }
            return;
        }
        SectionWriter.decodeSections(message, (kind, subject, body) -> {
            switch (kind) {
                case FeedProtocol.VOTES -> {
                    evaluator.proposals.addVotes(root.voterIndex, body);
                    hasReceivedVotes = true;
                }
                case FeedProtocol.PUBLISH -> root.sharedOutcomes.add(Publication.decode(subject, body), nowNanos);
                case FeedProtocol.STATUS -> {
                    if (body.readBoolean()) {
                        isolation.onHeartbeat(
                                runtime.getCluster().getPeer(link.getPeer()).zone(), nowNanos);
                    }
                }
                default -> throw new IllegalStateException("unknown section kind=" + kind + " from another root");
            }
        });
    }

    private static void onLeafMessage(Leaf leaf, ByteReader message, long nowNanos) {
        leaf.hasAnswered = true;
        SectionWriter.decodeSections(message, (kind, publisher, body) -> {
            switch (kind) {
                case FeedProtocol.PUBLISH -> leaf.deferred.add(Publication.decode(publisher, body), nowNanos);
                case FeedProtocol.PUBLISH_COPY -> leaf.deferred.add(Publication.decodeCopy(publisher, body), nowNanos);
                case FeedProtocol.ATTACH_LEAF -> {}
                default -> throw new IllegalStateException("unknown section kind=" + kind + " from a leaf");
            }
        });
    }

    @Override
    public boolean isIsolated() {
        return evaluator.isIsolated();
    }

    @Override
    public int getSilentZones() {
        return isolation.getSilentZones();
    }

    @Override
    public void applyDeferredResults(long headPosition) {
        long maxDeferredBytes = limits.deferredBytes() / (leaves.size() + otherRoots.size());
        for (int index = leaves.size() - 1; index >= 0; index--) {
            Leaf leaf = leaves.get(index);
            leaf.deferred.applyThrough(headPosition, publication -> applyLeafPublication(leaf, publication));
            if (!leaf.link.isOpen() || leaf.deferred.getByteCount() > maxDeferredBytes) {
                leaf.link.close();
                leaf.chainsByPublisher.values().forEach(evaluator::discardChains);
                leaves.remove(index);
                evaluator.hasLeaves = !leaves.isEmpty();
            }
        }
        for (OtherRoot root : otherRoots.values()) {
            root.sharedOutcomes.applyThrough(
                    headPosition, publication -> evaluator.applySharedOutcomes(publication.results()));
            root.sharedOutcomes.trimTo(maxDeferredBytes);
        }
    }

    @Override
    public boolean pollRestartRequest() {
        boolean isRequested = evaluator.pollRestartRequest() || hasIsolationChanged;
        hasIsolationChanged = false;
        if (isRequested) {
            leaves.forEach(leaf -> leaf.needsRestart = true);
            nextHeartbeatNanos = 0;
        }
        return isRequested;
    }

    @Override
    public long getLeadNanos(long position, long nowNanos) {
        long leadNanos = 0;
        for (OtherRoot root : otherRoots.values()) {
            leadNanos = Math.max(leadNanos, root.sharedOutcomes.getLeadNanos(position, nowNanos));
        }
        return leadNanos;
    }

    @Override
    public boolean hasLiveRoot(long nowNanos) {
        return true;
    }

    @Override
    public long getEvictedPosition() {
        return evaluator.table.getEvictedPosition();
    }

    @Override
    public void onRoundAnswered() {
        isRoundAnswered = true;
    }

    @Override
    public long sendOutput(boolean followsLog, long nowNanos) {
        boolean isIsolated = isolation.updateIsolation(followsLog, nowNanos);
        if (isIsolated != evaluator.isIsolated()) {
            chainsByPublisher.values().forEach(evaluator::discardChains);
            leaves.forEach(leaf -> leaf.chainsByPublisher.values().forEach(evaluator::discardChains));
            evaluator.setIsolated(isIsolated);
            hasIsolationChanged = true;
            runtime.log(Level.INFO, isIsolated ? "root_isolated" : "root_isolation_ended");
            return nowNanos;
        }
        if (nowNanos >= nextRootHeartbeatNanos) {
            nextRootHeartbeatNanos = nowNanos + FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
            sendToRoots(output -> output.addSection(FeedProtocol.STATUS, FeedProtocol.NO_SUBJECT)
                    .writeBoolean(followsLog));
        }
        long deadlineNanos = Math.min(sendVotes(nowNanos), shareOutcomes(ticks.getRoundTimeoutNanos(), nowNanos));
        return Math.min(Math.min(deadlineNanos, nextRootHeartbeatNanos), sendToLeaves(followsLog, nowNanos));
    }

    @Override
    public void close() {
        leaves.forEach(leaf -> leaf.link.close());
    }

    private Leaf getOrAddLeaf(Link link) {
        for (Leaf leaf : leaves) {
            if (leaf.link.equals(link)) {
                return leaf;
            }
        }
        var leaf = new Leaf(link);
        leaves.add(leaf);
        evaluator.hasLeaves = true;
        nextHeartbeatNanos = 0;
        return leaf;
    }

    private void applyLeafPublication(Leaf leaf, Publication publication) {
        ChainSet chains = leaf.chainsByPublisher.computeIfAbsent(publication.publisher(), _ -> new ChainSet());
        evaluator.applyPublication(publication, chains, true);
        if (publication.chainMode() == Publication.ChainMode.END) {
            leaf.chainsByPublisher.remove(publication.publisher());
        }
    }

    private long sendToLeaves(boolean followsLog, long nowNanos) {
        ResultStream results = evaluator.leafResults;
        if (hasSentVotes && (hasReceivedVotes || isIsolated())) {
            leafGate.open();
        }
        long dueNanos = results.isEmpty() ? nextHeartbeatNanos : Math.min(leafGate.getDueNanos(), nextHeartbeatNanos);
        if (nowNanos < dueNanos && followsLog == sentFollowsLog) {
            return dueNanos;
        }
        for (Leaf leaf : leaves) {
            leaf.output
                    .addSection(FeedProtocol.STATUS, FeedProtocol.NO_SUBJECT)
                    .writeBoolean(followsLog)
                    .writeVarint(getEvictedPosition())
                    .writeBoolean(isIsolated())
                    .writeVarint(getSilentZones());
            // The request follows the status, which says how the leaf must forward the restarted publications.
            if (leaf.needsRestart) {
                leaf.needsRestart = false;
                leaf.output.addSection(FeedProtocol.RESTART_PUBLICATIONS, FeedProtocol.NO_SUBJECT);
            }
            sendResults(leaf.output, results);
        }
        LinkQueues.enforceLimit(leaves, leaf -> leaf.link, limits.queuedBytes() / 2);
        if (!results.isEmpty()) {
            leafGate.onSent(ticks.getTreeIntervalNanos(), nowNanos);
            hasSentVotes = false;
            hasReceivedVotes = false;
        }
        nextHeartbeatNanos = nowNanos + FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
        sentFollowsLog = followsLog;
        results.clear();
        return nextHeartbeatNanos;
    }

    /** Waits delayNanos beyond the sharing interval, for votes whose packet the outcomes can share. */
    private long shareOutcomes(long delayNanos, long nowNanos) {
        if (evaluator.sharedOutcomes.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextSharingNanos + delayNanos) {
            return nextSharingNanos + delayNanos;
        }
        nextSharingNanos = nowNanos + SHARING_INTERVAL_NANOS;
        sendToRoots(output -> Publication.encodeRelayResults(output, evaluator.sharedOutcomes));
        evaluator.sharedOutcomes.clear();
        return Long.MAX_VALUE;
    }

    private long sendVotes(long nowNanos) {
        ResultStream votes = evaluator.proposals.unsentVotes;
        if (votes.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (isRoundAnswered && leaves.stream().allMatch(leaf -> leaf.hasAnswered)) {
            voteGate.open();
        }
        if (nowNanos < voteGate.getDueNanos()) {
            return voteGate.getDueNanos();
        }
        voteGate.onSent(ticks.getVoteIntervalNanos(), nowNanos);
        isRoundAnswered = false;
        leaves.forEach(leaf -> leaf.hasAnswered = false);
        hasSentVotes = true;
        sendToRoots(output -> votes.splitIntoParts(
                output.getMaxPayloadBytes(),
                part -> output.addSection(FeedProtocol.VOTES, FeedProtocol.NO_SUBJECT, part.getLength())
                        .writeBytes(part)));
        votes.clear();
        shareOutcomes(0, nowNanos);
        return Long.MAX_VALUE;
    }

    /** Skips the roots whose links are congested. */
    private void sendToRoots(Consumer<SectionWriter> writeSections) {
        for (int root : otherRoots.keySet()) {
            Link link = rootLinks.getLink(root);
            if (link.getQueuedBytes() < limits.queuedBytes() / 16) {
                var output = new SectionWriter(link, MessageType.EXCHANGE);
                writeSections.accept(output);
                output.flush();
            }
        }
    }

    private static void sendResults(SectionWriter output, ResultStream results) {
        Publication.encodeRelayResults(output, results);
        output.flush();
    }
}
