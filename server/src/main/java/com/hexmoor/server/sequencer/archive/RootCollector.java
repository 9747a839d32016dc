package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.messages.MessageFragments;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.runtime.Link;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.schema.CommittedRoots;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.ReportRoots;
import com.hexmoor.server.schema.RootReportProto;
import com.hexmoor.server.sequencer.state.LogCatalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** One leader's exchange with the ledger nodes: it passes proposed roots on, and collects those that a second zone has verified. */
final class RootCollector {
    private final NodeRuntime runtime;
    private final Map<Link, List<Integer>> ledgersByLink = new LinkedHashMap<>();

    /** By ledger and proposer. Each is a successor of the ledger's root at the end of the log. */
    private final Map<Integer, Map<Integer, RootReportProto>> proposals = new TreeMap<>();

    private final Map<Integer, RootReportProto> verifiedRoots = new TreeMap<>();

    /** The catalog whose manifest the ledger nodes are told, or null while they are told nothing. */
    private @Nullable LogCatalog announcedCatalog;

    private boolean wasPublished;

    RootCollector(NodeRuntime runtime) {
        this.runtime = runtime;
    }

    /** lastManifest is that of the end of the log. */
    void onReportRoots(Link link, ReportRoots message, Manifest lastManifest) {
        ledgersByLink.put(
                link,
                message.getLedgersList().stream()
                        .map(ReportRoots.Ledger::getLedger)
                        .toList());
        if (NodeConfig.isShadow(link.getPeer())) {
            // A shadow gets the roots, and its report is ignored, because a shadow needs the roots to read the archive,
            // but is no second zone.
            sendRoots(link, ledgersByLink.getOrDefault(link, List.of()));
            return;
        }
        List<NodeConfig> nodes = runtime.getCluster().nodes();
        NodeConfig reporter = nodes.get(link.getPeer());
        var changedLedgers = new ArrayList<Integer>();
        for (ReportRoots.Ledger entry : message.getLedgersList()) {
            int ledger = entry.getLedger();
            LedgerRoot committed = Manifests.getLedgerRoot(lastManifest, ledger);
            for (RootReportProto report : entry.getReportsList()) {
                if (!reporter.ledgers().contains(ledger)
                        || report.getProposer() >= nodes.size()
                        || !report.getParentHash().equals(committed.getRoot().getHash())) {
                    continue;
                }
                if (nodes.get(report.getProposer()).zone() != reporter.zone()) {
                    verifiedRoots.merge(
                            ledger,
                            report,
                            BinaryOperator.maxBy(Comparator.comparingLong(RootReportProto::getEndPosition)));
                } else if (report.getProposer() == reporter.index()
                        && !report.equals(proposals
                                .computeIfAbsent(ledger, _ -> new TreeMap<>())
                                .put(reporter.index(), report))) {
                    changedLedgers.add(ledger);
                }
            }
        }
        ledgersByLink.forEach((subscriber, ledgers) -> {
            if (subscriber.equals(link) || !Collections.disjoint(ledgers, changedLedgers)) {
                sendRoots(subscriber, ledgers);
            }
        });
    }

    void onClosed(Link link) {
        ledgersByLink.remove(link);
    }

    boolean hasVerifiedRoots() {
        return !verifiedRoots.isEmpty();
    }

    /** Returns the verified roots by ledger, which the caller appends to the log, and forgets their competitors. */
    Map<Integer, RootReportProto> removeVerifiedRoots() {
        Map<Integer, RootReportProto> roots = Map.copyOf(verifiedRoots);
        proposals.keySet().removeAll(roots.keySet());
        verifiedRoots.clear();
        return roots;
    }

    /** Returns 0 before the first announcement. */
    long getAnnouncedNumber() {
        return announcedCatalog == null ? 0 : announcedCatalog.getManifest().getNumber();
    }

    /** Tells the ledger nodes the manifest of catalog, which is committed. */
    void announceManifest(LogCatalog catalog, boolean isPublished) {
        wasPublished = isPublished;
        announcedCatalog = catalog;
        ledgersByLink.forEach(this::sendRoots);
    }

    private void sendRoots(Link link, List<Integer> ledgers) {
        LogCatalog catalog = announcedCatalog;
        if (catalog == null) {
            return;
        }
        Manifest manifest = catalog.getManifest();
        CommittedRoots.Builder body = CommittedRoots.newBuilder()
                .setBranchId(catalog.getBranchId())
                .setOrigin(manifest.getOrigin())
                .setManifestNumber(manifest.getNumber())
                .setManifestHash(catalog.getSummary().getHash())
                .setRestorablePosition(Manifests.getRestorablePosition(manifest));
        if (!wasPublished) {
            body.setUnpublishedParentHash(manifest.getParentHash());
        }
        for (int ledger : ledgers) {
            LedgerRoot announced = Manifests.getLedgerRoot(manifest, ledger);
            // A proposal continues the root at the end of the log, which a new leader may not have announced yet.
            List<RootReportProto> candidates = proposals.getOrDefault(ledger, Map.of()).values().stream()
                    .filter(proposal ->
                            proposal.getParentHash().equals(announced.getRoot().getHash()))
                    .toList();
            body.addLedgers(CommittedRoots.Ledger.newBuilder()
                    .setLedger(ledger)
                    .setCommitted(announced)
                    .addAllCandidates(candidates));
        }
        MessageFragments.sendMessage(link, SchemaMessages.encodeMessage(body.build()));
    }
}
