# Open leads

Models found these by reading the code, mostly in independent tests. None has a test, only those marked "seen once" were run, and a later change may have ended some.
Bugs that a test shows are in the [known issues](../docs/known-issues.md).

## Possible crash or hang

| Where | Lead |
|---|---|
| Heap limits | Without `heap_mebibytes`, `restore --hosts` [cannot know](restore-to-small-heaps.md) whether the accounts fit smaller machines. After a node's ledgers change, its block and id caches keep their limits until a restart. |
| Strict probes | A condition or an overdraft limit can change in the 20 ms after a held frame's probe. |
| Split relay routes | A replica that is alone on the root may have its hash compared by no relay. |
| `restore --accept-data-loss` | It may rebuild no id partition after the first that it cannot recover. |
| Relays | Seen on one cluster: with a ledger lost, a restart of all relays stalled healthy FX transfers for 9 to 13 s. |
| Upgrade from format version 2 | Seen once: three snapshot uploads failed on missing objects. An earlier build's sibling may delete unfinished snapshots. |
| `submit` | It omits the warning about an overtaken line if either line is a duplicate, or the earlier one is `unknown`. It would hang after an `OutOfMemoryError` in its reader thread. |
| Migration from format version 1 | It logs `backup_failed` before the sequencers answer, so old history may lack common checkpoints, which would slow past reads. In the simulator, the fixture's 549 positions logged no such event, and got no checkpoint whether the sequencers started first or last; the cause is unknown. |
| `HttpConnection` | A POST whose response outgrows its reservation while the principal's share is full is executed, and its connection closed. |
| HTTP bodies with an unknown ledger | Seen once, on a loaded machine: they delayed another principal's read. They are encoded on the I/O thread. |
| Nodes with different `archive_url` | A replica that is left on an [abandoned one](segments-of-an-abandoned-log.md) can take a segment's marks from it, and pass those checksums to a sibling. |
| `log export` | [Pages in flight](prefetched-log-pages.md) can expire if the link slows abruptly. |
| `ledger add` | It does not [check the heap](ledger-added-to-a-full-node.md) of a host that does not answer. |
| Verification of version 2 id runs | A replica is ready before the rewrite is checkpointed, so a restart in between repeats it. After a restore, it may read the old archive before the replica is ready. |
| Archived snapshots | An unconfirmed copy uploads none. `status` has no warning about the age of the newest one, which lengthens a restore. |
| `AccountTable` | About 5,600 colliding accounts grow its directory to 4 MB, apparently outside the heap budget. |
| A standby with hung reads | Seen twice on one cluster: funded transfers were refused as `overloaded`. |

## Not tried on real processes

- Faults: a bad sector, and pages that vanish after a failed fsync.
- Deployment: systemd, Amazon S3, a real file above 5 GB, and a restore over a slow link.
