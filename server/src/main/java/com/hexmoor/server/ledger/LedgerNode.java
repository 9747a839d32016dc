package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.LedgerLists;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.files.DiskReserve;
import com.hexmoor.server.ledger.lifecycle.CapacityWarnings;
import com.hexmoor.server.ledger.lifecycle.NodeServices;
import com.hexmoor.server.ledger.lifecycle.ReadyList;
import com.hexmoor.server.ledger.lifecycle.RelayConnections;
import com.hexmoor.server.ledger.lifecycle.Replica;
import com.hexmoor.server.ledger.lifecycle.ReplicaHost;
import com.hexmoor.server.ledger.recovery.RetiredReplicas;
import com.hexmoor.server.ledger.recovery.SiblingStatus;
import com.hexmoor.server.ledger.shadow.HostingNode;
import com.hexmoor.server.ledger.shadow.ShadowHost;
import com.hexmoor.server.messages.AccountQuotas;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.MessageType;
import com.hexmoor.server.messages.ReplicaReport;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.messages.ShadowLink;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.NodeStatus;
import com.hexmoor.server.runtime.ObservedRuntime;
import com.hexmoor.server.schema.DurablePositions;
import com.hexmoor.server.schema.FetchLogEnd;
import com.hexmoor.server.schema.LogEnd;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A ledger or standby node. It hosts replicas, and connects them to the relays, the sequencers and each other. */
public final class LedgerNode implements HostingNode {
    private static final long HOUSEKEEPING_INTERVAL_NANOS = 1_000_000_000;
    private static final double MAX_MOVE_ACCOUNT_RATIO = 1 + 1.0 / AccountQuotas.RESERVE_DIVISOR;

    private final NodeRuntime runtime;
    private final NodeServices services;

    private final List<ReplicaHost> hosts = new ArrayList<>();
    private final @Nullable ReplicaHost[] hostsByLedger = new ReplicaHost[LedgerLists.MAX_LEDGER_COUNT];
    /** The hosts that wait for the others to release their heap. */
    private final List<ReplicaHost> unopenedHosts = new ArrayList<>();

    /** The sequencers that have answered since the start. Until a majority has, the layout may lack this node's ledgers. */
    private final BitSet answeringSequencers = new BitSet();

    private boolean isLayoutConfirmed;

    private final RelayConnections relays;
    private final ReadyList readyList;

    /** Null if this node is itself a shadow. */
    private final @Nullable ShadowHost shadow;

    private final CapacityWarnings warnings;
    private final RetiredReplicas retiredReplicas;
    private final long diskReserveBytes;
    private long freeDiskBytes = Long.MAX_VALUE;
    private long nextHousekeepingNanos;
    private long nextSampleNanos;

    public LedgerNode(NodeRuntime runtime) {
        this.runtime = runtime;
        readyList = new ReadyList(runtime);
        services = NodeServices.create(runtime, readyList::requestSweep);
        warnings = new CapacityWarnings(runtime.getArchive() != null);
        runtime.registerMetric(
                "hexmoor_account_heap_ratio",
                "The share in use of the heap for accounts; openings are refused at 1.",
                services.memory()::getAccountRatio);
        diskReserveBytes = DiskReserve.getBytes(runtime);
        openHosts();
        relays = new RelayConnections(runtime);
        retiredReplicas = new RetiredReplicas(runtime, services.siblings(), services.fileQueue());
        shadow = isShadow() ? null : new ShadowHost(runtime, this, services.memory(), LedgerNode::new);
    }

    @Override
    public List<ReplicaHost> getHosts() {
        return hosts;
    }

    @Override
    public boolean isLastCopy(int ledger, long nowNanos) {
        return relays.isLastCopy(ledger, nowNanos);
    }

    @Override
    public void onMessage(Link link, ByteReader message) {
        if (shadow != null && ShadowLink.endsAtLocalShadow(link)) {
            shadow.onMessage(link, message);
            return;
        }
        long nowNanos = runtime.getNanoTime();
        MessageType type = MessageType.read(message);
        if (type == MessageType.FEED) {
            relays.onFeed(link, message, nowNanos, (relay, kind, ledger, body) -> {
                getHost(ledger).onFeedSection(relay, kind, body, nowNanos);
                readyList.onFeedSection(ledger, kind);
            });
            return;
        }
        switch (type) {
            case COMMITTED_ROOTS -> {
                services.roots().onCommittedRoots(message);
                readyList.requestSweep();
            }
            case LOG_END -> {
                recordSequencerAnswer(link.getPeer());
                LogEnd reply = SchemaMessages.parseBody(LogEnd.parser(), message);
                hosts.forEach(host -> host.onLogEnd(link.getPeer(), reply.getRequestNanos(), reply.getLastPosition()));
                readyList.requestSweep();
            }
            default -> { // The sender's configuration may be older, and still place the ledger here.
                int ledger = message.readVarintAsInt();
                ReplicaHost host = hostsByLedger[ledger];
                if (host != null) {
                    host.onMessage(link, type, message, nowNanos);
                    readyList.requestWork(ledger);
                } else if (type == MessageType.POSITION) {
                    retiredReplicas.onStatus(link.getPeer(), ledger, SiblingStatus.decode(message));
                }
            }
        }
    }

    @Override
    public void onClosed(Link link) {
        // The sweep finds the closed links.
        readyList.requestSweep();
    }

    @Override
    public void onClusterChanged(ClusterConfig previous) {
        for (ReplicaHost host : List.copyOf(hosts)) {
            if (!runtime.getSelf().ledgers().contains(host.ledger)) {
                hosts.remove(host);
                unopenedHosts.remove(host);
                hostsByLedger[host.ledger] = null;
                if (isShadow()) {
                    host.closeHost(() -> {});
                    host.deleteFiles();
                } else {
                    host.closeHost(() -> {
                        retiredReplicas.addLedger(host.ledger);
                        nextHousekeepingNanos = 0;
                    });
                }
            }
        }
        retiredReplicas.excludeHostedLedgers();
        services.memory().updateShares();
        hosts.forEach(ReplicaHost::applyHeapShare);
        openHosts();
        relays.updateConfiguration();
        readyList.requestSweep();
        nextHousekeepingNanos = 0;
        if (shadow != null) {
            shadow.onClusterChanged();
        }
    }

    @Override
    public long doWork(long nowNanos) {
        long deadline = Math.min(relays.doWork(nowNanos), services.roots().doWork(nowNanos));
        openReplicasIfHeapIsFree();
        if (nowNanos >= nextHousekeepingNanos) {
            nextHousekeepingNanos = nowNanos + HOUSEKEEPING_INTERVAL_NANOS;
            freeDiskBytes = runtime.getDisk().getFreeBytes();
            if (!isShadow()) {
                sendDurablePositions();
            }
            requestLogEndIfNeeded();
            if (services.memory().getAccountRatio() > 1) {
                hosts.forEach(ReplicaHost::applyHeapShare);
            }

            if (isLayoutConfirmed && !runtime.isLayoutDisputed()) {
                retiredReplicas.pollVoters();
            }
            if (nowNanos >= nextSampleNanos) {
                nextSampleNanos = nowNanos + CapacityWarnings.SAMPLE_INTERVAL_NANOS;
                warnings.addSample(collectFigures());
            }
        }
        // Between the two thresholds, gateways refuse new work while the sequenced work finishes.
        boolean diskLow = freeDiskBytes < diskReserveBytes;
        boolean diskFull = freeDiskBytes < diskReserveBytes / 4;
        deadline = Math.min(deadline, readyList.runTurn(hosts, relays, nowNanos, diskLow, diskFull));
        deadline = Math.min(deadline, services.transfers().doWork(nowNanos));
        deadline = Math.min(deadline, addReports(runtime.getNanoTime()));
        relays.flush(nowNanos);
        if (shadow != null) {
            deadline = Math.min(deadline, shadow.doWork(runtime.getNanoTime()));
        }
        return Math.min(deadline, nextHousekeepingNanos);
    }

    @Override
    public NodeStatus getStatus() {
        var problems = new ArrayList<String>();
        long nowNanos = runtime.getNanoTime();
        hosts.forEach(host -> host.addProblems(problems, nowNanos));
        if (shadow != null) {
            shadow.addProblems(problems);
        }
        if (!isLayoutConfirmed) {
            problems.add("it waits for a majority of the sequencers to confirm which ledgers it hosts");
        }
        if (!relays.hasRelayForEveryLedger(nowNanos)) {
            problems.add("it waits for a relay that follows the log");
        }
        if (freeDiskBytes < diskReserveBytes) {
            problems.add("its disk is nearly full: free_bytes=" + freeDiskBytes + ", reserve=" + diskReserveBytes);
        }
        if (services.memory().isAboveAccountLimit()) {
            problems.add(
                    "it executes nothing, because its accounts fill the heap; raise heap_mebibytes, or move a ledger");
        }
        double diskDaysLeft = services.historyVolume().estimateDaysLeft();
        return new NodeStatus(
                freeDiskBytes >= diskReserveBytes
                        && isLayoutConfirmed
                        && !services.memory().isAboveAccountLimit()
                        && hosts.stream().allMatch(ReplicaHost::isReady),
                false,
                hosts.stream().mapToLong(ReplicaHost::getExecutedPosition).min().orElse(0),
                hosts.stream().map(ReplicaHost::getStatus).toList(),
                problems,
                warnings.listWarnings(
                        collectFigures(), diskDaysLeft, services.memory().getAccountRatio()),
                runtime.getArchive() == null ? Math.round(10 * diskDaysLeft) / 10.0 : null);
    }

    private List<CapacityWarnings.LedgerFigures> collectFigures() {
        return hosts.stream()
                .flatMap(host -> Stream.ofNullable(host.collectFigures()))
                .toList();
    }

    private void openHosts() {
        for (int ledger : runtime.getSelf().ledgers()) {
            if (hostsByLedger[ledger] == null) {
                var host = new ReplicaHost(
                        new ObservedRuntime(runtime, () -> readyList.requestWork(ledger)), ledger, services);
                hosts.add(host);
                hostsByLedger[ledger] = host;
                unopenedHosts.add(host);
            }
        }
        openReplicasIfHeapIsFree();
    }

    private void openReplicasIfHeapIsFree() {
        if (!unopenedHosts.isEmpty() && hosts.stream().noneMatch(ReplicaHost::isShrinking)) {
            unopenedHosts.forEach(ReplicaHost::openReplica);
            unopenedHosts.clear();
        }
    }

    private long addReports(long nowNanos) {
        return relays.addReportsIfDue(
                readyList.getProgress(),
                this::createReport,
                ledger -> getHost(ledger)
                        .findReplica()
                        .filter(_ -> !isShadow())
                        .map(replica -> replica.input.computeAllowance())
                        .orElse(HeapAllowance.UNKNOWN),
                nowNanos);
    }

    /** A shadow's smaller budgets must not limit the admission of a ledger whose replicas have returned. */
    private ReplicaReport createReport(int ledger) {
        ReplicaReport report = getHost(ledger).createReport(freeDiskBytes >= diskReserveBytes);
        return isShadow()
                ? new ReplicaReport(report.executedPosition(), report.serving(), false, List.of(), report.hashes())
                : report;
    }

    private boolean isShadow() {
        return NodeConfig.isShadow(runtime.getSelf().index());
    }

    private ByteWriter encodeDurablePositions(List<ReplicaHost> reportedHosts) {
        boolean lacksCapacity =
                freeDiskBytes < diskReserveBytes || services.memory().getAccountRatio() > MAX_MOVE_ACCOUNT_RATIO;
        var report = DurablePositions.newBuilder()
                .setAccountQuota(services.memory().getAccountCapacity())
                .setLacksCapacity(lacksCapacity || hosts.stream().anyMatch(ReplicaHost::isMoveRefused));
        for (ReplicaHost host : reportedHosts) {
            report.addReplicas(DurablePositions.Replica.newBuilder()
                    .setLedger(host.ledger)
                    .setPosition(
                            host.findReplica().map(Replica::getDurablePosition).orElse(0L))
                    .setAccountCount(
                            host.findReplica().map(Replica::getAccountCount).orElse(0L))
                    .setIsBackfilling(!host.isReady() || lacksCapacity));
        }
        return SchemaMessages.encodeMessage(report.build());
    }

    private void sendDurablePositions() {
        sendToSequencers(encodeDurablePositions(hosts));
        // A new leader takes position 0 for a replica that is still loading, and waits for a report without one.
        List<ReplicaHost> hostsWithData = hosts.stream()
                .filter(host -> host.getExecutedPosition() > 0
                        || host.findReplica().map(Replica::isRecovering).orElse(true))
                .toList();
        if (!hostsWithData.isEmpty() && hostsWithData.size() < hosts.size()) {
            sendToSequencers(encodeDurablePositions(hostsWithData));
        }
    }

    private void requestLogEndIfNeeded() {
        if (!isLayoutConfirmed || !hosts.stream().allMatch(ReplicaHost::isDurable)) {
            sendToSequencers(SchemaMessages.encodeMessage(
                    FetchLogEnd.newBuilder().setSendNanos(runtime.getNanoTime()).build()));
        }
    }

    private void recordSequencerAnswer(int sequencer) {
        answeringSequencers.set(sequencer);
        List<NodeConfig> voters = runtime.getCluster().layout().findVoters();
        isLayoutConfirmed |= voters.stream()
                        .filter(voter -> answeringSequencers.get(voter.index()))
                        .count()
                > voters.size() / 2;
    }

    private void sendToSequencers(ByteWriter message) {
        runtime.getCluster()
                .findNodes(Role.SEQUENCER)
                .forEach(
                        sequencer -> services.peers().getLink(sequencer.index()).send(message));
    }

    private ReplicaHost getHost(int ledger) {
        ReplicaHost host = ledger < hostsByLedger.length ? hostsByLedger[ledger] : null;
        if (host == null) {
            throw new IllegalStateException("a peer addressed ledger index=" + ledger
                    + ", which this node's configuration does not place here");
        }
        return host;
    }
}
