# The drain of every gateway never ended

**Found by** a model testing repair on real processes.

**Symptom.** Two gateways with a spare each were drained at the same time. Both commands waited, and `status` had no warning.

**Cause.** A gateway is interrupted only while another is live, and that check used the candidates for new work, which exclude drained nodes.

**Fix.** `RepairPlanner.mayInterrupt` counts every live gateway that is in service. The last one waits until a substitute has started.

**Test.** `RepairPlannerTest.drainOfAllGatewaysKeepsOneRunningAndEnds` fails without the fix.
