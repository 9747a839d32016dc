# An idle ledger verified its old id runs again at each start

**Found by** a model's independent test of storage, on real processes.

**How it showed.** After an upgrade from format version 2, USD got no operation. Its nodes restarted in turn during an archive outage, stayed unready, and refused fresh random ids as `overloaded`.

**Cause.** A replica skipped its checkpoint unless it had executed an operation, so no durable manifest named the rewritten runs.

**Fix.** A checkpoint starts as soon as the last run is rewritten. A replica still reports readiness before that, so by reading a restart in between still repeats the verification.

**Cost.** One checkpoint for each upgraded replica.

**Test.** `IdVerificationTest.idleLedgerDoesNotRepeatTheVerificationAfterARestart`.
