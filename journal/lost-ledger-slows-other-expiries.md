# A lost ledger slows the expiry of holds that avoid it 

Found by a model testing the [fix for expiries](expiries-halted-a-ledger.md).

## Symptom

With EUR paused and 2,200 USD/EUR transfers waiting, the last of 6,500 USD/GBP holds was released after 3.3 s. That took 0.5 s without the pause, and 0.5 s on 3.0.0 with it.

## Cause

While a ledger was saturated, `AdmissionControl.tryAdmitExpiry` admitted one group of multi-ledger expiries for each report, whichever ledgers they named.

## Fix

An expiry now waits only while one of its own ledgers is silent. Without any rule, 887 expiries of the lost ledger waited in `LostLedgerExpiryTest`, just more than fit the heap.

## Test

`SaturatedExpiryTest.holdsThatAvoidALostLedgerExpireWithinASecond`
