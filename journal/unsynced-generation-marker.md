# A crash and a later power loss made a replica rebuild

Found by a model's run of 4,000 new simulator seeds, of which two failed.

## Symptom

In seed 70002039, a standby rebuilt with no damaged disk, because the marker of its generation was missing.

## Cause

A crash came between the marker's creation and its sync. The next start saw the marker and used it, and a power loss then removed it.

## Fix

A start syncs the directory of the markers.

## Cost

One directory sync for each replica at its start.

## Test

`ReplicaDirectoryTest.markerThatACrashLeftUnsyncedIsDurableAfterAStart`, and the kept seed.
