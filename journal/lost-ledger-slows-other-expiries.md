# A lost ledger slows the expiry of holds that avoid it (open)

Found by a model testing the [fix for expiries](expiries-halted-a-ledger.md).

## Symptom

With EUR paused and 2,200 USD/EUR transfers waiting, the last of 6,500 USD/GBP holds was released after 3.3 s. That took 0.5 s without the pause, and 0.5 s on 3.0.0 with it.

## Cause

By reading: while a ledger is saturated, `AdmissionControl.tryAdmitExpiry` admits one group of multi-ledger expiries for each report.

The fix was kept, because the bug that it ended halted a healthy ledger for the whole outage. Eviction may now make that rule unnecessary; this was not tried.

## Test

`SaturatedExpiryTest.holdsThatAvoidALostLedgerExpireWithinASecond`, which is expected to fail
