# A finished move left a wrong status and the source's files

**Found.** A model's independent test of the operator's tools: after a move from a stopped node, `status` reported a lost majority
while transfers committed, and the source kept its files.

**Cause.** `status` used the layout of `cluster.toml` and counted a move's target as a voter. A node deleted only the replicas
that its process had opened.

**Fix.** A node adds its layout to a status reply if it is newer than the requester's. `ledgers` omits a ledger that is still
moving to the node. `RetiredReplicas` deletes the files of a ledger that the node no longer hosts. The sequencers' confirmation
alone was rejected as its condition, because they may lag; all three voters must also report themselves ready.

**Cost and limits.** With a stale file, `status` asks every node twice. The files stay while a voter is down.

**Test.** `DirectStatusTest`, `MoveSafetyTest.stoppedSourceDeletesItsReplicaOnceAllVotersAreReady`.
