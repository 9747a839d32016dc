# A ledger list that was sorted at the upgrade's first start was stored

Found by a model testing the [fix for edited files](edited-first-layout-swapped-ledgers.md).

## Symptom

A cluster of 3.0.0 had deleted its first segments, and its first local records were USD/EUR transfers. It started this release with a sorted list, stored that for good, and showed the currencies swapped.

## Cause

A replica checks that its first local records name its index. An FX transfer between the swapped ledgers names both.

## Fix

History is deleted only after a manifest has listed the ledgers, and the log has that manifest. A sequencer compares the file with it before it confirms the layout, and a leader at its first entry.

## Test

`EditedLayoutTest.sequencersRefuseAnotherOrderThanTheManifests`
