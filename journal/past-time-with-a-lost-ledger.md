# A read at a past time needed every ledger

**Found by** a model's reading of the code, in an independent test of the clients. It then showed in a simulated cluster.

**How it showed.** With all replicas of EUR stopped, a time 5 s in the past was not resolved to a position within 30 s. A read of USD `at` that time needs that position.

**Cause.** Each ledger's history has only its own operations' times, so the gateway took the highest answer of all ledgers. A live ledger also answered only once it had
decided the whole log, which a transfer that waits for the lost one prevents.

**Fix.** A replica answers once it has executed the log. While a ledger is unavailable, `CutoffSearch` takes the others' answer, and confirms or corrects it:

1. It is exact if a live ledger has the next position.
2. Otherwise a sequencer confirms that the lost ledgers have no later operation, or searches the times of its retained batches.

**Cost.** Up to two more round trips while a ledger is unavailable. Sequencers take this query from link protocol version 4 on.

**Tests.** `KnownIssuesTest.pastTimeIsResolvedWhileAnotherLedgerIsLost` failed before the fix. `LostLedgerCutoffTest` covers each step. On real processes with EUR killed,
five times around its last operations gave their exact positions.

## Why it stays open

If the operation after the live ledgers' answer names only lost ledgers, and the sequencers have dropped its batch, no running node knows its time. Two
runs that differ only in that time have different answers, so the read fails. The archive may have the record, but gateways do not read histories. The state of the
ledgers that are read is the same under both answers, so a request that names them could succeed. That is a new request, which gives one time several positions, and was not built.

`LostLedgerCutoffTest.droppedTimeNextToAnOperationOfTheLostLedgerIsResolved` is expected to fail.
