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
runs that differ only in that time have different answers, so the read fails.

No rule on today's data can answer without giving up a safety promise:

- The lower answer breaks "a cut-off is final" in the run where that operation is before the time. The position is public and names no ledger, so a client that later reads the lost ledger there misses it.
- The higher answer shows an operation after the time in the other run.
- A request that names its ledgers would get their right state, but at a position that is not the cut-off, so one time would have several positions.

Only another copy of the lost ledger's times helps. Every time in a run of its operations needs its own answer, so that copy needs an entry for each batch, forever: in every other ledger's
history, or on the sequencers, whose disks are bounded today. That is a new durable format, and would not cover the history that exists. The archive has such a copy of older operations, but it is optional, and gateways do not
read histories. Neither was built.

`LostLedgerCutoffTest.droppedTimeNextToAnOperationOfTheLostLedgerIsResolved` is expected to fail.
