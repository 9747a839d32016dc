# After one spare with too little heap, repair ignores further spares

**Found by** a model testing repair on real processes.

**Symptom.** `status` asked for a spare. The operator added a large one, which stayed idle, and the ledger kept two replicas.

**Cause.** `RepairPlanner.evacuateReplica` tries no unused node while a live substitute exists, so that one ledger does not use up every small spare.

**Open.** No fix was tried. A spare reports its quota only after it has taken a role, so the planner cannot tell a large one from a small one.

**Test.** `RepairPlannerTest.addedSpareTakesAReplicaThatDoesNotFitTheSubstitute` is an expected failure. Its control has no small spare.
