# A returned node deleted the last copy of a ledger

**Found by** a model testing changes of the layout on real processes.

**How it showed.** Repair had moved a ledger off a stopped node. The three current replicas then lost their disks. The node returned, learned the layout, and deleted its 42 MB at once, with no other replica running.

**Cause.** There were two ways to delete a replica. `RetiredReplicas` waited for three ready voters, but only for files that the layout at the start did not place here. A returning node starts with its old layout,
so it took the way of a running source, which deleted unconditionally. So did the target of a cancelled move.

**Fix.** A change of the layout only closes the replica, and `RetiredReplicas` deletes every replica's files. Only a shadow's are deleted at once.

**Cost.** The source of a move keeps its files until the next poll, and for as long as any of the ledger's three replicas is not ready.

**Test.** `MoveSafetyTest.stoppedSourceDeletesItsReplicaOnceAllVotersAreReady`. It had given the node the current `cluster.toml`, which hid the bug; it now runs both ways.
