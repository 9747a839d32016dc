# A fence ended with the old cluster's objects

**Found by** a model testing the restore.

**How it showed.** `restore` released the old objects, the operator deleted them, and the old machines booted. The cluster, which had reported its fence, paid again.

**Cause.** The fence was only in the store and in memory.

**Fix.** The leader appends it to the log's catalog, after the last operation. A cluster that was down has never seen it, so `restore` and the runbook now release only `ledgers/`.

**Rejected, not built.** A file on each sequencer: a sequencer that had missed the fence could still win an election, and admit operations until a peer's report arrived. Raft already excludes that for a committed entry.

**Format.** `Catalog.successor_cluster_id` needs no cluster version. Release 3.0.0 ignores it, and relies on the store as before. In the middle of a rolling upgrade, a leader of that release
can therefore admit operations after the acknowledgement, until a poll has found the fence.

**Tests.** In `FencedLogTest`, `acknowledgedFenceOutlastsTheStoresObjects` and `acknowledgementNeedsAMajorityAndHasTheLastPosition`. After a rolling restart in an outage, the status now names the fence, which that test expects.
