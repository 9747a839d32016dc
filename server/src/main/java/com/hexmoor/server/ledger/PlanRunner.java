package com.hexmoor.server.ledger;

import com.hexmoor.protocol.codec.Operation;
import com.hexmoor.protocol.codec.Outcome;
import com.hexmoor.server.graph.LegRead;
import com.hexmoor.server.runtime.WorkerPool;
import com.hexmoor.server.storage.History;
import com.hexmoor.server.storage.IdIndex;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Executes plans, inline or on workers, with the same results.
 *
 * <p>Workers run four passes: each decodes a range of operations; checks the ids of its index partitions; evaluates
 * and enqueues the checks on its accounts, with bounds standing in for the operations that other workers have not yet
 * decided; and commits the operations whose checks all passed. The rest go to the graph.
 */
final class PlanRunner {
    private final WorkerPool workers;
    private final History history;
    private final AccountShard[] shards;
    private final IdChecker[] idCheckers;
    private final Decider decider;

    PlanRunner(
            WorkerPool workers,
            History history,
            IdIndex idIndex,
            AccountShard[] shards,
            Decider decider,
            Plan anyPlan) {
        this.workers = workers;
        this.history = history;
        this.shards = shards;
        this.decider = decider;
        idCheckers = new IdChecker[shards.length];
        Arrays.setAll(idCheckers, shard -> new IdChecker(idIndex, history, anyPlan));
    }

    IdChecker getIdChecker() {
        return idCheckers[0];
    }

    /** Executes plan on this thread. inHistory says that its records are being replayed from the history. */
    void runInline(Plan plan, boolean inHistory) {
        prepare(plan, inHistory);
        for (int shard = 0; shard < shards.length; shard++) {
            idCheckers[shard].claimIds(plan, plan.idsByShard[shard]);
            shards[shard].prefetch(plan, plan.checksByShard[shard], 0);
        }
        for (int index = 0; index < plan.operationCount; index++) {
            runOperation(plan, plan.operations[index], inHistory);
        }
        decider.graph.drain();
    }

    void runOnWorkers(Plan[] plans, boolean inHistory) {
        workers.runAll(plans.length, index -> prepare(plans[index], inHistory));
        workers.runAll(shards.length, shard -> {
            for (Plan plan : plans) {
                idCheckers[shard].claimIds(plan, plan.idsByShard[shard]);
            }
        });
        workers.runAll(shards.length, shard -> {
            for (Plan plan : plans) {
                enqueueChecks(plan, shard, inHistory);
            }
        });
        workers.runAll(shards.length, shard -> {
            for (Plan plan : plans) {
                commitChecks(plan, shard);
            }
            storeCommits(plans[shard]);
        });
        for (Plan plan : plans) {
            decideRemaining(plan, inHistory);
        }
        decider.graph.drain();
    }

    private void prepare(Plan plan, boolean inHistory) {
        plan.decode();
        if (!inHistory) {
            plan.writeRecords(history);
        }
    }

    private void runOperation(Plan plan, PlannedOperation operation, boolean inHistory) {
        if (operation.originalLocation != PlannedOperation.UNCLAIMED) {
            decider.decideRepeat(operation, inHistory);
            return;
        }
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            evaluate(plan.checks[index], operation, inHistory);
        }
        int outcome = Decider.decideAlone(plan, operation);
        for (int index = operation.firstCheck; index < operation.checkLimit; index++) {
            PlannedCheck check = plan.checks[index];
            if (outcome == Outcome.COMMITTED) {
                shards[check.shard].apply(check);
            } else if (outcome == Outcome.UNDECIDED) {
                shards[check.shard].enqueue(check);
            }
        }
        if (outcome == Outcome.UNDECIDED) {
            decider.startDecision(plan, operation);
        } else {
            decider.finish(operation, outcome, inHistory);
        }
    }

    private void evaluate(PlannedCheck check, PlannedOperation operation, boolean inHistory) {
        AccountShard shard = shards[check.shard];
        shard.evaluate(check);
        if (check.kind == PlannedCheck.UPDATE && check.slot >= 0 && !inHistory) {
            history.setAuxiliary(operation.location, shard.getPackedTerms(check));
        }
    }

    private void enqueueChecks(Plan plan, int shardIndex, boolean inHistory) {
        AccountShard shard = shards[shardIndex];
        IntArrayList indexes = plan.checksByShard[shardIndex];
        for (int start = 0, limit; start < indexes.size(); start = limit) {
            limit = shard.prefetch(plan, indexes, start);
            for (int item = start; item < limit; item++) {
                PlannedCheck check = plan.checks[indexes.getInt(item)];
                PlannedOperation operation = plan.operations[check.operationIndex];
                if (operation.originalLocation == PlannedOperation.UNCLAIMED) {
                    evaluate(check, operation, inHistory);
                    enqueueCheck(shard, check, operation);
                }
            }
        }
    }

    private static void enqueueCheck(AccountShard shard, PlannedCheck check, PlannedOperation operation) {
        if (check.read < 0) {
            operation.needsDecision = true;
        }
        if (operation.knownOutcome != Outcome.UNDECIDED) {
            // A contradiction between the two is reported when the operation is decided.
            if (operation.knownOutcome == Outcome.COMMITTED && !LegRead.isFailure(check.read)) {
                shard.apply(check);
            }
        } else if (operation.type != Operation.TRANSFER && check.read >= 0) {
            shard.apply(check);
        } else {
            shard.enqueue(check);
        }
    }

    private void commitChecks(Plan plan, int shardIndex) {
        IntArrayList indexes = plan.checksByShard[shardIndex];
        for (int item = 0; item < indexes.size(); item++) {
            PlannedCheck check = plan.checks[indexes.getInt(item)];
            if (check.entry != null && !plan.operations[check.operationIndex].needsDecision) {
                shards[shardIndex].queues.commit(check.entry);
                check.entry = null;
            }
        }
    }

    private void storeCommits(Plan plan) {
        for (int index = 0; index < plan.operationCount; index++) {
            if (!plan.operations[index].needsDecision) {
                history.setOutcome(plan.operations[index].location, Outcome.COMMITTED);
            }
        }
    }

    private void decideRemaining(Plan plan, boolean inHistory) {
        for (int index = 0; index < plan.operationCount; index++) {
            PlannedOperation operation = plan.operations[index];
            if (!operation.needsDecision) {
                decider.publishOutcome(operation.position, Outcome.COMMITTED, 0, 0);
            } else if (operation.originalLocation != PlannedOperation.UNCLAIMED) {
                decider.decideRepeat(operation, inHistory);
            } else if (operation.knownOutcome != Outcome.UNDECIDED) {
                decider.finish(operation, Decider.decideAlone(plan, operation), inHistory);
            } else {
                decider.startDecision(plan, operation);
            }
        }
    }
}
