# `restore` copied damaged objects

**Found by** a model's test of the documented limits.

**How it showed.** With one flipped bit in an old segment, `restore` exited 0 and released the old archive.

**Cause.** The copy checked only the number of segments.

**Fix.** Each copy is read back, checked against its checksums or the hash in its name, and repeated if it differs. A damaged segment, or a damaged or missing id file, fails the
command with its key after all other objects are copied. Damaged receipts, marks and common checkpoints are dropped, since readers tolerate their absence.

**Cost.** The copy reads each object once more, and `--resume` reads again what was already copied.

**Tests.** `RestoreCommandTest.damagedObjectKeepsTheOldArchiveUntilItIsRecovered` and `idFileThatIsLostBeforeTheCopyNeedsConsent`.
