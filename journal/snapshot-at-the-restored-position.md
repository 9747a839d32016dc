# `restore` skips a snapshot that ends at the restored position

**Found by** a model's reading of `LedgerBackup`, and shown in the simulator.

**How it showed.** The newest snapshot ended at the log's last position, 2,048, and a segment after the previous snapshot was lost. The history was unreadable after position 1,454.

**Cause.** The new log starts at the restored position with checksum 0. A replica gets that cursor from the mark after the snapshot, so the snapshot must end earlier.

**Test.** `RestoredBackupTest.snapshotAtTheRestoredPositionNeedsNoEarlierSegment` is expected to fail.

## Why it stays open

Accepting an equal position made that test pass, and was undone. By reading, a snapshot whose journal has the old log's mark at that position keeps it, because
`HistoryTail.appendMark` and `Inbox.addHistory` ignore a mark that does not advance. The replica would then refuse the new log's first batch, also with an intact archive.
A fix must replace that mark, which was not tried. The case needs a lost archived object, and `restore` names it and asks for consent.
