package com.hexmoor.server.bootstrap;

import com.hexmoor.client.Sockets;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.MalformedDataException;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.ClusterFiles;
import com.hexmoor.server.cluster.Layout;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.cluster.SettingKeys;
import com.hexmoor.server.cluster.Settings;
import com.hexmoor.server.gateway.http.HttpApi;
import com.hexmoor.server.monitoring.ControlClient;
import com.hexmoor.server.monitoring.ControlServer;
import com.hexmoor.server.monitoring.OperationsRoutes;
import com.hexmoor.server.monitoring.TokenChecker;
import com.hexmoor.server.process.EventLog;
import com.hexmoor.server.process.NetworkNamespace;
import com.hexmoor.server.process.NodeLoop;
import com.hexmoor.server.process.SoftHeapLimit;
import com.hexmoor.server.process.ThreadedBackgroundQueue;
import com.hexmoor.server.process.ThreadedWorkerPool;
import com.hexmoor.server.process.archive.Archives;
import com.hexmoor.server.process.disk.DataDirectory;
import com.hexmoor.server.process.http.HttpConnection;
import com.hexmoor.server.process.http.HttpResources;
import com.hexmoor.server.process.http.HttpRoutes;
import com.hexmoor.server.process.metrics.MetricRegistry;
import com.hexmoor.server.process.metrics.ProcessMetrics;
import com.hexmoor.server.process.net.BufferBudget;
import com.hexmoor.server.process.net.ClientConnector;
import com.hexmoor.server.process.net.ConnectionLimits;
import com.hexmoor.server.process.net.ConnectionTable;
import com.hexmoor.server.process.net.InProcessLink;
import com.hexmoor.server.process.net.LinkPurpose;
import com.hexmoor.server.process.net.ManagedLink;
import com.hexmoor.server.process.net.Transport;
import com.hexmoor.server.process.tls.TlsContexts;
import com.hexmoor.server.rpc.handshake.Membership;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.ClientContention;
import com.hexmoor.server.runtime.Disk;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.Node;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.WorkerPool;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The production runtime of one node: real time, sockets, files and threads. */
final class NodeProcess implements NodeRuntime, ManagedLink.Listener {
    private static final long FILE_POLL_MILLIS = 1000;
    private static final long CLIENT_DRAIN_TIMEOUT_SECONDS = 5;

    private final ClusterConfig cluster;
    private final NodeConfig self;
    private final EventLog log;
    private final SoftHeapLimit softHeapLimit = new SoftHeapLimit();
    private final Consumer<Throwable> onFatalError;
    private final DataDirectory disk;
    private final @Nullable Archive archive;
    private final Map<String, Archive> archivesByUrl = new ConcurrentHashMap<>();
    private final Path clusterDirectory;
    private final WorkerPool workers;
    private final int ioThreadCount;
    private final Transport transport;
    private final NodeLoop loop;
    private final ControlClient control;
    private final MetricRegistry metrics = new MetricRegistry();

    /** Nodes draw session ids and token secrets from it. */
    private final RandomGenerator random = new SecureRandom();

    private final Membership membership;
    private final ConnectionTable connections;
    private final BufferBudget clientBudget;
    private final HttpResources httpResources;
    private final HttpLifecycle httpLifecycle;
    private final ScheduledExecutorService filePoller =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("configuration", true));
    private volatile ClientContention contention = ClientContention.HIGH;
    private final CompletableFuture<Void> removal = new CompletableFuture<>();
    private final CompletableFuture<Void> roleChange = new CompletableFuture<>();
    private final Layout startLayout;

    /** Set while a gateway has not bound its client port. */
    private volatile @Nullable Runnable clientPortBinder;

    /** @param onFatalError must stop the process, except in tests */
    NodeProcess(
            ClusterFiles files,
            ClusterConfig cluster,
            NodeConfig fileSelf,
            Path dataDirectory,
            EventLog log,
            Consumer<Throwable> onFatalError)
            throws IOException {
        this.cluster = cluster;
        this.log = log;
        this.onFatalError = onFatalError;
        disk = new DataDirectory(dataDirectory, cluster.clusterId(), fileSelf.id(), onFatalError);
        membership = new Membership(this, disk, cluster, fileSelf.id(), this::onClusterChanged);
        self = membership.getSelf();
        startLayout = membership.getCluster().layout();
        int coreCount = Runtime.getRuntime().availableProcessors();
        boolean isHostShared = cluster.findActiveNodes().stream()
                .anyMatch(
                        node -> node.index() != fileSelf.index() && node.host().equals(fileSelf.host()));
        ThreadCounts defaults = ThreadCounts.selectDefaults(self.role(), coreCount, isHostShared);
        workers = new ThreadedWorkerPool(
                self.role().hostsReplicas()
                        ? cluster.settings().getInt(SettingKeys.WORKERS, defaults.workerCount())
                        : 1);
        ioThreadCount = cluster.settings().getInt(SettingKeys.IO_THREADS, defaults.ioThreadCount());
        archive = Archives.openConfigured(cluster, files.directory());
        clusterDirectory = files.directory();
        transport = new Transport(files, cluster, fileSelf, ioThreadCount, log, onFatalError);
        transport.setCluster(membership.getCluster());
        loop = transport.getLoop();
        control = new ControlClient(transport);
        Settings settings = cluster.settings();
        boolean isGateway = self.role() == Role.GATEWAY;
        ConnectionLimits limits = transport.getLimits();
        connections = new ConnectionTable(
                isGateway ? limits.getMaxClientCount(cluster.nodes().size()) : limits.getMaxMonitoringCount());
        clientBudget = new BufferBudget(settings.getInt(
                SettingKeys.CLIENT_BUFFER_BYTES,
                Math.clamp(getMemoryBytes() / 4, (int) Math.min(48 << 20, getMemoryBytes() * 3 / 8), 1 << 30)));
        int maxBodyBytes = isGateway ? settings.get(SettingKeys.MAX_HTTP_BODY_BYTES) : 1024;
        httpResources = new HttpResources(clientBudget, maxBodyBytes, coreCount, () -> contention);
        httpLifecycle = new HttpLifecycle(transport, httpResources);
    }

    /** Binds all ports but that of {@link #acceptClients}, and then creates the node on its thread. */
    void start(Function<NodeRuntime, Node> nodeFactory) {
        ClientConnector connector = InProcessLink.createConnector(loop, this);
        var tokens = new TokenChecker(transport, self, connector, membership::isTokenLeaseExpired, control);
        var controlServer = new ControlServer(transport, this::getStatus, tokens, membership::isTokenRevoked);
        transport.listenForNodes(purpose -> purpose == LinkPurpose.CONTROL ? controlServer : this);
        listenForClients(
                connector, new OperationsRoutes(transport, self.index(), this::getStatus, metrics, tokens, control));
        log(
                Level.INFO,
                "node_starting",
                "role",
                self.role().getName(),
                "address",
                self.formatAddress(self.port()),
                "workers",
                workers.getWorkerCount(),
                "io_threads",
                ioThreadCount,
                "heap_bytes",
                getMemoryBytes(),
                "transport",
                Sockets.getTransportName(),
                "tls",
                TlsContexts.selectProvider(cluster.settings()));
        loop.startWork(() -> {
            ProcessMetrics.registerAll(this, transport, this::getStatus);
            membership.setNode(nodeFactory.apply(this));
            httpLifecycle.startWhenReady(
                    () -> self.role() != Role.GATEWAY || getNode().getStatus().ready());
            var _ = filePoller.scheduleWithFixedDelay(
                    this::pollFiles, FILE_POLL_MILLIS, FILE_POLL_MILLIS, TimeUnit.MILLISECONDS);
            return membership::doWork;
        });
    }

    private void pollFiles() {
        transport.reloadKeys();
        Layout fileLayout = transport.readClusterFile().layout();
        loop.post(() -> membership.updateAddresses(fileLayout));
    }

    /** Binds a gateway's client port; until then it is not ready. Does nothing on other nodes. */
    void acceptClients() {
        Runnable binder = clientPortBinder;
        if (binder != null) {
            binder.run();
            clientPortBinder = null;
            log(Level.INFO, "accepting_clients");
        }
    }

    /** Returns the status of the node's logic, which ignores the client port. It blocks, so the node thread must not call it. */
    NodeStatus readNodeStatus() {
        return loop.compute(() -> getNode().getStatus()).join();
    }

    /** See {@link HttpLifecycle#leaveLoadBalancers}. It completes at once on a node that is no gateway. */
    CompletableFuture<Void> leaveLoadBalancers() {
        return self.role() == Role.GATEWAY
                ? httpLifecycle.leaveLoadBalancers(cluster.settings().get(SettingKeys.GATEWAY_STOP_DELAY_MILLIS))
                : CompletableFuture.completedFuture(null);
    }

    /** Asks the node to stop; the future completes after its last messages have been passed to the sockets. */
    CompletableFuture<Boolean> shutDown() {
        var stopped = new CompletableFuture<Boolean>();
        loop.post(() -> getNode().shutDown(() -> loop.scheduleFlush(() -> loop.post(() -> stopped.complete(true)))));
        return self.role() == Role.GATEWAY
                ? stopped.thenCompose(_ -> connections
                        .drainConnections()
                        .thenApply(_ -> true)
                        .completeOnTimeout(false, CLIENT_DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS))
                : stopped;
    }

    /** Closes the sockets and releases the data directory. */
    void close() throws IOException, InterruptedException {
        transport.close();
        filePoller.shutdownNow();
        disk.close();
    }

    ControlClient getControl() {
        return control;
    }

    NodeLoop getLoop() {
        return loop;
    }

    private void listenForClients(ClientConnector connector, OperationsRoutes operations) {
        boolean isGateway = self.role() == Role.GATEWAY;
        Map<EventLoop, HttpRoutes> routesByThread = new ConcurrentHashMap<>();
        transport.listenForHttp(connections, channel -> {
            HttpRoutes routes = routesByThread.computeIfAbsent(
                    channel.eventLoop(),
                    eventLoop -> operations.createRoutes(
                            isGateway
                                    ? httpLifecycle.deferUntilStarted(new HttpApi(connector, eventLoop), eventLoop)
                                    : HttpRoutes.NOT_FOUND));
            HttpConnection.install(channel, routes, httpResources, log);
        });
        if (startLayout.getRunningRole(self.index()) == Role.GATEWAY) {
            clientPortBinder = () -> transport.listenForClients(connections, clientBudget, this);
        }
    }

    /** Returns a future that completes when this node learns that it has been removed from the cluster. */
    CompletableFuture<Void> getRemoval() {
        return removal;
    }

    /** Returns a future that completes when the layout needs another process for this node. */
    CompletableFuture<Void> getRoleChange() {
        return roleChange;
    }

    private void onClusterChanged(ClusterConfig changed) {
        transport.setCluster(changed);
        if (changed.layout().requiresRestart(self.index(), startLayout)) {
            roleChange.complete(null);
        }
        if (changed.layout().isRemoved(getSelf().index())) {
            removal.complete(null);
        }
    }

    private Node getNode() {
        return membership;
    }

    private NodeStatus getStatus() {
        NodeStatus status = getNode().getStatus();
        if (!status.ready() || (clientPortBinder == null && !httpLifecycle.isStopping())) {
            return status;
        }
        String problem = httpLifecycle.isStopping()
                ? "the gateway is shutting down"
                : "it is warming up, and accepts no client yet";
        return new NodeStatus(false, false, status.position(), List.of(), List.of(problem));
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        try {
            getNode().onMessage(link, message);
        } catch (MalformedDataException e) {
            if (link.getPeer() != Link.CLIENT) {
                throw e;
            }
            log(Level.DEBUG, "client_frame_malformed", "cause", e);
            link.close();
        }
    }

    @Override
    public void onClosed(Link link) {
        getNode().onClosed(link);
    }

    @Override
    public ClusterConfig getCluster() {
        return membership.getCluster();
    }

    @Override
    public ClusterConfig readClusterFile() {
        return transport.readClusterFile();
    }

    @Override
    public NodeConfig getSelf() {
        return membership.getSelf();
    }

    @Override
    public void adoptLayout(Layout layout) {
        membership.adoptLayout(layout);
    }

    @Override
    public boolean isLayoutDisputed() {
        return membership.isLayoutDisputed();
    }

    @Override
    public void announceBranch(long branchId) {
        membership.announceBranch(branchId);
    }

    @Override
    public int getBranchCount() {
        return membership.getBranchCount();
    }

    @Override
    public boolean isLayoutConfirmed() {
        return membership.isLayoutConfirmed();
    }

    @Override
    public boolean hasPeerArchive(int peer) {
        return membership.hasPeerArchive(peer);
    }

    @Override
    public String getNetworkNamespaceId() {
        return NetworkNamespace.CURRENT_ID;
    }

    @Override
    public long getPeerLayoutVersion(Link link) {
        return membership.getPeerLayoutVersion(link);
    }

    @Override
    public long getNanoTime() {
        return NodeLoop.getNanoTime();
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public Link connect(int peer) {
        return membership.openLink(peer, false, this::connectToNode);
    }

    @Override
    public Link connectAsShadow(int peer) {
        return membership.openLink(peer, true, this::connectToNode);
    }

    private Link connectToNode(int nodeIndex) {
        return transport.connect(nodeIndex, LinkPurpose.NODE, this);
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public @Nullable Archive getArchive() {
        return archive;
    }

    @Override
    public Archive openArchive(String url) {
        return archivesByUrl.computeIfAbsent(url, _ -> Archives.openStore(url, cluster.clusterId(), clusterDirectory));
    }

    @Override
    public BackgroundQueue createBackgroundQueue(String name) {
        // No fresh transfer waits for a replica's background work, but every one for its node thread.
        return new ThreadedBackgroundQueue(name, !getSelf().role().hostsReplicas(), loop, onFatalError);
    }

    @Override
    public WorkerPool getWorkers() {
        return workers;
    }

    @Override
    public long getMemoryBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public void reportContention(ClientContention newContention) {
        contention = newContention;
    }

    @Override
    public void reportCacheBytes(long cacheBytes) {
        softHeapLimit.setCacheBytes(cacheBytes);
    }

    @Override
    public void log(Level level, String event, Object... fields) {
        log.log(level, event, fields);
    }

    @Override
    public void registerMetric(String name, String help, DoubleSupplier value, String... labels) {
        metrics.register(name, help, value, labels);
    }

    @Override
    public void removeMetrics(String label, String value) {
        metrics.remove(label, value);
    }
}
