# Concurrent drains restarted the roots of all zones at once

**Found by** a model testing repair on real processes.

**Symptom.** Three roots were drained together. Their leaves restarted as roots within 0.5 s, and transfers stalled for about 2 s.

**Cause.** The planner and `LivenessMonitor` reset a node's health only when its role changed. A leaf that becomes the root restarts in the same role, so it counted as live.

**Fix.** Both ask `Layout.requiresRestart`, which also makes the process restart. A further root now waits at least 2 s after the previous one.

**Test.** `RepairPlannerTest.drainedRootsAreReplacedOneAtATime` and `RepairTest.drainOfAllRootsRestartsOneAtATime` fail without the fix.
