package com.hexmoor.server.rpc.handshake;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.FixedSettings;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.messages.ForwardedLink;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.ShadowLink;
import com.hexmoor.server.runtime.BackgroundQueue;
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
import java.util.ArrayDeque;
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
 * Wraps a node's logic, and holds its current layout. Layouts spread along the links that exist anyway: a node that gets
 * a handshake with a newer version holds that link's messages until it has fetched the layout. Only the sequencers
 * introduce a version, after they have committed it. A cluster.toml can be edited, so a node spreads the layout of its
 * file only once the log or a peer has confirmed it.
 */
public final class Membership implements Node {

    /** How long the open links of a removed node still carry its messages, so that it can finish its requests. */
    private static final long DRAIN_NANOS = 10_000_000_000L;

    private static final long MAX_DEFERRED_BYTES = 16 << 20;

    /** A message to forward is dropped if the link to its target has more unsent. */
    private static final long MAX_FORWARDING_QUEUE_BYTES = 1 << 20;

    private static final class LinkState {
        final MessageFragments fragments = new MessageFragments();
        final ArrayDeque<ByteReader> deferredMessages = new ArrayDeque<>(0);
        long deferredBytes;
        boolean peerHasArchive;

        @Nullable
        Handshake peerHandshake;

        long expiryNanos = Long.MAX_VALUE;

        /** The node learns of an accepted link only by its first message. */
        boolean isKnownToNode;

        /** The link as the node's logic sees it. */
        Link nodeLink;

        LinkState(Link connection) {
            nodeLink = connection;
        }

        long getPeerLayoutVersion() {
            return peerHandshake == null ? 0 : peerHandshake.layoutVersion();
        }
    }

    private final NodeRuntime runtime;
    private ClusterConfig fileConfig;
    private final FixedSettings fixedSettings;
    private final int selfIndex;
    private final LayoutStore store;
    private final Consumer<ClusterConfig> onChanged;
    private final Map<Link, LinkState> links = new LinkedHashMap<>();
    private final LinkRefusals refusals;
    private final Map<Integer, Boolean> hasArchiveByPeer = new ConcurrentHashMap<>();
    private @Nullable BackgroundQueue storeQueue;
    private @Nullable Node node;

    private Layout layout;

    /** Whether layout is the initial one, or is known to be committed. Only such a layout is stored. */
    private boolean isConfirmed;

    private boolean hasSeenEarlierLayout;
    private boolean isReleaseDue;
    private Handshake handshake;
    private volatile ClusterConfig cluster;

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
        this.fileConfig = fileConfig;
        fixedSettings = FixedSettings.of(fileConfig.settings());
        this.onChanged = onChanged;
        store = new LayoutStore(disk);
        Layout stored = store.loadLayout();
        layout = stored != null ? stored : fileConfig.layout();
        isConfirmed = stored != null || layout.version() == 0;
        handshake = Handshake.createFor(layout);
        cluster = fileConfig.withLayout(layout.withAddressesOf(fileConfig.layout()));
        selfIndex = layout.getNode(selfId).index();
    }

    /** Thread-safe, like {@link #getSelf}. */
    public ClusterConfig getCluster() {
        return cluster;
    }

    public NodeConfig getSelf() {
        return cluster.nodes().get(selfIndex);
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
        fileConfig = fileConfig.withLayout(fileLayout);
        ClusterConfig previous = cluster;
        Layout updated = layout.withAddressesOf(fileLayout);
        if (!updated.equals(previous.layout())) {
            cluster = fileConfig.withLayout(updated);
            runtime.log(Level.INFO, "addresses_changed");
            onChanged.accept(cluster);
            getNode().onClusterChanged(previous);
        }
    }

    /** See {@link NodeRuntime#adoptLayout}. */
    public void adoptLayout(Layout next) {
        if (next.version() < layout.version() || (next.version() == layout.version() && isConfirmed)) {
            return;
        }
        if (!next.isExtensionOf(layout)) {
            throw new IllegalStateException("the sequencers' log contradicts this node: "
                    + handshake.describeDifference(Handshake.createFor(next)));
        }
        saveLayout(next);
        layout = next;
        isConfirmed = true;
        isReleaseDue = true;
        handshake = Handshake.createFor(next);
        cluster = fileConfig.withLayout(next.withAddressesOf(fileConfig.layout()));
        runtime.log(Level.INFO, "layout_changed", "version", next.version());
        onChanged.accept(cluster);
        new LinkedHashMap<>(links).forEach((link, state) -> {
            sendHandshake(link);
            // A peer's edited file can have the version that the sequencers have now given to another layout.
            String conflict = state.peerHandshake == null ? null : handshake.findConflict(state.peerHandshake);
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
            problems.add("its cluster.toml has layout_version=" + layout.version()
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

    /** See {@link NodeRuntime#isLayoutDisputed}. */
    public boolean isLayoutDisputed() {
        return !isConfirmed && hasSeenEarlierLayout;
    }

    /** A node that restarted with an older layout could delete a replica that it has gained since, so that case blocks. */
    private void saveLayout(Layout next) {
        if (next.isRemoved(selfIndex)
                || !next.nodes().get(selfIndex).ledgers().equals(getSelf().ledgers())) {
            store.saveLayout(next);
            return;
        }
        if (storeQueue == null) {
            storeQueue = runtime.createBackgroundQueue("layout");
        }
        storeQueue.execute(() -> store.saveLayout(next), () -> {});
    }

    private LinkState addLink(Link link) {
        var state = new LinkState(link);
        state.expiryNanos = layout.isRemoved(link.getPeer()) ? 0 : Long.MAX_VALUE;
        links.put(link, state);
        sendHandshake(link);
        return state;
    }

    private void sendHandshake(Link link) {
        HandshakeDetails details = HandshakeDetails.newBuilder()
                .setIsLayoutConfirmed(isConfirmed)
                .setHasArchive(hasArchive())
                .setFixedSettings(SchemaMessages.toField(fixedSettings.encode(new ByteWriter())))
                .build();
        link.send(SchemaMessages.appendBody(details, handshake.encode(MessageType.HANDSHAKE.startMessage())));
    }

    private boolean hasArchive() {
        return !fileConfig.settings().get(SettingKeys.ARCHIVE_URL).isEmpty();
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
                if (isConfirmed) {
                    MessageFragments.sendMessage(
                            link,
                            SchemaMessages.encodeMessage(CurrentLayout.newBuilder()
                                    .setLayout(ByteString.copyFrom(layout.toBytes()))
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
            default -> onNodeMessage(link, state, message);
        }
    }

    private void onNodeMessage(Link link, LinkState state, ByteReader message) {
        if (state.getPeerLayoutVersion() <= layout.version() && state.deferredMessages.isEmpty()) {
            deliverMessage(state, message);
            return;
        }
        state.deferredMessages.add(message);
        state.deferredBytes += message.getRemaining();
        if (state.deferredBytes > MAX_DEFERRED_BYTES) {
            link.close();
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
                .filter(link -> link.getQueuedBytes() <= MAX_FORWARDING_QUEUE_BYTES)
                .ifPresent(link -> MessageFragments.sendMessage(
                        link,
                        MessageType.FORWARDED
                                .startMessage(new ByteWriter(message.getRemaining() + 8))
                                .writeVarint(source)
                                .writeBytes(message.getArray(), message.getOffset(), message.getRemaining())));
    }

    private void onHandshake(Link link, LinkState state, ByteReader message) {
        Handshake peer = Handshake.decode(message);
        String conflict = handshake.findConflict(peer);
        if (conflict != null) {
            refusals.refuseLink(link, conflict);
            return;
        }
        HandshakeDetails details = SchemaMessages.parseBody(HandshakeDetails.parser(), message);
        String difference = FixedSettings.decode(SchemaMessages.readField(details.getFixedSettings()))
                .findDifference(fixedSettings);
        if (difference != null) {
            refusals.refuseLink(
                    link,
                    "it has " + difference + ", but that setting must be the same on every node and cannot change");
            return;
        }
        state.peerHasArchive = details.getHasArchive();
        hasArchiveByPeer.put(link.getPeer(), state.peerHasArchive);
        state.peerHandshake = peer;
        hasSeenEarlierLayout |= peer.layoutVersion() < layout.version();
        if (peer.layoutVersion() == layout.version() && details.getIsLayoutConfirmed()) {
            adoptLayout(layout);
        }
        if (peer.layoutVersion() > layout.version()) {
            link.send(SchemaMessages.encodeMessage(FetchLayout.getDefaultInstance()));
        } else {
            refusals.removeRefusal(link.getPeer());
        }
    }

    private void onLayout(Link source, Layout next) {
        if (next.version() > layout.version()) {
            if (!next.isExtensionOf(layout)) {
                refusals.refuseLink(source, handshake.describeDifference(Handshake.createFor(next)));
                return;
            }
            ClusterConfig previous = cluster;
            adoptLayout(next);
            getNode().onClusterChanged(previous);
        }
        deliverDeferredMessages();
    }

    private void deliverDeferredMessages() {
        isReleaseDue = false;
        // The node may open links while it handles a message.
        new LinkedHashMap<>(links).forEach((link, state) -> {
            while (state.getPeerLayoutVersion() <= layout.version()
                    && !state.deferredMessages.isEmpty()
                    && link.isOpen()) {
                state.deferredBytes -= state.deferredMessages.getFirst().getRemaining();
                deliverMessage(state, state.deferredMessages.removeFirst());
            }
        });
    }

    private static ByteReader skipType(ByteReader message) {
        message.readByte();
        return message;
    }
}
