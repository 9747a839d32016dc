# A transfer that waits for a lost ledger blocks the statements of uninvolved accounts

**Found by** a model's independent acceptance test.

**How it showed.** At 1b315c26, USD was lost and one FX transfer waited for it. An EUR account that the transfer did not name had a readable balance, but its statement
got HTTP 504, even with `to` before the outage. Without the FX transfer, every read succeeded. At 8d9f263f, 116 of 116 statements timed out in each of two ten-minute outages.
The [guarantees](../docs/guarantees.md#availability) list only reads of the waiting transfers' accounts, totals and the published order as waiting, although
[history](../docs/history.md) says that a statement waits for all earlier operations.

**Cause.** `ReplicaQueries.tryStart` requires the ledger's decided position to reach the query's. By reading the code, account pages wait likewise.

**Suggested fix.** Answer at the decided position if `to` precedes the first undecided operation. Otherwise, skip the undecided records that do not name the account.

**Tests.** `KnownIssuesTest.statementOfAnUninvolvedAccountIsReadWhileATransferWaits` is the expected failure, and `statementIsReadWhileAnotherLedgerIsLost` is its control.

## Why it stays open

No fix was tried, for lack of time.
