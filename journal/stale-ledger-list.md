# An added ledger was reported as unknown

Found by a model's independent test of the clients and connectors.

## Symptom

An idle client whose gateway had restarted, and a partitioned gateway, answered `unknown_ledger` or 404 for a ledger with committed transfers.

## Cause

The Java client, on which the HTTP API is built, decided from the last list of ledgers that it had received.

## Fix

On an unknown code the client first reads the leader's position. The leader's layout precedes that answer, and the gateway's new list
precedes its reply, so no protocol change is needed. If the read fails, its retryable code is the answer. `DeferredBatches` keeps
later submissions behind the waiting one. Reconnecting eagerly was considered, and does nothing for a partitioned gateway.

## Cost

A wrong ledger code takes one round trip to the leader, and delays the same client's later submissions by as much. Released Java clients still use their own list.

## Test

`HexmoorClientTest.addedLedgerIsLearnedBeforeARefusalAndKeepsTheCallOrder` and `ledgerIsNotReportedUnknownWithoutASequencer`. Both fail without the fix.
