# A returning gateway puts a healthy gateway out of service

**Found by** a model testing repair on real processes.

**Symptom.** A replaced gateway returned, and the leader gave it the work of another gateway of its zone, which answered 410 for a whole delay.

**Cause.** `TargetSelector.findHomeNode` accepts any idle gateway of the zone with a lower index, whether or not the source is its substitute.

**Open.** No fix was tried. It shares its cause with [the added gateway that never returns](added-gateway-never-returns.md).

**Test.** `RepairPlannerTest.returningGatewayDoesNotReplaceAnotherGatewayOfItsZone` is an expected failure. Its control has one gateway in the zone.
