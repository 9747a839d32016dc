# A gateway that was added after a spare never gets its work back

**Found by** a model testing repair on real processes.

**Symptom.** The gateway was replaced by that spare, returned, and answered 410 indefinitely.

**Cause.** `TargetSelector.findHomeNode` takes the lower index for the gateway that clients know.

**Open.** No fix was tried. `RepairState.substitutes` alone is not enough: after a return it names the gateway as the substitute of the former spare, so the two would alternate. The layout must record which one was a spare.

**Test.** `RepairPlannerTest.returningGatewayReplacesASubstituteWithALowerIndex` is an expected failure. Its control has a gateway of the first layout.
