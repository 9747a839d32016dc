# In a rolling upgrade, a snapshot stopped a node of the previous release

**Found by** a model's independent test of disks and upgrades, on real processes. The [fix of colliding ids](colliding-ids.md) introduced it.

**How it showed.** With two zones upgraded, a ledger node of the previous release missed 300,000 transfers. It then exited at each of three starts, with `id manifest has format version=3, expected=2`.

**Cause.** `SnapshotServer` offered its files of data format version 3 to any sibling. We had recorded one stop as a cost, and missed that every start repeats it.

**Fix.** A replica ignores a request for a snapshot on a link of protocol version 2. The previous release already executes the history while it has no manifest.

**Cost.** Until it is upgraded, a node whose siblings are both upgraded catches up at the speed of execution. It depends on the archive for history that they no longer keep on disk.

**Test.** `SnapshotTest.replicaOfProtocolVersion2GetsNoSnapshotAndExecutesTheHistory`.
