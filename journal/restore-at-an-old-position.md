# A restore succeeded at an old position

**Found by** models' independent tests of the operator's tools and of the archive.

**How it showed.** Beside a healthy cluster, `restore` exited 0 at position 15,512 of 64,711, or failed. One damaged response had the same effect.

**Cause.** Each round of uploads replaces a small last tail with a longer one. `ArchivedHistory` took a listed tail that it could not read for the end of the history.

**Fix.** It lists again until two listings agree, or until an intact chain reaches the previous listing's end. It repeats damaged reads of tails and segments, and goes around a
damaged tail through overlapping ones. A segment counts through its last record, not only its last mark. If objects stay lost and the names show a later position,
`restore` names them and fails; `--accept-data-loss` continues. It always says what limits the position if any object reaches further.

**Rejected, not built.** Listing again only after a missing tail: one listing of a directory can miss both a tail and its replacement.

**The first fix missed** a deleted last tail, which leaves no name and looks like a late upload. Each round now records the position that the archive has reached in
`ledgers/CODE/end-position`, which `restore` reads before it lists. The sequencers' position cannot serve for that, because it is usually ahead in a healthy archive.
An archive of an earlier build gets the record in the first round after the upgrade.

**Cost.** A second listing of each ledger. Each replica reads one small object a round, and one writes it if the position has moved.

**Tests.** `ArchivedHistoryTest` and `RestoreCommandTest.lostLastTailNeedsConsent`.
