# Every replica discarded its state at once

**Found by** models' independent tests of the history and of disks.

**How it showed.** One statement failed on each replica in turn. Each started an empty generation, the log had dropped its start, and no restart brought the
ledger back. Separately, a replica that lost the empty file `generation-1` deleted its intact history.

**Cause.** Any `CorruptDataException` of a reader started a rebuild, and nothing returned to the earlier generation. A directory without markers counted as new.
Reading the code showed two more paths. A second rebuild kept only the oldest generation, although a later one might be longer. One that began during a cleanup
deleted the generation that it replaced, while the cleanup deleted the other.

**Fix.**
- A reader's failure fails only that reader. The history then reads its unsealed blocks, and only their damage starts a rebuild.
- `RebuildWatchdog` detects a rebuild that neither the log nor a sibling supplies, and the replica reopens its longest earlier generation.
- A rebuild keeps the oldest and the longest generation. Files without any marker become an earlier generation.

**Rejected, not built.** Returning after a plain timeout would let a diverged replica answer again whenever its siblings are unreachable. So every other replica must
answer first, and a lost machine must be replaced. Opening unmarked files at once could open a partial snapshot.

**Cost.** A node can hold three generations instead of two. A return takes 5 s. Earlier files that fail the checks of a start are kept but not used.

**Tests.** `LastCopyTest`, `ReplicaDirectoryTest`, `HistoryTest.readerThatFailsOnIntactFilesFailsOnlyItself`.
