# A cursor file outlived its events

Found by a model testing the command line under a power loss.

## Symptom

After `hexmoor events --cursor-file cursor >> events.jsonl` and a power loss 7 s later, the resumed file had 1 of 101 transfers.

## Cause

The command synced the cursor, but only flushed its output. ext4 commits a rename within 5 s, and appended data after about 30 s.

## Fix

If standard output is a regular file, the command syncs it before it saves the cursor, and fails if that fails. A pipe cannot be synced, so its reader must keep the cursor with its own data.

## Cost

One more fsync for each page.

## Test

`EventsCommandTest.cursorIsSavedOnlyAfterTheOutputFileIsSynced` writes to a file whose fsync fails.
