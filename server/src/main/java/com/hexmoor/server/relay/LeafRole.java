package com.hexmoor.server.relay;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.server.messages.FeedProtocol;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.Publication;
import com.hexmoor.server.messages.ResultStream;
import com.hexmoor.server.messages.SectionWriter;
import com.hexmoor.server.relay.evaluation.Exchange;
import com.hexmoor.server.relay.evaluation.ReadMerger;
import com.hexmoor.server.relay.limits.RelayLimits;
import com.hexmoor.server.relay.peers.PublicationQueue;
import com.hexmoor.server.relay.peers.ReplicaPeer;
import com.hexmoor.server.relay.timing.RoundGate;
import com.hexmoor.server.relay.timing.TickPolicy;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;

/** Connects a leaf's exchange to the root of its zone. */
final class LeafRole implements TreeRole {
    private final NodeRuntime runtime;
    private final ReadMerger merger;
    private final RelayLimits limits;
    private final TickPolicy ticks;
    private final RoundGate gate;
    private final PeerLinks links;
    private final int rootIndex;
    private final PublicationQueue deferred = new PublicationQueue();

    private Link link;
    private SectionWriter output;
    private boolean isRestartRequested;
    private boolean isRootIsolated;
    private int silentZones;
    private long rootLiveUntilNanos;
    private long rootEvictedPosition;

    LeafRole(NodeRuntime runtime, ReadMerger merger, RelayLimits limits, TickPolicy ticks, int rootIndex) {
        this.runtime = runtime;
        this.merger = merger;
        this.limits = limits;
        this.ticks = ticks;
        this.rootIndex = rootIndex;
        gate = new RoundGate(ticks);
        links = new PeerLinks(runtime);
        link = links.getLink(rootIndex);
        output = startOutput(link);
    }

    @Override
    public Exchange getExchange() {
        return merger;
    }

    @Override
    public void applyPublication(ReplicaPeer replica, Publication publication) {
        if (isRootIsolated || !replica.isInZone(runtime.getSelf().zone())) {
            merger.addParticipants(publication.results());
            publication.encodeCopy(output, replica.number, replica.getOrigin());
            return;
        }
        merger.applyPublication(publication.results());
        ResultStream results = merger.forwarded;
        if (!results.isEmpty() || publication.chainMode() != Publication.ChainMode.CONTINUE) {
            Publication.encode(output, replica.number, publication.position(), publication.chainMode(), results);
        }
    }

    @Override
    public void endPublication(ReplicaPeer replica) {
        Publication.encode(output, replica.number, 0, Publication.ChainMode.END, new ResultStream());
    }

    @Override
    public void onRelayMessage(Link from, ByteReader message, long nowNanos) {
        if (!from.equals(link)) {
            // The sender's layout is older, and has this relay as a root.
            return;
        }
        SectionWriter.decodeSections(message, (kind, subject, body) -> {
            switch (kind) {
                case FeedProtocol.STATUS -> {
                    rootLiveUntilNanos = body.readBoolean()
                            ? nowNanos + FeedProtocol.getSilenceTimeoutNanos(runtime.getCluster())
                            : 0;
                    rootEvictedPosition = body.readVarint();
                    isRootIsolated = body.readBoolean();
                    silentZones = body.readVarintAsInt();
                }
                case FeedProtocol.RESTART_PUBLICATIONS -> isRestartRequested = true;
                case FeedProtocol.PUBLISH -> deferred.add(Publication.decode(subject, body), nowNanos);
                default -> throw new IllegalStateException("unknown section kind=" + kind + " from the root relay");
            }
        });
    }

    @Override
    public void applyDeferredResults(long headPosition) {
        deferred.applyThrough(headPosition, publication -> merger.applyRootResults(publication.results()));
        deferred.trimTo(limits.deferredBytes());
    }

    @Override
    public boolean pollRestartRequest() {
        boolean wasRequested = isRestartRequested;
        isRestartRequested = false;
        return wasRequested;
    }

    @Override
    public long getLeadNanos(long position, long nowNanos) {
        return deferred.getLeadNanos(position, nowNanos);
    }

    @Override
    public boolean hasLiveRoot(long nowNanos) {
        return link.isOpen() && nowNanos < rootLiveUntilNanos;
    }

    @Override
    public long getEvictedPosition() {
        return Math.max(rootEvictedPosition, merger.table.getEvictedPosition());
    }

    @Override
    public void onRoundAnswered() {
        gate.open();
    }

    @Override
    public long sendOutput(boolean followsLog, long nowNanos) {
        if (!link.isOpen()) {
            rootLiveUntilNanos = 0;
            link = links.getLink(rootIndex);
            output = startOutput(link);
        }
        if (!output.hasOutput() && !merger.hasUnsentMerges() && merger.merges.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < gate.getDueNanos()) {
            return gate.getDueNanos();
        }
        gate.onSent(ticks.getTreeIntervalNanos(), nowNanos);
        merger.drainMerges();
        Publication.encodeRelayResults(output, merger.merges);
        merger.merges.clear();
        output.flush();
        if (link.getQueuedBytes() > limits.queuedBytes()) {
            link.close();
        }
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isIsolated() {
        return isRootIsolated;
    }

    @Override
    public int getSilentZones() {
        return silentZones;
    }

    @Override
    public void close() {
        link.close();
    }

    /** The root learns of a link by its first message. */
    private static SectionWriter startOutput(Link link) {
        var output = new SectionWriter(link, MessageType.EXCHANGE);
        output.addSection(FeedProtocol.ATTACH_LEAF, FeedProtocol.NO_SUBJECT);
        return output;
    }
}
