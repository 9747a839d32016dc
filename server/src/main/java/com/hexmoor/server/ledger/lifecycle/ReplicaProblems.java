package com.hexmoor.server.ledger.lifecycle;

import com.hexmoor.server.ledger.archive.RestoreLoader;
import com.hexmoor.server.ledger.recovery.MoveAdmission;
import com.hexmoor.server.ledger.recovery.OutcomeConflicts;
import com.hexmoor.server.ledger.snapshot.SnapshotClient;
import com.hexmoor.server.messages.RepairTimeouts;
import com.hexmoor.server.runtime.NodeRuntime;
import com.hexmoor.server.runtime.OutcomeConflictException;
import java.util.List;
import java.util.stream.IntStream;

/** Tells an operator why a hosted replica is not ready, or what it waits for. */
record ReplicaProblems(
        NodeRuntime runtime,
        String code,
        ReplicaHost host,
        OutcomeConflicts conflicts,
        MoveAdmission admission,
        ReplicaLoader loader,
        SnapshotClient snapshots) {
    void addProblems(List<String> problems, long nowNanos) {
        OutcomeConflictException conflict = conflicts.getUnresolved();
        if (conflict != null) {
            problems.add(code + " waits for two replicas to agree on an outcome: " + conflict.getMessage());
            return;
        }
        Replica replica = host.findReplica().orElse(null);
        if (replica == null) {
            problems.add(code + " " + loader.describeLoad());
            return;
        }
        replica.maintenance.addProblems(problems, nowNanos);
        if (replica.archiver != null) {
            replica.archiver.addProblems(problems);
        }
        String refusal = admission.getProblem();
        if (refusal != null) {
            problems.add(refusal);
            return;
        }
        RestoreLoader restore = replica.restore;
        if (restore != null && restore.getProblem() != null) {
            problems.add(code + " cannot load its state from the archive: " + restore.getProblem());
        }
        String catchUpProblem = replica.catchUp.getProblem();
        var oldest = replica.engine.getOldestUndecided();
        if (replica.isRecovering()) {
            problems.add(code + " is replaying its history, at position " + replica.getExecutedPosition());
        } else if (snapshots.isCopying()) {
            problems.add(code + " is copying a snapshot: " + snapshots.describeProgress());
        } else if (restore != null && !restore.isComplete()) {
            problems.add(code + " is loading its restored state, at position " + replica.getDecidedPosition());
        } else if (catchUpProblem != null) {
            problems.add(code + " cannot catch up: " + catchUpProblem);
        } else if (!host.knowsLogEnd()) {
            problems.add(code + " waits for a majority of the sequencers to report the end of the log");
        } else if (!host.isServing()) {
            problems.add(code + " is catching up, at position " + replica.getExecutedPosition());
        } else if (replica.maintenance.isBackfilling()) {
            problems.add(code + " serves, and is fetching the archived files that its siblings keep: "
                    + replica.maintenance.describeBackfill());

        } else if (replica.maintenance.getDamagedSegmentCount() > 0) {
            problems.add(code + " serves, and is fetching intact copies of "
                    + replica.maintenance.getDamagedSegmentCount() + " damaged segments");
        } else if (replica.engine.hasEvicted()) {
            problems.add(
                    "%s has %d undecided operations, more than fit its heap, and keeps some on disk; the oldest is at position %d"
                            .formatted(code, replica.engine.getUndecidedCount(), replica.getDecidedPosition() + 1));
        } else if (oldest != null && nowNanos > oldest.repairNanos + RepairTimeouts.WIDEN_NANOS) {
            List<String> ledgers = IntStream.range(0, oldest.getParticipantCount())
                    .map(oldest::getParticipant)
                    .filter(participant -> participant != host.ledger)
                    .mapToObj(runtime.getCluster().ledgers()::get)
                    .toList();
            problems.add("%s has %d undecided operations; the oldest, at position %d, waits for %s"
                    .formatted(
                            code,
                            replica.engine.getUndecidedCount(),
                            oldest.position,
                            ledgers.isEmpty() ? "its id check" : "one of " + ledgers));
        }
    }
}
