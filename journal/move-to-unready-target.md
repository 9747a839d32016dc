# A move retired its source for a target that could not serve

**Found.** A model's independent test of the operator's tools: with one replica down, a move to a node below its disk reserve
exited 0 and stopped the ledger.

**Cause.** The leader checked only the target's durable position and its backfill. `ledger add` had the same mistake: it ignored
problems that did not name the ledger.

**Fix.** A node reports a replica as incomplete until it is ready, and the node has disk space and heap. `ledger add` counts a
node that is not ready only if each of its problems names another ledger.

**Cost and limits.** A move does not finish while its target cannot follow a relay.

**Test.** `MoveSafetyTest.sourceStaysWhileTheTargetIsBelowItsDiskReserve`, `LedgerCommandTest`.
