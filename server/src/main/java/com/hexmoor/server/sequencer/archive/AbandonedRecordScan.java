package com.hexmoor.server.sequencer.archive;

import com.hexmoor.server.ledger.checkpoint.CommonCheckpoints;
import com.hexmoor.server.ledger.history.ArchivedHistory;
import com.hexmoor.server.ledger.history.ArchivedRecord;
import com.hexmoor.server.runtime.Archive;
import com.hexmoor.server.sequencer.state.LogLineage;
import com.hexmoor.server.sequencer.state.LogLineage.Branch;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches one store for a record of an abandoned log, where no state shows that log. Batch time never decreases, so a record
 * that follows the start of a branch, but is older than that branch's first batch, is not in this log. No clock error can make
 * one of this log's records qualify. Thread-safe.
 */
public final class AbandonedRecordScan {
    /** The log with record left this one at forkPosition. */
    public record Conflict(ArchivedRecord record, long forkPosition) {}

    /** The ledgers that have no conflict with branches. */
    private record Progress(List<Branch> branches, Set<String> ledgerCodes) {}

    private volatile Progress progress = new Progress(List.of(), Set.of());

    /**
     * Compares each ledger's newest record with the branches of which head has no state, and returns null without a conflict. It
     * blocks, and throws ArchiveException. The next call for the same branches skips the ledgers that have passed.
     */
    public @Nullable Conflict findConflict(Archive store, ArchiveHead head, LogLineage lineage) {
        return findConflict(store, head, lineage, Long.MAX_VALUE);
    }

    /** For a store without a record after lastPosition, which needs no request for the branches that start there or later. */
    @Nullable
    Conflict findConflict(Archive store, ArchiveHead head, LogLineage lineage, long lastPosition) {
        List<Branch> branches = head.listUnarchivedBranches(lineage).stream()
                .filter(branch -> branch.hasFirstTime() && branch.startPosition() < lastPosition)
                .toList();
        Progress current = progress;
        if (!current.branches.equals(branches)) {
            current = new Progress(branches, ConcurrentHashMap.newKeySet());
            progress = current;
        }
        if (branches.isEmpty()) {
            return null;
        }
        Archive archive = store.excludeRestoreSource();
        for (String ledgerCode : ArchivedHistory.listLedgerCodes(archive)) {
            if (!current.ledgerCodes.contains(ledgerCode)) {
                Conflict conflict = findLedgerConflict(archive, ledgerCode, branches);
                if (conflict != null) {
                    return conflict;
                }
                current.ledgerCodes.add(ledgerCode);
            }
        }
        return null;
    }

    private static @Nullable Conflict findLedgerConflict(Archive archive, String ledgerCode, List<Branch> branches) {
        ArchivedRecord last =
                findNewestRecord(archive, ledgerCode, branches.getFirst().startPosition());
        return last == null
                ? null
                : branches.stream()
                        .filter(branch -> branch.excludesRecord(last.position(), last.timeMillis()))
                        .findFirst()
                        .map(branch -> new Conflict(last, branch.startPosition()))
                        .orElse(null);
    }

    /** It selects by time, so that a record whose time a faulty replica has lowered yields to those before it. */
    private static @Nullable ArchivedRecord findNewestRecord(Archive archive, String ledgerCode, long afterPosition) {
        var history = new ArchivedHistory(archive, ledgerCode);
        ArchivedRecord checkpointed = new CommonCheckpoints(archive, ledgerCode)
                .findLastRecord(Math.max(afterPosition, history.findLastTailPosition()));
        return Stream.concat(history.listLastRecords(afterPosition).stream(), Stream.ofNullable(checkpointed))
                .max(ArchivedRecord.TIME_ORDER)
                .orElse(null);
    }
}
