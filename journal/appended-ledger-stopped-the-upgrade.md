# The check of an edited ledger list stopped an upgrade

Found by a model testing the [fix for edited files](inserted-ledger-stopped-the-cluster.md), before its release.

## Symptom

Every sequencer exited with "the log has 2 ledgers, but cluster.toml lists 3" in a cluster that had appended a ledger as the manual of 1.0.0 says.

## Cause

The check assumed that one batch creates all ledgers of the first layout, and ran after every replayed entry. It therefore compared the file with a past count.

## Fix

Only a leader, at an entry of its own term, finds that the file lists too many. No sequencer confirms the file's layout before its log has created as many ledgers.

## Test

`EditedLayoutTest.replayDoesNotTakeAnEarlierLedgerCountForAnEdit`
