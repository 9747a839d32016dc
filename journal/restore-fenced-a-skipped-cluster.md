# A restore dropped the payments of a cluster that it had skipped

Found by a model testing the acknowledged fences, with a slow store.

## Symptom

A was restored to B, whose store was slow during its first 500 transfers. `restore --take-over` skipped B as unused, fenced it, read its acknowledgement of position 503, and exited 0 at A's position 3.

## Cause

Whether B was unused was decided once, before its fence, from what it had uploaded.

## Fix

The acknowledgement counts as use, and the test is repeated after the fence. Unless `--cluster` named the source, `restore` then fails and names B.

## Test

`RepeatedRestoreTest.takeOverFailsIfASkippedRestoreAcknowledgesNewOperations`
