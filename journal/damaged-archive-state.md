# A damaged archive object counted as a missing one

**Found by** models' independent tests of the archive and of restores.

**How it showed.** After 3 s of damaged responses for `cluster/state`, empty nodes admitted operations and overwrote the backup. One flipped bit in
`cluster/restore-source` made a restored cluster forget that it needed the old archive, with no warning.

**Cause.** `ChecksummedObjects.read` returned null for both cases, and its callers took null for "new archive" or "copy finished". The leader also
forgot a conflict that it had seen. The scrub of tails deleted an object after one damaged response, before it had uploaded another.

**Fix.** A damaged object is read three times, and `readIfPresent` tells it from a missing one. The state's key has the log's id and position, so
the owner can replace a damaged state and no other log can. Without such a key, a damaged state makes the archive unavailable. Without any state, the
tails' names give the position. A sequencer keeps the highest position that it has seen. The restore's record has two copies, which the leader repairs from
each other or from memory, and `status` warns if all are lost. A damaged tail is deleted only after its records are uploaded again.

**Rejected, not built.** Never replacing a damaged state is safe, but one flipped bit would stop the backup until an operator acts.

**Cost.** The objects `cluster/states/*` and `cluster/restore-source.copy`, which earlier releases ignore.

**Tests.** `ArchiveOwnershipTest.archiveFaultDoesNotHideLostDisks`, `RestoreSourceTest`, `ArchivedHistoryTest.scrubKeepsATailUntilItsReplacementIsStored`.
