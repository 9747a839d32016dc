# A restore could fence a running cluster of another network namespace

**Found by** a model reading the fix for [silence](silence-fenced-running-clusters.md).

**Cause.** A refused connection to a loopback port counted as proof of a stop. In another container or machine with the same `file:` store, every such connection is refused, so one stalled heartbeat sufficed.

**Fix.** The heartbeat names the sequencer's boot id and network namespace. If they differ from those of `restore`, or the heartbeat is damaged, the source counts as one on other machines.

**Rejected, not built.** A file lock in the store: an open file prevents an unmount, and not every network file system has locks. The machine id: cloned machines and containers share it.

**Cost.** After a reboot, replacing a local cluster needs `--take-over`, which the runbook already gives.

**Limit.** A heartbeat of cluster version 4, or of a system without Linux's `/proc`, names nothing, and is judged as before.

**Test.** `RestoreCommandTest.silentSourceIsFencedOnlyFromItsOwnNetworkNamespace`.
