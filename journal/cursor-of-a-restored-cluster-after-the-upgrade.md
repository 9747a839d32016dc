# The upgrade refuses some cursors of a restored cluster

Found by a model testing the upgrade from 3.0.0. It is open.

**Symptom.** 3.0.0 restores a cluster, and a reader stores a cursor at or below the restored position. After the upgrade that cursor gets
`history_lost`, although nothing is lost. A cursor one position later continues.

**Cause.** 3.0.0 stored no branch for positions before the first one that it knew, and accepted such cursors unchecked. They are now
[checked](second-restore-accepted-lost-marks.md).

**Why it is not fixed.** The cursor cannot be told from one that the source of the restore issued, which may have passed lost events.
Accepting both would hide a loss. The reader starts again with `from`, as after the restore.

**Test.** `OldCursorTest.cursorAtTheRestoredPositionContinues`, which is expected to fail.
