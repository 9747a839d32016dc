package com.hexmoor.server.objects.manifest;

import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.cluster.Role;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.PeerLinks;
import com.hexmoor.server.schema.CommittedRoots;
import com.hexmoor.server.schema.LedgerRoot;
import com.hexmoor.server.schema.ReportRoots;
import com.hexmoor.server.schema.RootReportProto;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports the roots of a ledger node's replicas to the sequencers, and learns the committed ones from the leader. */
public final class RootClient {
    private static final long RESEND_INTERVAL_NANOS = 1_000_000_000;

    private final NodeRuntime runtime;
    private final PeerLinks links;
    private final Map<Integer, LedgerRoots> rootsByLedger = new HashMap<>();
    private final Map<Integer, RootReport> proposalsByLedger = new HashMap<>();
    private final Map<Integer, RootReport> verificationsByLedger = new HashMap<>();
    private CommittedRoots lastReply = CommittedRoots.getDefaultInstance();
    private long nextSendNanos;

    public RootClient(NodeRuntime runtime, PeerLinks links) {
        this.runtime = runtime;
        this.links = links;
    }

    /** Returns null until a leader has answered. Within one branch, the manifest's number never decreases. */
    public @Nullable LedgerRoots getRoots(int ledger) {
        return rootsByLedger.get(ledger);
    }

    /** Replaces this node's proposal or its verification for ledger, and resends it until the committed root changes. */
    public void reportRoot(int ledger, RootReport report) {
        (report.proposer() == runtime.getSelf().index() ? proposalsByLedger : verificationsByLedger)
                .put(ledger, report);
        sendReports();
    }

    /** Returns when to call again. */
    public long doWork(long nowNanos) {
        if (runtime.getArchive() == null) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextSendNanos) {
            sendReports();
        }
        return nextSendNanos;
    }

    public void onCommittedRoots(ByteReader message) {
        CommittedRoots reply = SchemaMessages.parseBody(CommittedRoots.parser(), message);
        if (reply.getBranchId() == lastReply.getBranchId()
                && reply.getManifestNumber() < lastReply.getManifestNumber()) {
            return;
        }
        lastReply = reply;
        for (CommittedRoots.Ledger entry : reply.getLedgersList()) {
            LedgerRoot committed = entry.getCommitted();
            // Replicas compare their roots in every duty cycle, which is cheap only for the same instance.
            rootsByLedger.merge(
                    entry.getLedger(),
                    new LedgerRoots(
                            committed.hasRoot() ? ObjectRef.fromProto(committed.getRoot()) : null,
                            committed.getStoreId(),
                            entry.getCandidatesList().stream()
                                    .map(RootReport::fromProto)
                                    .toList(),
                            reply.getBranchId(),
                            reply.getRestorablePosition(),
                            reply.getManifestNumber(),
                            new Sha256(reply.getManifestHash()),
                            reply.getUnpublishedParentHash().isEmpty()
                                    ? null
                                    : new Sha256(reply.getUnpublishedParentHash()),
                            RestoreOrigins.listSourceUrls(reply.getOrigin())),
                    (previous, received) -> previous.equals(received) ? previous : received);
        }
    }

    private void sendReports() {
        nextSendNanos = runtime.getNanoTime() + RESEND_INTERVAL_NANOS;
        List<Integer> hostedLedgers = runtime.getSelf().ledgers();
        Stream.of(rootsByLedger, proposalsByLedger, verificationsByLedger)
                .forEach(map -> map.keySet().retainAll(hostedLedgers));
        ReportRoots.Builder body = ReportRoots.newBuilder();
        for (int ledger : hostedLedgers) {
            LedgerRoots roots = rootsByLedger.get(ledger);
            List<RootReportProto> reports = Stream.of(proposalsByLedger, verificationsByLedger)
                    .flatMap(reportsByLedger -> Stream.ofNullable(reportsByLedger.get(ledger)))
                    .filter(report -> roots != null && roots.isParentOf(report))
                    .map(RootReport::toProto)
                    .toList();
            body.addLedgers(ReportRoots.Ledger.newBuilder().setLedger(ledger).addAllReports(reports));
        }
        ByteWriter message = SchemaMessages.encodeMessage(body.build());
        runtime.getCluster()
                .findNodes(Role.SEQUENCER)
                .forEach(node -> links.getLink(node.index()).send(message));
    }
}
