# A retry stopped a restored cluster's reads while its old archive was unreachable

**Found by** a model's independent test of the operator's tools, on unchanged processes.

**How it showed.** After `restore --defer-copy`, a random id was retried 15 s into an outage of the old store. Reads timed out, and the backup stopped advancing.

**Cause.** Such ids were looked up only after a probe had failed, and the probe asks only the cluster's own archive.

**Fix and cost.** [Lookups no longer depend on the probe](retry-at-the-start-of-an-outage.md).

**Test.** The process test now holds, and so does a second one, in which the probe missed failing reads. `OldRetryTest.retryAtTheStartOfAnOutageStallsNoFreshTransfer` covers an outage that no probe has noticed; none restores a cluster first.
