# During another ledger's outage, a snapshot held a descriptor for each segment

**Found by** a model's independent test of the core, on real processes.

**How it showed.** EUR was down, and each of USD's 2,400 segments had a transfer that waited for it. With a limit of 2,048 descriptors, one replica got an empty disk, and both siblings exited.

**Cause.** [The earlier fix](snapshot-descriptors.md) kept a descriptor for each segment that lacks outcomes, because sealing replaces that file. It assumed that those are few.

**Fix.** A hard link keeps that version, and is opened for each read like any other file. The end of the snapshot deletes it, and a start deletes those that a crash has left. Backups use the same code.

**Rejected, by reasoning.** Refusing a snapshot above some number of such segments would stop the backups, and slow down rebuilds, just when a ledger is already lost.

**Cost.** A link and an unlink for each such segment, and one listing of the history's directory at a start.

**Test.** `SnapshotSegmentTest`.
