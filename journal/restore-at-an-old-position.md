# A restore succeeded at an old position

**Found by** models' independent tests of the operator's tools and of the archive.

**How it showed.** Beside a healthy cluster, `restore` exited 0 at position 15,512 of 64,711, or failed. One damaged response had the same effect.

**Cause.** Each round of uploads replaces a small last tail with a longer one. `ArchivedHistory` took a listed tail that it could not read for the end of the history.

**Fix.** It lists again until two listings agree, or until an intact chain reaches the previous listing's end. It repeats damaged reads of tails and segments, and goes around a
damaged tail through overlapping ones. A segment counts through its last record, not only its last mark. If objects stay lost and the names show a later position,
`restore` names them and fails; `--accept-data-loss` continues. It always says what limits the position if any object reaches further.

**Rejected, not built.** Listing again only after a missing tail: one listing of a directory can miss both a tail and its replacement.

**Limit.** A deleted last tail leaves no name, and looks like a ledger that uploaded late. `restore` then prints that ledger and both positions, and exits 0.

**Cost.** A second listing of each ledger.

**Test.** `ArchivedHistoryTest`.

`RestoreCommandTest.lostLastTailNeedsConsent` shows the limit, and is expected to fail.
