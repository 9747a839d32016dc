# A restored cluster needed the old archive to start and to make a backup

**Found by** a model's independent test of restores.

**How it showed.** While its nodes could not reach the old archive, a restored cluster uploaded no segment, and a second restore lost 12,000 transfers. With one old
duplicate after the snapshot, its ledger did not start.

**Cause.** Every upload first read the receipt of the last archived segment, which was inherited. The image's records omit the original of a duplicate, so
execution searched for it in inherited objects.

**Fix.** Uploads skip that check for an inherited segment, and a ledger inherits only the segments that its snapshot omits. A listing of common checkpoints omits
unreachable ones. Tails and images carry each duplicate's original, and a replica uses that when its own search waits for the archive.

Tails of format version 2 lack the originals. For their duplicates, `restore` searches the snapshot's id files, and copies the summaries, partitions and segments that the search
needs before the cluster can start. The replica repeats the search, so the command decides no outcome.

**Rejected, not built.** A scan of the history for those originals would make the start wait for the whole archive. The first guess was that the records already had the
originals; only segments do, hence the addition to tails. It has the form of a mark, which readers of format version 2 skip.

**Cost.** 24 bytes in a tail for each duplicate or conflict. With one in a tail of format version 2, `restore` reads the checkpoint once more, and copies those objects first.

**Tests.** `RestoredBackupTest.backupAdvancesWithoutTheOldArchive` and `duplicateWithAnOldOriginalIsLoadedWithoutTheOldArchive`.

`duplicateInAVersion2TailIsLoadedWithoutTheOldArchive` covers format version 2.
