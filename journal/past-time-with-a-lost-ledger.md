# A read at a past time needs every ledger

**Found by** a model's reading of the code, in an independent test of the clients. It then showed in a simulated cluster, and was not tried on real processes.

**How it shows.** With all replicas of EUR stopped, a time 5 s in the past was not resolved to a position within 30 s. A read of USD `at` that time needs that position.

**Cause.** Each ledger's history has only its own operations' times, so `QueryService.findPosition` takes the highest answer of all ledgers.

**Still open.** No fix was tried. Asking only the ledgers that are read needs another request, and would give one time several positions.

**Test.** `KnownIssuesTest.pastTimeIsResolvedWhileAnotherLedgerIsLost` is expected to fail.
