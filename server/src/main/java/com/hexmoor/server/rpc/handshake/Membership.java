package com.hexmoor.server.rpc.handshake;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.ForwardedLink;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.ShadowLink;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.schema.ClockReading;
import com.hexmoor.server.schema.CurrentLayout;
import com.hexmoor.server.schema.FetchLayout;
import com.hexmoor.server.schema.HandshakeDetails;
import com.hexmoor.server.schema.ShadowEndpoints;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Wraps a node's logic, and exchanges handshakes and layouts with its peers. Layouts spread along the links that exist anyway: a
 * node that gets a handshake with a newer version defers that link's messages until it has fetched the layout. Only the
 * sequencers introduce a version, after they have committed it, and only a confirmed layout spreads.
 */
public final class Membership implements Node {

    /** How long the open links of a removed node still carry its messages, so that it can finish its requests. */
    private static final long DRAIN_NANOS = 10_000_000_000L;

    private final NodeRuntime runtime;
    private final NodeLayout current;
    private final FixedSettings fixedSettings;
    private final Consumer<ClusterConfig> onChanged;
    private final Map<Link, LinkState> links = new LinkedHashMap<>();
    private final LinkRefusals refusals;
    private final Map<Integer, Boolean> hasArchiveByPeer = new ConcurrentHashMap<>();
    private final BranchAnnouncements branches = new BranchAnnouncements();
    private @Nullable Node node;

    private boolean hasSeenEarlierLayout;
    private boolean isReleaseDue;

    /**
     * Loads the stored layout from disk, which replaces that of fileConfig.
     *
     * @param onChanged receives each later configuration before the node does
     */
    public Membership(
            NodeRuntime runtime,
            Disk disk,
            ClusterConfig fileConfig,
            String selfId,
            Consumer<ClusterConfig> onChanged) {
        this.runtime = runtime;
        refusals = new LinkRefusals(runtime);
        fixedSettings = FixedSettings.of(fileConfig.settings());
        this.onChanged = onChanged;
        current = new NodeLayout(runtime, disk, fileConfig, selfId);
    }

    /** Thread-safe, like {@link #getSelf}. */
    public ClusterConfig getCluster() {
        return current.getCluster();
    }

    public NodeConfig getSelf() {
        return current.getSelf();
    }

    public void setNode(Node newNode) {
        node = newNode;
    }

    public Node getNode() {
        return Objects.requireNonNull(node, "the node's constructor has not returned");
    }

    /** Opens a link from this node or its shadow to peer, which may be a shadow, and sends the handshake. */
    public Link openLink(int peer, boolean isFromShadow, IntFunction<Link> connectToNode) {
        Link connection = connectToNode.apply(NodeConfig.toNodeIndex(peer));
        LinkState state = addLink(connection);
        state.isKnownToNode = true;
        if (isFromShadow || NodeConfig.isShadow(peer)) {
            state.nodeLink = new ShadowLink(connection, isFromShadow, NodeConfig.isShadow(peer));
            connection.send(SchemaMessages.encodeMessage(ShadowEndpoints.newBuilder()
                    .setIsSenderShadow(isFromShadow)
                    .setIsReceiverShadow(NodeConfig.isShadow(peer))
                    .build()));
        }
        return state.nodeLink;
    }

    /**
     * Adopts the addresses in fileLayout, the current content of cluster.toml. Relay routes depend on them, so a running node
     * must agree with one that starts now.
     */
    public void updateAddresses(Layout fileLayout) {
        ClusterConfig previous = getCluster();
        if (current.updateAddresses(fileLayout)) {
            runtime.log(Level.INFO, "addresses_changed");
            onChanged.accept(getCluster());
            getNode().onClusterChanged(previous);
        }
    }

    /** See {@link NodeRuntime#adoptLayout}. */
    public void adoptLayout(Layout next) {
        if (!current.adoptLayout(next)) {
            return;
        }
        isReleaseDue = true;
        if (next.version() > 0) {
            runtime.log(Level.INFO, "layout_changed", "version", next.version());
        }
        onChanged.accept(getCluster());
        new LinkedHashMap<>(links).forEach((link, state) -> {
            sendHandshake(link);
            // Each link is checked against the new layout, because a peer's edited file can have the version that the
            // sequencers have now given to another layout.
            String conflict =
                    state.peerHandshake == null ? null : current.getHandshake().findConflict(state.peerHandshake);
            if (conflict != null) {
                refusals.refuseLink(link, conflict);
            }
            if (next.isRemoved(link.getPeer())) {
                state.expiryNanos = Math.min(state.expiryNanos, runtime.getNanoTime() + DRAIN_NANOS);
            }
        });
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (link.getPeer() == Link.CLIENT) {
            getNode().onMessage(link, message);
        } else {
            LinkState state = links.get(link);
            routeMessage(link, state == null ? addLink(link) : state, message);
        }
    }

    @Override
    public void onClosed(Link link) {
        LinkState state = links.remove(link);
        if (state == null || state.isKnownToNode) {
            getNode().onClosed(state == null ? link : state.nodeLink);
        }
    }

    @Override
    public long doWork(long nowNanos) {
        if (isReleaseDue) {
            deliverDeferredMessages();
        }
        return getNode().doWork(nowNanos);
    }

    @Override
    public NodeStatus getStatus() {
        NodeStatus status = getNode().getStatus();
        boolean lacksArchive = !hasArchive() && links.values().stream().anyMatch(state -> state.peerHasArchive);
        List<String> refusalProblems = refusals.listProblems();
        boolean isDisputed = isLayoutDisputed();

        if (refusalProblems.isEmpty() && !isDisputed && !lacksArchive) {
            return status;
        }
        var problems = new ArrayList<String>();
        if (isDisputed) {
            problems.add("its cluster.toml has layout_version=" + current.getVersion()
                    + ", which no peer knows to be committed; if the file was edited, undo the edit");
        }
        problems.addAll(refusalProblems);
        if (lacksArchive) {
            problems.add("it has no archive_url although other nodes have one, so it takes no part in the backup");
        }
        problems.addAll(status.problems());

        return new NodeStatus(
                status.ready() && !isDisputed,
                status.leader(),
                status.position(),
                status.replicas(),
                problems,
                status.warnings(),
                status.diskDaysLeft());
    }

    @Override
    public boolean isTokenRevoked(String hash) {
        return getNode().isTokenRevoked(hash);
    }

    @Override
    public boolean isTokenLeaseExpired() {
        return getNode().isTokenLeaseExpired();
    }

    @Override
    public void shutDown(Runnable onStopped) {
        getNode().shutDown(onStopped);
    }

    /** See {@link NodeRuntime#getPeerLayoutVersion}. */
    public long getPeerLayoutVersion(Link link) {
        LinkState state = links.get(ShadowLink.getConnection(link));
        return state == null ? 0 : state.getPeerLayoutVersion();
    }

    /** See {@link NodeRuntime#hasPeerArchive}. */
    public boolean hasPeerArchive(int peer) {
        return hasArchiveByPeer.getOrDefault(peer, false);
    }

    /** See {@link NodeRuntime#announceBranch}. */
    public void announceBranch(long branchId) {
        if (branches.announceId(branchId)) {
            List.copyOf(links.keySet()).forEach(this::sendHandshake);
        }
    }

    /** See {@link NodeRuntime#getBranchCount}. */
    public int getBranchCount() {
        return branches.getHeardCount();
    }

    /** See {@link NodeRuntime#isLayoutConfirmed}. */
    public boolean isLayoutConfirmed() {
        return current.isConfirmed();
    }

    /** See {@link NodeRuntime#isLayoutDisputed}. */
    public boolean isLayoutDisputed() {
        return !current.isConfirmed() && hasSeenEarlierLayout;
    }

    private LinkState addLink(Link link) {
        var state = new LinkState(link);
        state.expiryNanos = current.getLayout().isRemoved(link.getPeer()) ? 0 : Long.MAX_VALUE;
        links.put(link, state);
        sendHandshake(link);
        return state;
    }

    private void sendHandshake(Link link) {
        HandshakeDetails details = HandshakeDetails.newBuilder()
                .setIsLayoutConfirmed(current.isConfirmed())
                .setHasArchive(hasArchive())
                .setRestoredPosition(current.getRestoredPosition())
                .addAllBranchIds(branches.listAnnouncedIds())
                .setFixedSettings(SchemaMessages.toField(fixedSettings.encode(new ByteWriter())))
                .build();
        link.send(SchemaMessages.appendBody(
                details, current.getHandshake().encode(MessageType.HANDSHAKE.startMessage())));
    }

    private boolean hasArchive() {
        return !getCluster().settings().get(SettingKeys.ARCHIVE_URL).isEmpty();
    }

    private void routeMessage(Link link, LinkState state, ByteReader message) {
        MessageType type = MessageType.peek(message);
        if (isExpired(state) && type != MessageType.FETCH_LAYOUT) {
            // The link stays open, so that the removed node can fetch the layout and stop.
            return;
        }
        switch (type) {
            case HANDSHAKE -> onHandshake(link, state, skipType(message));
            case ENDPOINTS -> {
                ShadowEndpoints ends = SchemaMessages.parseBody(ShadowEndpoints.parser(), skipType(message));
                state.nodeLink = new ShadowLink(link, ends.getIsReceiverShadow(), ends.getIsSenderShadow());
            }
            case FETCH_LAYOUT -> {
                if (current.isConfirmed()) {
                    MessageFragments.sendMessage(
                            link,
                            SchemaMessages.encodeMessage(CurrentLayout.newBuilder()
                                    .setLayout(ByteString.copyFrom(
                                            current.getLayout().toBytes()))
                                    .build()));
                }
            }
            case LAYOUT ->
                onLayout(
                        link,
                        Layout.decode(SchemaMessages.readField(
                                SchemaMessages.parseBody(CurrentLayout.parser(), skipType(message))
                                        .getLayout())));
            case FETCH_CLOCK ->
                link.send(SchemaMessages.encodeMessage(ClockReading.newBuilder()
                        .setEpochMillis(runtime.getEpochMillis())
                        .build()));
            case FRAGMENT -> {
                ByteReader whole = state.fragments.addFragment(skipType(message));
                if (whole != null) {
                    routeMessage(link, state, whole);
                }
            }
            default -> onNodeMessage(state, message);
        }
    }

    private void onNodeMessage(LinkState state, ByteReader message) {
        if (!state.deferIfAhead(message, current.getVersion())) {
            deliverMessage(state, message);
        }
    }

    private boolean isExpired(LinkState state) {
        return state.expiryNanos != Long.MAX_VALUE && runtime.getNanoTime() > state.expiryNanos;
    }

    private void deliverMessage(LinkState state, ByteReader message) {
        switch (MessageType.peek(message)) {
            case FORWARD ->
                forwardMessage(state.nodeLink.getPeer(), skipType(message).readVarintAsInt(), message);
            case FORWARDED ->
                getNode()
                        .onMessage(
                                new ForwardedLink(
                                        state.nodeLink, skipType(message).readVarintAsInt()),
                                message);
            default -> {
                state.isKnownToNode = true;
                getNode().onMessage(state.nodeLink, message);
            }
        }
    }

    /** Uses the newest link with target, and drops message if there is none that can take it. */
    private void forwardMessage(int source, int target, ByteReader message) {
        links.values().stream()
                .map(state -> state.nodeLink)
                .filter(link -> link.getPeer() == target && link.isOpen())
                .reduce((_, newer) -> newer)
                .ifPresent(link -> ForwardedLink.forwardMessage(link, source, message));
    }

    private void onHandshake(Link link, LinkState state, ByteReader message) {
        Handshake peer = Handshake.decode(message);
        String conflict = current.getHandshake().findConflict(peer);
        if (conflict != null) {
            refusals.refuseLink(link, conflict);
            return;
        }
        HandshakeDetails details = SchemaMessages.parseBody(HandshakeDetails.parser(), message);
        String difference = FixedSettings.decode(SchemaMessages.readField(details.getFixedSettings()))
                .findDifference(fixedSettings);
        if (details.hasRestoredPosition() && details.getRestoredPosition() != current.getRestoredPosition()) {
            difference = "restored_position=%d instead of %d"
                    .formatted(details.getRestoredPosition(), current.getRestoredPosition());
        }
        if (difference != null) {
            refusals.refuseLink(
                    link,
                    "it has " + difference + ", but that setting must be the same on every node and cannot change");
            return;
        }
        state.peerHasArchive = details.getHasArchive();
        hasArchiveByPeer.put(link.getPeer(), state.peerHasArchive);
        state.peerHandshake = peer;
        branches.addHeardIds(details.getBranchIdsList());
        if (isSequencer(link.getPeer()) && !isSequencer(getSelf().index()) && details.getBranchIdsCount() > 0) {
            announceBranch(details.getBranchIdsList().getLast());
        }
        hasSeenEarlierLayout |= peer.layoutVersion() < current.getVersion();
        if (peer.layoutVersion() == current.getVersion() && details.getIsLayoutConfirmed()) {
            adoptLayout(current.getLayout());
        }
        if (peer.layoutVersion() > current.getVersion()) {
            link.send(SchemaMessages.encodeMessage(FetchLayout.getDefaultInstance()));
        } else {
            refusals.removeRefusal(link.getPeer());
        }
    }

    /** A node of a later layout counts as none until its next handshake. */
    private boolean isSequencer(int index) {
        List<NodeConfig> nodes = getCluster().nodes();
        return index < nodes.size() && nodes.get(index).role() == Role.SEQUENCER;
    }

    private void onLayout(Link source, Layout next) {
        if (next.version() > current.getVersion()) {
            if (!next.isExtensionOf(current.getLayout())) {
                refusals.refuseLink(source, current.getHandshake().describeDifference(Handshake.createFor(next)));
                return;
            }
            ClusterConfig previous = getCluster();
            adoptLayout(next);
            getNode().onClusterChanged(previous);
        }
        deliverDeferredMessages();
    }

    private void deliverDeferredMessages() {
        isReleaseDue = false;
        // The loop runs over a copy, because the node may open links while it handles a message.
        new LinkedHashMap<>(links).forEach((link, state) -> {
            for (ByteReader message; (message = state.pollDeferredMessage(current.getVersion())) != null; ) {
                deliverMessage(state, message);
            }
        });
    }

    private static ByteReader skipType(ByteReader message) {
        message.readByte();
        return message;
    }
}
