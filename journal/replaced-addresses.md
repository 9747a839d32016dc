# Running and restarted nodes disagreed on relay routes

**Found.** A model's independent test of the operator's tools: after `replace` moved two leaf relays, a rolling restart stopped a
ledger with two ready replicas. By reading, gateways also advertised a replaced gateway's old address.

**Cause.** Routes compare host names, and node logic kept those of its start. Replicas attached to different relays, so none saw a
majority.

**Fix.** Every node checks `cluster.toml` each second, and handles new addresses like a layout change. Routes from replicated data
alone were rejected, because the first layout's hosts are not replicated. Merging voters in the gateway would have left the hash
comparison split.

**Cost and limits.** Routes still differ while machines have different files, and on a running node of the previous release.

**Test.** `RunningProcessTest.nodeLogicLearnsAReplacedAddress`.
