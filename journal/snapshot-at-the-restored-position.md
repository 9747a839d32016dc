# `restore` skipped a snapshot that ended at the restored position

**Found by** a model's reading of `LedgerBackup`, and shown in the simulator.

**How it showed.** The newest snapshot ended at the log's last position, 2,048, and a segment after the previous snapshot was lost. The history was unreadable after position 1,454.

**Cause.** The new log starts at the restored position with checksum 0. A replica gets that cursor from the mark after the snapshot, so the snapshot had to end earlier.

**Failed attempt.** Accepting an equal position passed the first test. With a snapshot that was opened a second later, its files had the old log's checksum at that position,
and the restored replicas refused the new log as contradicting them.

**Fix.** `restore` accepts an equal position, and `Inbox` reports checksum 0 at `restored_position`, whatever the source of its input. The image always has a piece with the last position,
which gives the image its end and the new log its first batch time.

**Rejected, not built.** Replacing the mark would have to change the journal, the segment's marks and the checkpoint's cursor.

**Cost.** A cluster that this `restore` has created needs nodes of this build.

**Tests.** `RestoredBackupTest.snapshotAtTheRestoredPositionNeedsNoEarlierSegment` and `clusterContinuesFromASnapshotWithTheOldLogsLastMark`.
