package com.hexmoor.testing.simulation;

import java.util.List;

/** Ends a run with a random sequence of store changes, rollbacks of every disk and restores, each under random faults. */
final class RecoveryProcedures {
    private enum Procedure {
        STORE_CHANGE,
        ROLLBACK,
        RESTORE
    }

    private static final double PROBABILITY = 0.5;
    private static final double EARLIER_POINT_PROBABILITY = 0.2;
    private static final int MAX_PROCEDURE_COUNT = 3;

    private RecoveryProcedures() {}

    /** The cluster of firstRun must be healed and idle. The last procedure is a restore, which checks the resulting backup. */
    static void runIfDrawn(ClusterRun firstRun) {
        RandomChoices random = firstRun.context.getRandom();
        if (!random.drawChance(PROBABILITY)) {
            return;
        }
        ClusterRun run = firstRun;
        var marks = new MarkCheck();
        for (int remaining = random.drawInt(1, MAX_PROCEDURE_COUNT); remaining > 0; remaining--) {
            Procedure procedure = remaining == 1 ? Procedure.RESTORE : random.pickElement(List.of(Procedure.values()));
            run.recordFault(procedure.name());
            switch (procedure) {
                case STORE_CHANGE -> StoreChange.changeStore(run);
                case ROLLBACK -> new ClusterRollback(run).rollBackDisks();
                case RESTORE -> run = new RestoreCheck(run, false, marks).restoreCluster();
            }
        }
        if (random.drawChance(EARLIER_POINT_PROBABILITY)) {
            run.recordFault("RESTORE_EARLIER_POINT");
            new RestoreCheck(run, true, marks).restoreCluster();
        }
    }
}
