# A transfer that waits for a lost ledger blocks the statements of uninvolved accounts

**Found by** a model's independent acceptance test.

**How it showed.** At 1b315c26, USD was lost and one FX transfer waited for it. An EUR account that the transfer did not name had a readable balance, but its statement
got HTTP 504, even with `to` before the outage. Without the FX transfer, every read succeeded. At 8d9f263f, 116 of 116 statements timed out in each of two ten-minute outages.

**Cause.** `ReplicaQueries.tryStart` required the ledger's decided position to reach the query's.

**Fix.** After 50 ms, a statement reads past undecided records. If one opens its account, or has a leg on it before `to`, the statement returns its permit, waits for
that outcome and starts again. An undecided operation keeps later segments from being sealed, which needed three more changes:

- The Bloom filters include the accounts of undecided records, so that a later statement cannot skip one.
- There are at most 256 filters.
- A page ends after it has scanned four such segments.

Queries that do wait could also fill a replica's 512 slots, so that lookups were refused. At that limit, a stalled query is now refused in place of the new one.

**Cost.** During a stall each page takes 50 ms more, and a statement scans the history since the stall that the filters do not cover. Account pages needed
[a fix of their own](account-page-waits-for-lost-ledger.md).

**Tests.** `KnownIssuesTest.statementOfAnUninvolvedAccountIsReadWhileATransferWaits` failed before the fix. `StalledStatementTest` compares statements with a model, and covers the waits
and the limits on pages and queries. The process test now holds.
