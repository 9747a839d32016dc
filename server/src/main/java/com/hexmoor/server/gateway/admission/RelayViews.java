package com.hexmoor.server.gateway.admission;

import com.hexmoor.server.cluster.ClusterConfig;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.cluster.RelayTree;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.gateway.common.GatewaySettings;
import com.hexmoor.server.messages.ClusterHealth;
import com.hexmoor.server.messages.HeapAllowance;
import com.hexmoor.server.messages.IdStatus;
import com.hexmoor.server.messages.RelayHealth;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.rpc.ReplicaClient;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.SubscribeResults;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Subscribes to every relay, and merges their health reports into the most favourable view of each ledger. */
public final class RelayViews implements ReplicaClient.Relays {
    /** A report is stale once another relay's is this much newer. The gateway's own pause thus makes none stale. */
    private static final long STALE_NANOS = 500_000_000;

    /** Each relay reports at least every 100 ms, so a longer time without any report is this gateway's pause or isolation. */
    private static final long MAX_REPORT_GAP_NANOS = 150_000_000;

    /** A subscription to one relay. */
    public static final class Relay {
        final NodeConfig config;
        private @Nullable Link link;

        /** Empty while the relay's last report is stale. */
        private BitSet servedLedgers = new BitSet();

        /** The value of reportClockNanos at the relay's last report. */
        private long reportNanos;

        private Relay(NodeConfig config) {
            this.config = config;
        }
    }

    private record Report(Relay relay, ClusterHealth.Ledger view, int relayLagMillis) {}

    public final CommitSamples commitSamples = new CommitSamples();

    private final NodeRuntime runtime;
    private final long session;
    private final PeerLinks peerLinks;

    /** By node index. */
    private final Map<Integer, Relay> relays = new LinkedHashMap<>();

    /** By zone and then by ledger: the relay that the configuration routes it to. */
    private final List<List<Relay>> assignedRelays = new ArrayList<>();

    // By ledger: the fresh reports, and their merge.
    private final List<List<Report>> reports = new ArrayList<>();
    private final List<ClusterHealth.Ledger> ledgers = new ArrayList<>();

    private final BitSet changedLedgers = new BitSet();
    private long lastReportNanos;
    /** A clock that stops while no report arrives. */
    private long reportClockNanos;

    private long highestPosition;

    public RelayViews(NodeRuntime runtime, PeerLinks peerLinks, long session) {
        this.runtime = runtime;
        this.session = session;
        this.peerLinks = peerLinks;
        updateConfiguration();
    }

    /** Reads the relays and the ledgers from the current configuration. */
    public void updateConfiguration() {
        ClusterConfig cluster = runtime.getCluster();
        List<NodeConfig> configs = cluster.findNodes(Role.RELAY);
        for (Relay relay : List.copyOf(relays.values())) {
            if (configs.stream().noneMatch(config -> config.index() == relay.config.index())) {
                setServedLedgers(relay, new BitSet());
                relays.remove(relay.config.index());
            }
        }
        configs.forEach(config -> relays.computeIfAbsent(config.index(), _ -> new Relay(config)));
        assignedRelays.clear();
        for (int zone = 0; zone < ClusterConfig.ZONE_COUNT; zone++) {
            assignedRelays.add(new RelayTree(cluster)
                    .computeRoutes(zone).stream()
                            .map(route -> Objects.requireNonNull(
                                    relays.get(route.getFirst().index())))
                            .toList());
        }
        for (int ledger = ledgers.size(); ledger < cluster.ledgers().size(); ledger++) {
            // Until its first report, a ledger counts as healthy.
            List<Integer> replicas =
                    cluster.findReplicas(ledger).stream().map(NodeConfig::index).toList();
            ledgers.add(new ClusterHealth.Ledger(true, 0, false, List.of(), replicas));
            reports.add(new ArrayList<>());
        }
    }

    /** Returns the subscribed link to relay; it may be closed. */
    public Link getLink(Relay relay) {
        Link link = peerLinks.getLink(relay.config.index());
        if (!link.equals(relay.link)) {
            relay.link = link;
            link.send(SchemaMessages.encodeMessage(
                    SubscribeResults.newBuilder().setSession(session).build()));
        }
        return link;
    }

    public boolean isReporting(Relay relay) {
        return !relay.servedLedgers.isEmpty() && getLink(relay).isOpen();
    }

    /** Returns the relay of zone that answers reads of ledger: the assigned one, unless only a substitute has replicas. */
    public Relay chooseReadRelay(int zone, int ledger) {
        Relay assigned = assignedRelays.get(zone).get(ledger);
        Relay chosen = null;
        for (Report report : reports.get(ledger)) {
            if (report.relay.config.zone() == zone && !report.view.liveNodes().isEmpty() && !assigned.equals(chosen)) {
                chosen = report.relay;
            }
        }
        return Objects.requireNonNullElse(chosen, assigned);
    }

    /** Returns the time of the newest report, or 0 if there has been none. */
    public long getLastReportNanos() {
        return lastReportNanos;
    }

    /** Returns the highest position that a relay has reported, which is committed. */
    public long getHighestPosition() {
        return highestPosition;
    }

    /** Returns the merged view of ledger. Its lag includes the time by which the reporting relay trails the leader. */
    public ClusterHealth.Ledger getLedger(int ledger) {
        return ledgers.get(ledger);
    }

    /** Passes consumer each ledger whose view has changed since the last call. */
    void drainChangedLedgers(IntConsumer consumer) {
        for (int ledger = changedLedgers.nextSetBit(0); ledger >= 0; ledger = changedLedgers.nextSetBit(ledger + 1)) {
            consumer.accept(ledger);
        }
        changedLedgers.clear();
    }

    /**
     * Returns how long an answer from ledger may take because of its backlog. Asking a second time any sooner would
     * only add to the load that causes the backlog.
     */
    public long getBacklogAllowanceNanos(int ledger) {
        return 2 * GatewaySettings.NANOS_PER_MILLI * ledgers.get(ledger).lagMillis();
    }

    /** Returns the merged view of every ledger, or null before any report. */
    public @Nullable ClusterHealth getMergedHealth() {
        return lastReportNanos == 0 ? null : new ClusterHealth(highestPosition, ledgers);
    }

    /** Returns the nodes to ask about ledger, best first; before any report, all of its replicas. */
    @Override
    public List<Integer> findLiveNodes(int ledger) {
        return ledgers.get(ledger).liveNodes();
    }

    @Override
    public Link findRelayLink(int zone, int ledger) {
        return getLink(chooseReadRelay(zone, ledger));
    }

    public void onHealth(Link link, RelayHealth health) {
        Relay relay = relays.get(link.getPeer());
        if (relay == null || !link.equals(relay.link)) {
            return;
        }
        long nowNanos = runtime.getNanoTime();
        reportClockNanos += Math.min(nowNanos - lastReportNanos, MAX_REPORT_GAP_NANOS);
        lastReportNanos = nowNanos;
        relay.reportNanos = reportClockNanos;
        highestPosition = Math.max(highestPosition, health.position());
        long lagMillis =
                commitSamples.measureLagNanos(health.position(), lastReportNanos) / GatewaySettings.NANOS_PER_MILLI;
        health.ledgers()
                .forEach((ledger, view) -> replaceReport(
                        ledger, relay, new Report(relay, view, Math.clamp(lagMillis, 0, Integer.MAX_VALUE))));
        setServedLedgers(relay, health.servedLedgers());
        for (Relay other : relays.values()) {
            if (reportClockNanos - other.reportNanos >= STALE_NANOS && !other.servedLedgers.isEmpty()) {
                setServedLedgers(other, new BitSet());
            }
        }
    }

    /** Reconnects, and notes when the commit position was first seen. */
    public void doWork(long nowNanos, long committedPosition) {
        for (Relay relay : relays.values()) {
            if (relay.link == null || !relay.link.isOpen()) {
                getLink(relay);
            }
        }
        commitSamples.recordPosition(Math.max(committedPosition, highestPosition), nowNanos);
    }

    private void setServedLedgers(Relay relay, BitSet servedLedgers) {
        if (!servedLedgers.equals(relay.servedLedgers)) {
            relay.servedLedgers.stream()
                    .filter(ledger -> !servedLedgers.get(ledger))
                    .forEach(ledger -> replaceReport(ledger, relay, null));
            relay.servedLedgers = servedLedgers;
        }
    }

    private void replaceReport(int ledger, Relay relay, @Nullable Report report) {
        List<Report> ledgerReports = reports.get(ledger);
        // The order of the reports decides the order of the live nodes, which should not change with each one.
        int index = 0;
        while (index < ledgerReports.size()
                && ledgerReports.get(index).relay.config.index() < relay.config.index()) {
            index++;
        }
        if (index < ledgerReports.size() && ledgerReports.get(index).relay.equals(relay)) {
            ledgerReports.remove(index);
        }
        if (report != null) {
            ledgerReports.add(index, report);
        }
        ledgers.set(ledger, mergeReports(ledgerReports));
        changedLedgers.set(ledger);
    }

    private static ClusterHealth.Ledger mergeReports(List<Report> freshReports) {
        boolean available = false;
        int lagMillis = Integer.MAX_VALUE;
        int backlogMillis = Integer.MAX_VALUE;
        IdStatus ids = IdStatus.NONE;
        boolean silent = true;
        HeapAllowance allowance = HeapAllowance.UNKNOWN;
        // A saturated replica's allowance is only for operations that a probe has cleared.
        boolean isAllowanceSaturated = false;
        ClusterHealth.Load newest = ClusterHealth.Load.NONE;
        ClusterHealth.Ledger leastSaturated = null;
        List<Integer> liveNodes = List.of();
        for (Report report : freshReports) {
            ClusterHealth.Ledger view = report.view;
            liveNodes = mergeNodes(liveNodes, view.liveNodes());
            if (view.available()) {
                available = true;
                silent &= view.load().silent();
                lagMillis = Math.clamp((long) view.lagMillis() + report.relayLagMillis, 0, lagMillis);
                backlogMillis =
                        Math.clamp((long) view.load().backlogMillis() + report.relayLagMillis, 0, backlogMillis);
                newest = view.load().hasNewerAccountCount(newest) ? view.load() : newest;
                if (view.allowance().position() > allowance.position()) {
                    allowance = view.allowance();
                    isAllowanceSaturated = view.saturated();
                }
                ids = ids.mergeWith(view.load().ids());
                if (leastSaturated == null || rankSaturation(view) < rankSaturation(leastSaturated)) {
                    leastSaturated = view;
                }
            }
        }
        return new ClusterHealth.Ledger(
                available,
                available ? lagMillis : 0,
                isAllowanceSaturated || (leastSaturated != null && leastSaturated.saturated()),
                leastSaturated == null ? List.of() : leastSaturated.saturatedAccounts(),
                liveNodes,
                new ClusterHealth.Load(
                        available ? backlogMillis : 0,
                        newest.accountCount(),
                        newest.accountPosition(),
                        ids,
                        available && silent),
                allowance);
    }

    /** Allocates only if the zones disagree. */
    private static List<Integer> mergeNodes(List<Integer> first, List<Integer> second) {
        if (first.isEmpty()) {
            return second;
        }
        return first.containsAll(second)
                ? first
                : Stream.concat(first.stream(), second.stream()).distinct().toList();
    }

    private static int rankSaturation(ClusterHealth.Ledger view) {
        return view.saturated() ? Integer.MAX_VALUE : view.saturatedAccounts().size();
    }
}
