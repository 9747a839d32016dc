# A relay that had lost the sequencers kept its vote

**Found by** a model's independent test of the [outcome votes](../docs/internals/architecture.md#outcome-votes), which caused it.

**Symptom.** With one replica down and another zone's relay cut off from the sequencers, the median latency stayed at 266 ms instead of 6 ms.

**Cause.** That relay still reported a live replica, so the gateway waited for its vote until it fetched each outcome.

**Fix.** A relay that is 500 ms behind the log has no vote.

**Cost.** Like a zone that is down, it then protects no outcome against a diverged replica.

**Test.** `StaleRelayTest` fails without the fix, at 262 ms.
