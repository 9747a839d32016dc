package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.relay.evaluation.ChainSet;
import com.hexmoor.server.relay.evaluation.Evaluator;
import com.hexmoor.server.relay.evaluation.Exchange;
import com.hexmoor.server.relay.evaluation.ZoneVoter;
import com.hexmoor.server.relay.peers.LinkQueues;
import com.hexmoor.server.relay.peers.PublicationQueue;
import com.hexmoor.server.relay.peers.RelayLimits;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.scheduling.Scheduling;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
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

    /** An outcome whose vote was overwritten waits for a shared one. */
    private static final int MAX_VOTE_SLOTS = 1 << 17;

    private record OtherRoot(ZoneVoter voter, VotingLedgers.Receiver votingLedgers) {}

    private static final class Leaf {
        final VotingLedgers.Receiver votingLedgers = new VotingLedgers.Receiver();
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

    /** Without the evaluation of chains, each step of a dependency path would wait for its own vote. */
    private final boolean isVoting;

    /** By node index. */
    private final Map<Integer, OtherRoot> otherRoots = new TreeMap<>();

    private final VotingLedgers.Sender zoneVotingLedgers = new VotingLedgers.Sender();
    private BitSet servedVotingLedgers = new BitSet();
    private long nextVoteNanos;
    private long nextDelayedOutcomeNanos = Long.MAX_VALUE;
    private long nextSharingNanos;
    private long nextLeafTickNanos;
    private long nextHeartbeatNanos;
    private boolean sentFollowsLog;

    RootRole(NodeRuntime runtime, Evaluator evaluator, RelayLimits limits, TickPolicy ticks, PeerLinks rootLinks) {
        this.runtime = runtime;
        this.evaluator = evaluator;
        isVoting = evaluator.evaluates
                && Scheduling.readSetting(runtime.getCluster().settings()) == Scheduling.DEFERRED;
        this.limits = limits;
        this.ticks = ticks;
        this.rootLinks = rootLinks;
        new RelayTree(runtime.getCluster())
                .findRoots().stream()
                        .filter(root -> root.zone() != runtime.getSelf().zone())
                        .forEach(root -> sharedOutcomes.put(root.index(), new PublicationQueue()));
        int slotCount = Integer.highestOneBit((int) Math.min(limits.heldBytes() / 4 / Long.BYTES, MAX_VOTE_SLOTS));
        for (int root : sharedOutcomes.keySet()) {
            var voter = new ZoneVoter(slotCount);
            var votingLedgers = new VotingLedgers.Receiver();
            votingLedgers.assumeAllLedgers(runtime.getCluster(), runtime.getNanoTime());
            otherRoots.put(root, new OtherRoot(voter, votingLedgers));
            evaluator.quorum.otherZones.add(voter);
        }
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
        OtherRoot root = otherRoots.get(link.getPeer());
        PublicationQueue shared = sharedOutcomes.get(link.getPeer());
        PublicationQueue queue = shared == null ? getOrAddLeaf(link).held : shared;
        SectionWriter.decodeSections(message, (kind, publisher, body) -> {
            if (kind == FeedProtocol.PUBLISH) {
                queue.add(Publication.decode(publisher, body), nowNanos);
            } else if (kind == FeedProtocol.VOTES && root != null) {
                evaluator.quorum.addVotes(root.voter, body);
            } else if (kind == FeedProtocol.VOTING_LEDGERS) {
                VotingLedgers.Receiver receiver = root == null ? getOrAddLeaf(link).votingLedgers : root.votingLedgers;
                receiver.onSection(body, runtime.getCluster(), nowNanos);
                updateVoters(nowNanos);
            }
        });
    }

    @Override
    public void setVotingLedgers(BitSet ledgers, long nowNanos) {
        servedVotingLedgers = ledgers;
        updateVoters(nowNanos);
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
        deadlineNanos = Math.min(deadlineNanos, sendVotes(nowNanos));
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
        sendToRoots(output -> Publication.encodeRelayResults(output, evaluator.sharedOutcomes));
        evaluator.sharedOutcomes.clear();
        return Long.MAX_VALUE;
    }

    private long sendVotes(long nowNanos) {
        ResultStream votes = evaluator.quorum.unsentVotes;
        if (votes.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < nextVoteNanos) {
            return nextVoteNanos;
        }
        nextVoteNanos = nowNanos + ticks.getVoteIntervalNanos();
        sendToRoots(output -> votes.splitIntoParts(
                output.getMaxPayloadBytes(),
                part -> output.addSection(FeedProtocol.VOTES, FeedProtocol.NO_SUBJECT, part.getLength())
                        .writeBytes(part)));
        votes.clear();
        return Long.MAX_VALUE;
    }

    private void updateVoters(long nowNanos) {
        var ledgers = new BitSet();
        if (isVoting) {
            ledgers.or(servedVotingLedgers);
            leaves.forEach(leaf -> ledgers.or(leaf.votingLedgers.getLedgers(nowNanos)));
        }
        evaluator.quorum.setLedgers(evaluator.quorum.ownZone, ledgers);
        for (OtherRoot root : otherRoots.values()) {
            evaluator.quorum.setLedgers(root.voter, root.votingLedgers.getLedgers(nowNanos));
        }
        zoneVotingLedgers.setLedgers(sentFollowsLog ? ledgers : new BitSet());
        if (zoneVotingLedgers.isDue(nowNanos)) {
            evaluator.quorum.repeatDisputedVotes();
            sendToRoots(output -> zoneVotingLedgers.writeSection(output, runtime.getCluster(), nowNanos));
        }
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
