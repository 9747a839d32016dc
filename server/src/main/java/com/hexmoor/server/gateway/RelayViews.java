package com.hexmoor.server.gateway;

import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.config.NodeConfig;
import com.hexmoor.server.config.RelayTree;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.wire.ClusterHealth;
import com.hexmoor.server.wire.MessageType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Subscribes to every relay, and merges their health reports into the most favourable view of each ledger. */
final class RelayViews {
    /** A report is stale once another relay's is this much newer. The gateway's own pause thus makes none stale. */
    private static final long STALE_NANOS = 500_000_000;

    private static final long SAMPLE_INTERVAL_NANOS = 5_000_000;
    private static final int MAX_SAMPLES = 1024;

    /** The view of a ledger before any report, which lets work through. */
    private static final ClusterHealth.Ledger UNREPORTED =
            new ClusterHealth.Ledger(true, 0, false, List.of(), List.of());

    private record Report(ClusterHealth health, long receivedNanos, int relayLagMillis) {}

    private record CommitSample(long position, long nanos) {}

    private final NodeRuntime runtime;
    private final long session;
    private final List<NodeConfig> relays;
    private final PeerLinks peerLinks;
    private final @Nullable Link[] links;
    private final @Nullable Report[] reports;
    private final ClusterHealth.Ledger[] ledgers;
    private final ArrayDeque<CommitSample> commitSamples = new ArrayDeque<>();
    private long lastReportNanos;
    private long highestPosition;

    RelayViews(NodeRuntime runtime, PeerLinks peerLinks, long session) {
        this.runtime = runtime;
        this.session = session;
        relays = new RelayTree(runtime.getCluster()).findRoots();
        this.peerLinks = peerLinks;
        links = new Link[relays.size()];
        reports = new Report[relays.size()];
        ledgers = new ClusterHealth.Ledger[runtime.getCluster().ledgers().size()];
        Arrays.fill(ledgers, UNREPORTED);
    }

    List<NodeConfig> getRelays() {
        return relays;
    }

    /** Returns the subscribed link to the relay with index relayIndex in {@link #getRelays()}; it may be closed. */
    Link getLink(int relayIndex) {
        Link link = peerLinks.getLink(relays.get(relayIndex).index());
        if (!link.equals(links[relayIndex])) {
            links[relayIndex] = link;
            link.send(
                    new ByteWriter(16).writeByte(MessageType.SUBSCRIBE_RESULTS).writeLong(session));
        }
        return link;
    }

    boolean isReporting(int relayIndex) {
        Report report = reports[relayIndex];
        return report != null
                && lastReportNanos - report.receivedNanos < STALE_NANOS
                && getLink(relayIndex).isOpen();
    }

    /** Returns the time of the newest report, or 0 if there has been none. */
    long getLastReportNanos() {
        return lastReportNanos;
    }

    /** Returns the highest position that a relay has reported, which is committed. */
    long getHighestPosition() {
        return highestPosition;
    }

    /** Returns the merged view of ledger. Its lag includes the time by which the reporting relay trails the leader. */
    ClusterHealth.Ledger getLedger(int ledger) {
        return ledgers[ledger];
    }

    /**
     * Returns how long an answer from ledger may take because of its backlog. Asking a second time any sooner would
     * only add to the load that causes the backlog.
     */
    long getBacklogAllowanceNanos(int ledger) {
        return 2 * GatewaySettings.NANOS_PER_MILLI * ledgers[ledger].lagMillis();
    }

    /** Returns the merged view of every ledger, or null before any report. */
    @Nullable
    ClusterHealth getMergedHealth() {
        return lastReportNanos == 0 ? null : new ClusterHealth(highestPosition, Arrays.asList(ledgers));
    }

    /** Returns the nodes to ask about ledger, best first; before any report, all of its replicas. */
    List<Integer> findLiveNodes(int ledger) {
        return lastReportNanos != 0
                ? ledgers[ledger].liveNodes()
                : runtime.getCluster().findReplicas(ledger).stream()
                        .map(NodeConfig::index)
                        .toList();
    }

    void onHealth(Link link, ClusterHealth health) {
        int relayIndex = Arrays.asList(links).indexOf(link);
        if (relayIndex < 0) {
            return;
        }
        lastReportNanos = runtime.getNanoTime();
        highestPosition = Math.max(highestPosition, health.position());
        reports[relayIndex] = new Report(health, lastReportNanos, measureRelayLag(health.position()));
        var freshReports = new ArrayList<Report>();
        for (Report report : reports) {
            if (report != null && lastReportNanos - report.receivedNanos < STALE_NANOS) {
                freshReports.add(report);
            }
        }
        for (int ledger = 0; ledger < ledgers.length; ledger++) {
            ledgers[ledger] = mergeReports(freshReports, ledger);
        }
    }

    /** Reconnects, and notes when the leader's commit position was first seen. */
    void doWork(long nowNanos, long committedPosition) {
        for (int relayIndex = 0; relayIndex < links.length; relayIndex++) {
            getLink(relayIndex);
        }
        CommitSample last = commitSamples.peekLast();
        if (last == null || (committedPosition > last.position && nowNanos - last.nanos >= SAMPLE_INTERVAL_NANOS)) {
            commitSamples.add(new CommitSample(committedPosition, nowNanos));
            if (commitSamples.size() > MAX_SAMPLES) {
                commitSamples.removeFirst();
            }
        }
    }

    private int measureRelayLag(long relayPosition) {
        long firstMissingNanos = lastReportNanos;
        for (CommitSample sample : commitSamples.reversed()) {
            if (sample.position <= relayPosition) {
                break;
            }
            firstMissingNanos = sample.nanos;
        }
        return Math.clamp(
                (lastReportNanos - firstMissingNanos) / GatewaySettings.NANOS_PER_MILLI, 0, Integer.MAX_VALUE);
    }

    private static ClusterHealth.Ledger mergeReports(List<Report> freshReports, int ledger) {
        boolean available = false;
        int lagMillis = Integer.MAX_VALUE;
        int backlogMillis = Integer.MAX_VALUE;
        ClusterHealth.Load fullest = ClusterHealth.Load.NONE;
        ClusterHealth.Ledger leastSaturated = null;
        var liveNodes = new LinkedHashSet<Integer>();
        for (Report report : freshReports) {
            if (ledger >= report.health.ledgers().size()) {
                continue;
            }
            ClusterHealth.Ledger view = report.health.ledgers().get(ledger);
            liveNodes.addAll(view.liveNodes());
            if (view.available()) {
                available = true;
                lagMillis = Math.clamp((long) view.lagMillis() + report.relayLagMillis, 0, lagMillis);
                backlogMillis =
                        Math.clamp((long) view.load().backlogMillis() + report.relayLagMillis, 0, backlogMillis);
                fullest = view.load().freeAccountCount() < fullest.freeAccountCount() ? view.load() : fullest;
                if (leastSaturated == null || rankSaturation(view) < rankSaturation(leastSaturated)) {
                    leastSaturated = view;
                }
            }
        }
        ClusterHealth.Ledger saturation = Objects.requireNonNullElse(leastSaturated, UNREPORTED);
        return new ClusterHealth.Ledger(
                available,
                available ? lagMillis : 0,
                saturation.saturated(),
                saturation.saturatedAccounts(),
                List.copyOf(liveNodes),
                new ClusterHealth.Load(
                        available ? backlogMillis : 0, fullest.freeAccountCount(), fullest.accountPosition()));
    }

    private static int rankSaturation(ClusterHealth.Ledger view) {
        return view.saturated() ? Integer.MAX_VALUE : view.saturatedAccounts().size();
    }
}
