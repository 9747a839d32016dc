# One account page exhausted the heap of every replica

**Found by** a model's independent test of limits. On a ledger at 77% of its account limit, one page at a past position stopped all four copies in turn.

**Cause.** The query copied every account, and built hash maps of all changes since the position. No budget covered either.

**Fix.** Snapshots have 6% of the heap, which a node's replicas share in proportion to their accounts. A pass keeps the lowest requested numbers that fit, in sorted
arrays, and applies the history to them in place, so the number of changes costs no memory. Passes repeat until the page is full, so the pages are the same as before.
Short or empty pages would have been simpler, but a client may take the next cursor from a page's last account. A pass counts the accounts that it omits and the later openings among them.
Without that, an early position would take a pass over every range that was opened since.

**Cost.** A pass scans the account table and the history since the position. By calculation, exporting a ledger on a node at its account limit takes 25 to 50 passes, in place of one.
Below 2 to 4% of that limit it still takes one.

**Measured.** In one run with 256 MiB heaps and 1.64 million accounts, 98% of the limit, three concurrent listings at different positions all succeeded with the expected totals. The whole ledger took 13 s,
and `verify` 9 s.

**Related lead.** `verify` names each node, but for a position more than one checkpoint interval old the node answered from the archive's checkpoint. This change made it
use its own accounts for 16 intervals, which was [not enough](verify-passed-a-diverged-replica.md).

**Tests.** In `QueryAnswersTest`: `aLedgerThatExceedsTheSnapshotMemoryIsReadInPasses`, `snapshotsKeepTheLowestNumbersThatFit` and `aNamedNodeAnswersFromItsOwnAccountsAtAnOldPosition`.
