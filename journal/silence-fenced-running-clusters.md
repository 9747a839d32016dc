# Silence fenced running clusters

**Found by** models testing the restore, in three ways.

**How it showed.** Without `--take-over`, `restore` fenced a healthy cluster for good: one whose store answered each request after 5 s, an idle one of release 2.0.0,
and one whose `cluster.toml` had a shorter `archive_interval_millis` than its nodes.

**Cause.** One interval without a new heartbeat counted as proof of a stop.

**Fix.** `ClusterActivity.hasStopped` needs positive evidence: a `file:` archive, loopback addresses, and a refused connection to each sequencer's port. The heartbeat can only veto.
Every other source, and each of formats 2 and 3, needs `--take-over`, or becomes a rehearsal.

**Rejected, not built.**
- A longer silence: a store can always be slower.
- A refused connection to another machine: a firewall gives the same answer.
- The locks of the data directories: the archive does not name them, and a probe that takes one can fail a starting node.

**Limit.** A loopback cluster in another network namespace or on another machine, whose `file:` store is shared with this one, looked stopped if its heartbeat also stalled for an interval. [A later fix](restore-from-another-network-namespace.md) ended that.

**Cost.** A lost cluster of several machines, or with an `s3:` archive, needs `--take-over`, which the runbook already gave.

**Tests.** In `RestoreCommandTest`, `silentSourceWithAnOpenPortIsNotFenced` and `silentSourceOnOtherMachinesNeedsTakeOverAndIsNotConfirmed`; `MigrationCommandsTest.earlierReleaseWithARunningGatewayIsNeverFenced`.
