# In an archive outage, one archived hold stopped the expiry of new ones

Found by a model testing holds on real processes.

## Symptom

A hold of 1 s that was created during the outage was still held 30 s after its deadline.

## Cause and fix

Its record was in one query with an archived hold's, and that query failed as a whole. Now [only one sweep reads the archive](archived-holds-stopped-expiry.md). If a block is unreadable, that sweep skips one
hold and continues, so a lost segment does not stop the other archived holds either.

Skipping twice as many holds after each failure would save queries in an outage, but would skip the same readable holds in every sweep.

## Test

`ArchivedHoldsTest.outageDelaysOnlyTheArchivedHolds` and `lostSegmentsDelayOnlyTheirOwnHolds`. On real processes, the new hold was released 0.2 s after its deadline.
