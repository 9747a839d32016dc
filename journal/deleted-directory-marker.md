# A replica that repaired an emptied data directory could not restart

**Found by** a model's independent test of the disks, on real processes.

**Symptom.** After `rm -rf DATA/*` under a running replica, it rebuilt and was ready. Every later start exited 1, because the directory had files and no marker. An idle replica stayed ready with no file.

**Cause.** Only the start looked at the marker, while `open` and `link` created any missing directory.

**Fix.** Both check the marker, and so does the periodic check of free space. A node without it creates it again and stops, and its next start recovers from what is left. Only stopping was rejected by reasoning: after a partial deletion, the start would still refuse the directory.

**Second fix.** A marker that was replaced, as by copying a backup over the directory, passed the check although the open files were unlinked. The check now compares the file key.

A sequencer may thus start with any subset of its files. That is safe, because it [distrusts its disk](../docs/internals/sequencer.md#the-restart-rule) after every start, and a deletion that spared the marker always had that result.

**Cost.** One `stat` for each opened file. Deleting only the marker now stops the node once.

**Tests.** `DataDirectoryTest.deletedMarkerIsFatalAndTheNextStartAcceptsTheDirectory` and `replacedMarkerIsFatal`; `SequencerStorageTest.leaderWithHalfOfItsFilesDeletedLosesNothing`.
