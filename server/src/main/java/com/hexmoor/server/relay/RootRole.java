package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.FeedProtocol;
import com.hexmoor.server.wire.MessageType;
import com.hexmoor.server.wire.Publication;
import com.hexmoor.server.wire.ResultStream;
import com.hexmoor.server.wire.SectionWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Connects a root's evaluator to its leaves, and to the other zones' roots. The roots share multi-ledger outcomes, so that
 * a zone that lacks a replica's reads need not wait long.
 */
final class RootRole implements TreeRole {
    /** A healthy zone needs no shared outcome, so they go in few messages. */
    private static final long SHARING_INTERVAL_NANOS = 8_000_000;

    /** How long a zone has to reach its own outcome, which gateways compare with the others', before it takes a shared one. */
    private static final long SHARED_OUTCOME_DELAY_NANOS = 100_000_000;

    private static final class Leaf {
        final Link link;
        final SectionWriter output;
        final PublicationQueue held = new PublicationQueue();
        final Int2ObjectHashMap<ChainSet> chainsByPublisher = new Int2ObjectHashMap<>();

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

    /** By the node index of another root. */
    private final Map<Integer, PublicationQueue> sharedOutcomes = new TreeMap<>();

    /** The shared outcomes whose positions this relay has reached. */
    private final PublicationQueue delayedOutcomes = new PublicationQueue();

    private long nextDelayedOutcomeNanos = Long.MAX_VALUE;
    private long nextSharingNanos;
    private long nextLeafTickNanos;
    private long nextHeartbeatNanos;
    private boolean sentFollowsLog;

    RootRole(NodeRuntime runtime, Evaluator evaluator, RelayLimits limits, TickPolicy ticks, PeerLinks rootLinks) {
        this.runtime = runtime;
        this.evaluator = evaluator;
        this.limits = limits;
        this.ticks = ticks;
        this.rootLinks = rootLinks;
        new RelayTree(runtime.getCluster())
                .findRoots().stream()
                        .filter(root -> root.zone() != runtime.getSelf().zone())
                        .forEach(root -> sharedOutcomes.put(root.index(), new PublicationQueue()));
    }

    @Override
    public Exchange getExchange() {
        return evaluator;
    }

    @Override
    public void applyPublication(ReplicaPeer replica, Publication publication) {
        evaluator.applyPublication(publication, replica.chains, false);
    }

    @Override
    public void endPublication(ReplicaPeer replica) {
        evaluator.discardChains(replica.chains);
    }

    @Override
    public void onRelayMessage(Link link, ByteReader message, long nowNanos) {
        PublicationQueue shared = sharedOutcomes.get(link.getPeer());
        PublicationQueue queue = shared == null ? getOrAddLeaf(link).held : shared;
        SectionWriter.decodeSections(message, (kind, publisher, body) -> {
            if (kind == FeedProtocol.PUBLISH) {
                queue.add(Publication.decode(publisher, body), nowNanos);
            }
        });
    }

    @Override
    public void applyHeldResults(long headPosition) {
        long maxHeldBytes = limits.heldBytes() / (leaves.size() + sharedOutcomes.size() + 1);
        long nowNanos = runtime.getNanoTime();
        for (int index = leaves.size() - 1; index >= 0; index--) {
            Leaf leaf = leaves.get(index);
            leaf.held.applyThrough(headPosition, publication -> applyLeafPublication(leaf, publication));
            if (!leaf.link.isOpen() || leaf.held.getByteCount() > maxHeldBytes) {
                leaf.link.close();
                leaf.chainsByPublisher.values().forEach(evaluator::discardChains);
                leaves.remove(index);
                evaluator.hasLeaves = !leaves.isEmpty();
            }
        }
        for (PublicationQueue queue : sharedOutcomes.values()) {
            queue.applyThrough(headPosition, publication -> delayedOutcomes.add(publication, nowNanos));
            queue.trimTo(maxHeldBytes);
        }
        nextDelayedOutcomeNanos = delayedOutcomes.applyOlderThan(
                SHARED_OUTCOME_DELAY_NANOS,
                nowNanos,
                publication -> evaluator.applySharedOutcomes(publication.results()));
        delayedOutcomes.trimTo(maxHeldBytes);
    }

    @Override
    public boolean pollRestartRequest() {
        boolean isRequested = evaluator.pollRestartRequest();
        if (isRequested) {
            leaves.forEach(this::requestRestart);
        }
        return isRequested;
    }

    @Override
    public long getLeadNanos(long position, long nowNanos) {
        long leadNanos = 0;
        for (PublicationQueue queue : sharedOutcomes.values()) {
            leadNanos = Math.max(leadNanos, queue.getLeadNanos(position, nowNanos));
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
    public long sendOutput(boolean followsLog, long nowNanos) {
        long deadlineNanos = Math.min(sendToLeaves(followsLog, nowNanos), shareOutcomes(nowNanos));
        // A relay that has stopped following the log applies nothing, so a past deadline would make it spin.
        return nextDelayedOutcomeNanos > nowNanos ? Math.min(deadlineNanos, nextDelayedOutcomeNanos) : deadlineNanos;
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
        requestRestart(leaf);
        return leaf;
    }

    private void requestRestart(Leaf leaf) {
        leaf.output
                .addSection(FeedProtocol.SET_PUBLISHING, FeedProtocol.NO_SUBJECT)
                .writeBoolean(true);
        nextHeartbeatNanos = 0;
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
        long dueNanos = results.isEmpty() ? nextHeartbeatNanos : Math.min(nextLeafTickNanos, nextHeartbeatNanos);
        if (nowNanos < dueNanos && followsLog == sentFollowsLog) {
            return dueNanos;
        }
        for (Leaf leaf : leaves) {
            leaf.output
                    .addSection(FeedProtocol.STATUS, FeedProtocol.NO_SUBJECT)
                    .writeBoolean(followsLog)
                    .writeVarint(getEvictedPosition());
            sendResults(leaf.output, results);
        }
        LinkQueues.enforceLimit(leaves, leaf -> leaf.link, limits.queuedBytes() / 2);
        nextLeafTickNanos = nowNanos + (results.isEmpty() ? 0 : ticks.getTreeIntervalNanos());
        nextHeartbeatNanos = nowNanos + FeedProtocol.getHeartbeatIntervalNanos(runtime.getCluster());
        sentFollowsLog = followsLog;
        results.clear();
        return nextHeartbeatNanos;
    }

    private long shareOutcomes(long nowNanos) {
        if (evaluator.sharedOutcomes.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextSharingNanos) {
            return nextSharingNanos;
        }
        nextSharingNanos = nowNanos + SHARING_INTERVAL_NANOS;
        for (int root : sharedOutcomes.keySet()) {
            Link link = rootLinks.getLink(root);
            if (link.getQueuedBytes() < limits.queuedBytes() / 16) {
                sendResults(new SectionWriter(link, MessageType.EXCHANGE), evaluator.sharedOutcomes);
            }
        }
        evaluator.sharedOutcomes.clear();
        return Long.MAX_VALUE;
    }

    private static void sendResults(SectionWriter output, ResultStream results) {
        Publication.encodeRelayResults(output, results);
        output.flush();
    }
}
