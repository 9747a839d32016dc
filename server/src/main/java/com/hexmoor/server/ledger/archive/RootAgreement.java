package com.hexmoor.server.ledger.archive;

import com.google.protobuf.ByteString;
import com.hexmoor.server.cluster.NodeConfig;
import com.hexmoor.server.ledger.history.ArchiveContext;
import com.hexmoor.server.ledger.history.HistoryScanner;
import com.hexmoor.server.ledger.ids.ArchivedIdFiles;
import com.hexmoor.server.messages.LogCursor;
import com.hexmoor.server.objects.ObjectRef;
import com.hexmoor.server.objects.Sha256;
import com.hexmoor.server.objects.manifest.LedgerRoots;
import com.hexmoor.server.objects.manifest.RootReport;
import com.hexmoor.server.objects.manifest.StoreId;
import com.hexmoor.server.objects.tree.LedgerTree;
import com.hexmoor.server.objects.tree.TreeEntry;
import com.hexmoor.server.objects.tree.TreeKey;
import com.hexmoor.server.runtime.BackgroundQueue;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.StateLag;
import java.lang.System.Logger.Level;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in extending its ledger's tree. It adopts each committed root, verifies the proposals of other zones, and
 * proposes a successor when its rank is due. One background task runs at a time.
 */
final class RootAgreement {
    /** A sibling that has the nodes of the committed tree returns them to the store well within this many intervals. */
    private static final int LOST_TREE_INTERVAL_COUNT = 4;

    private final ArchiveContext context;
    private final NodeRuntime runtime;
    private final BackgroundQueue queue;
    private final @Nullable ArchivedIdFiles idFiles;
    private final PendingBackups backups;
    private final Consumer<RootReport> reportRoot;
    private final TreeAdopter adopter;
    private final RootProposer proposer;
    private final RootVerifier verifier;
    private final StateLag lag = new StateLag();
    /** When to verify each candidate; Long.MAX_VALUE once it was accepted. */
    private final Map<RootReport, Long> verificationNanos = new LinkedHashMap<>();

    private @Nullable LedgerRoots lastRoots;
    private TreeAdopter.@Nullable Adoption adoption;
    /** This replica's last proposal of a successor of the adopted root. */
    private RootProposer.@Nullable Proposal proposal;
    /** The replicas in the order of their turns. It depends on the root, because each replica has id files of its own. */
    private List<NodeConfig> rankedNodes = List.of();
    /** This replica's index in rankedNodes. */
    private int rank;

    private long roundStartNanos;
    /** When the adopted root got its first proposal, or 0. */
    private long firstProposalNanos;

    /** Since when the committed tree has lacked a node, or 0. */
    private long missingNodeNanos;

    private @Nullable ObjectRef reportedLostRoot;
    private long uploadedPosition;
    private long nextAdoptionNanos;
    private long retryNanos;
    private boolean isBusy;

    RootAgreement(
            ArchiveContext context,
            BackgroundQueue queue,
            @Nullable ArchivedIdFiles idFiles,
            PendingBackups backups,
            Consumer<RootReport> reportRoot) {
        this.context = context;
        this.queue = queue;
        this.idFiles = idFiles;
        this.backups = backups;
        this.reportRoot = reportRoot;
        runtime = context.runtime;
        adopter = new TreeAdopter(context.objects);
        proposer = new RootProposer(context, idFiles);
        verifier = new RootVerifier(context, idFiles);
        uploadedPosition = context.objects.getTree().getEnd().position();
    }

    /** Returns an upper bound on the age of the oldest record that neither a committed nor a proposed tree has. */
    long getLagNanos() {
        return TimeUnit.SECONDS.toNanos(lag.getLagSeconds(runtime.getNanoTime()));
    }

    /** Returns for how long proposals have waited for a second zone and the commit. */
    long getConfirmationWaitNanos() {
        return firstProposalNanos == 0 ? 0 : runtime.getNanoTime() - firstProposalNanos;
    }

    @Nullable
    TreeKey getConflict() {
        return adoption == null ? null : adoption.conflict();
    }

    /** Returns whether the replica's tree is that of roots. */
    boolean hasAdopted(LedgerRoots roots) {
        return isAdoptionOf(roots) && getConflict() == null && missingNodeNanos == 0;
    }

    /**
     * @param decided how much of the committed log is decided, or null if the replica must not vote
     * @param storeId the id that the store had at the last check, or {@link StoreId#NONE}
     */
    long doWork(long nowNanos, @Nullable LedgerRoots roots, @Nullable DecidedPrefix decided, long storeId) {
        lag.recordPositions(context.history.getEndPosition(), uploadedPosition, nowNanos);
        if (roots == null || isBusy) {
            return Long.MAX_VALUE;
        }
        if (nowNanos < retryNanos) {
            return retryNanos;
        }
        TreeAdopter.Adoption adopted = adoption;
        if (adopted == null
                || !isAdoptionOf(roots)
                || (adopted.tree().findLostRoot() != null && nowNanos >= nextAdoptionNanos)) {
            return startTask(_ -> adopter.tryAdoption(roots), result -> {
                nextAdoptionNanos = runtime.getNanoTime() + context.intervalNanos;
                missingNodeNanos = result.isPresent() ? 0 : missingNodeNanos;
                result.ifPresentOrElse(this::finishAdoption, () -> onMissingNode(roots));
            });
        }
        if (!roots.equals(lastRoots)) {
            lastRoots = roots;
            updateCandidates(roots, nowNanos);
        }
        if (decided == null || adopted.conflict() != null) {
            return Long.MAX_VALUE;
        }
        long deadline = getProposalNanos(adopted, roots, decided, storeId);
        RootReport next = null;
        long nextNanos = Long.MAX_VALUE;
        for (Map.Entry<RootReport, Long> candidate : verificationNanos.entrySet()) {
            if (candidate.getValue() < nextNanos && candidate.getKey().endPosition() <= decided.position()) {
                next = candidate.getKey();
                nextNanos = candidate.getValue();
            }
        }
        if (next != null && nowNanos >= nextNanos) {
            return startVerification(roots, adopted.tree(), next);
        }
        return nowNanos >= deadline ? startProposal(roots, adopted, decided.mark()) : Math.min(deadline, nextNanos);
    }

    private boolean isAdoptionOf(LedgerRoots roots) {
        ObjectRef root = roots.root();
        return adoption != null && Objects.equals(adoption.tree().findRootHash(), root == null ? null : root.hash());
    }

    private void onMissingNode(LedgerRoots roots) {
        ObjectRef root = Objects.requireNonNull(roots.root());
        long nowNanos = runtime.getNanoTime();
        missingNodeNanos = missingNodeNanos == 0 ? nowNanos : missingNodeNanos;
        context.reportFailure("archive_failed", "a node of root=" + root.key() + " is missing or damaged");
        if (nowNanos - missingNodeNanos < LOST_TREE_INTERVAL_COUNT * context.intervalNanos) {
            retryNanos = context.drawPollDeadline();
        } else if (!isAdoptionOf(roots)) {
            runtime.log(Level.ERROR, "archive_tree_lost", "key", root.key());
            finishAdoption(new TreeAdopter.Adoption(LedgerTree.createLost(context.ledgerCode, root), null));
        }
    }

    private void finishAdoption(TreeAdopter.Adoption result) {
        LedgerTree previous = adoption == null ? null : adoption.tree();
        adoption = result;
        ObjectRef lostRoot = result.tree().findLostRoot();
        if (previous != null
                && !previous.isLost()
                && Objects.equals(previous.findRootHash(), result.tree().findRootHash())) {
            // The adoption has only searched for lost nodes again, so the round continues.
            return;
        }
        if (lostRoot != null && !result.tree().isLost() && !lostRoot.equals(reportedLostRoot)) {
            reportedLostRoot = lostRoot;
            context.reportDamagedObject(lostRoot.key());
        }
        backups.removeEntriesThrough(result.checkpointPosition(), result.snapshotPosition());
        proposal = null;
        firstProposalNanos = 0;
        roundStartNanos = runtime.getNanoTime();
        uploadedPosition = result.tree().getEnd().position();
        rankedNodes = new ArrayList<>(runtime.getCluster().findReplicas(context.ledger));
        Sha256 hash = result.tree().findRootHash();
        Collections.rotate(
                rankedNodes, hash == null ? -context.ledger : -hash.bytes().byteAt(0));
        rank = (int) rankedNodes.stream()
                .takeWhile(node -> node.index() != runtime.getSelf().index())
                .count();
    }

    private void updateCandidates(LedgerRoots roots, long nowNanos) {
        verificationNanos.keySet().retainAll(roots.candidates());
        for (RootReport candidate : roots.candidates()) {
            recordProposal(candidate.endPosition());
            List<NodeConfig> nodes = runtime.getCluster().nodes();
            if (candidate.proposer() < nodes.size()
                    && nodes.get(candidate.proposer()).zone()
                            != runtime.getSelf().zone()) {
                // One verification suffices, so the replicas start theirs in turn.
                int proposerZone = nodes.get(candidate.proposer()).zone();
                long turn = rankedNodes.stream()
                        .limit(rank)
                        .filter(node -> node.zone() != proposerZone)
                        .count();
                verificationNanos.putIfAbsent(candidate, nowNanos + turn * context.intervalNanos / 4);
            }
        }
    }

    private void recordProposal(long endPosition) {
        uploadedPosition = Math.max(uploadedPosition, endPosition);
        if (firstProposalNanos == 0) {
            // The turns of the verifiers precede those of further proposers.
            firstProposalNanos = runtime.getNanoTime();
            roundStartNanos = firstProposalNanos;
        }
    }

    /** Returns Long.MAX_VALUE if this replica has nothing to add. */
    private long getProposalNanos(
            TreeAdopter.Adoption adopted, LedgerRoots roots, DecidedPrefix decided, long storeId) {
        long committedPosition = adopted.tree().getEnd().position();
        // A snapshot can have sealed segments whose outcomes this replica has yet to compute itself.
        if (decided.position() < Math.max(committedPosition, context.history.getSealedPosition())) {
            return Long.MAX_VALUE;
        }
        if (proposal == null ? backups.hasEntry() : backups.hasUnproposedEntry()) {
            return 0;
        }
        long intervalNanos = context.intervalNanos;
        long firstNanos = roundStartNanos + rank * intervalNanos / 4;
        if (hasSegmentAfter(proposal == null ? adopted.segmentCount() : proposal.segmentCount())) {
            // The first replica needs time for its upload, and a pending proposal for its verification.
            return firstNanos + (isFirstProposer() ? 0 : intervalNanos / 2);
        }
        boolean hasAddition = decided.mark().position() > committedPosition
                || hasSegmentAfter(adopted.segmentCount())
                || !Objects.equals(
                        context.objects.getTree().findRootHash(), adopted.tree().findRootHash())
                || (idFiles != null && !idFiles.listUnconfirmedFiles().isEmpty())
                || (adopted.tree().hasRoot() && storeId != StoreId.NONE && storeId != roots.storeId());
        return hasAddition ? firstNanos + intervalNanos * 3 / 4 : Long.MAX_VALUE;
    }

    private boolean isFirstProposer() {
        return rank == 0 && firstProposalNanos == 0;
    }

    private boolean hasSegmentAfter(long segmentCount) {
        return context.segments.getSealedCount() > Math.max(segmentCount, context.segments.getDeletedCount());
    }

    private long startProposal(LedgerRoots roots, TreeAdopter.Adoption adopted, LogCursor decidedMark) {
        LedgerTree parent = adopted.tree();
        RootProposer.Proposal previous = proposal;
        List<TreeEntry> entries = backups.listEntries();
        // The first proposer has only just sealed its segment, so a tail would add little to the backup.
        boolean omitsTail = isFirstProposer() && entries.isEmpty() && hasSegmentAfter(adopted.segmentCount());
        LogCursor through = omitsTail ? parent.getEnd() : decidedMark;
        List<String> idNames = listIdFiles(parent);
        return startTask(
                scanner -> proposer.proposeRoot(scanner, roots, parent, previous, through, idNames, entries),
                result -> {
                    proposal = result;
                    backups.countProposal(entries);
                    roundStartNanos = runtime.getNanoTime();
                    long endPosition = result.tree().getEnd().position();
                    recordProposal(endPosition);

                    reportRoot.accept(new RootReport(
                            result.tree().getRoot(),
                            parent.findRootHash(),
                            endPosition,
                            runtime.getSelf().index(),
                            result.storeId()));
                });
    }

    /** Returns the local id files that the committed tree may lack. */
    private List<String> listIdFiles(LedgerTree parent) {
        if (idFiles == null) {
            return List.of();
        }
        List<String> archivedNames = parent.findLostRoot() == null ? List.of() : idFiles.listLocalFiles(Long.MAX_VALUE);
        return Stream.concat(archivedNames.stream(), idFiles.listUnconfirmedFiles().stream())
                .toList();
    }

    private long startVerification(LedgerRoots roots, LedgerTree parent, RootReport candidate) {
        Map<Long, ByteString> metadata = backups.copyCheckpointMetadata();
        // This also applies if the task fails, so that an unreadable proposal does not keep this replica from
        // proposing.
        verificationNanos.put(candidate, runtime.getNanoTime() + context.intervalNanos / 4);
        return startTask(scanner -> verifier.verifyRoot(scanner, roots, parent, candidate, metadata), result -> {
            switch (result.verdict()) {
                case ACCEPTED -> {
                    verificationNanos.put(candidate, Long.MAX_VALUE);
                    roundStartNanos = runtime.getNanoTime();
                    reportRoot.accept(candidate);
                }
                case UNKNOWN -> verificationNanos.put(candidate, context.drawPollDeadline());
                case REJECTED -> {
                    // This replica's file may be the wrong one, and be repaired by then.
                    verificationNanos.put(candidate, runtime.getNanoTime() + 2 * context.intervalNanos);
                    context.reportFailure(
                            "archive_conflict",
                            "root=%s of proposer=%s is rejected: %s"
                                    .formatted(
                                            candidate.root().key(),
                                            runtime.getCluster()
                                                    .nodes()
                                                    .get(candidate.proposer())
                                                    .id(),
                                            result.cause()));
                }
            }
        });
    }

    private <T> long startTask(Function<HistoryScanner, T> task, Consumer<T> onCompleted) {
        isBusy = true;
        context.compute(
                queue,
                task,
                result -> {
                    isBusy = false;
                    onCompleted.accept(result);
                },
                () -> {
                    isBusy = false;
                    retryNanos = context.drawPollDeadline();
                });
        return Long.MAX_VALUE;
    }
}
