# The audit of release 3.0.0

A model that wrote none of the product listed the promises of the requirements and the manual anew, compared the list with
[the audit](../docs/internals/audit.md), closed the gaps, and ran it under faults. The list and its grouping are model-labelled.

## Gaps in the earlier audit

| Gap | Now |
|---|---|
| No token was revoked under load, and no read or debit outside a scope was attempted | `AccessLoad` |
| No two principals used the same id, and nothing checked `original_position` | `AccessLoad` |
| The approval key never rotated | It rotates after every 100 approvals |
| A hold was resolved within a second or never, and always alone. So no resolution needed a replica, the archive, or a hold from before an outage. | 200 stay open, and are resolved at random ages, up to 20 in a request |
| A read of holds could be arbitrarily stale, or omit every leg | Both are violations |
| Events used only the Java client, one page size, and mostly the gateway's ring | HTTP on random gateways, random limits, and a reader that starts after the load |
| A valid transfer that was refused for good, as `forbidden` or `history_lost`, counted as a correct refusal | It is a violation |
| No HTTP request had a history mark, and no mark was presented after a restore | Both are checked |
| `HoldHistory` had no test with a planted defect | `HoldHistoryTest` |
| The check read the whole log seven times, which took over ten minutes from an archive of 64 KiB segments | Twice |

Three false alarms were the audit's own. A log page that was retried during the replay would have counted as a gap. Expiries that a restored
cluster submits by itself counted as a changed prefix. An `expires_at` after the year 9999 is printed 1 ns early, which rounds to the same microsecond.

## Promises that the audit checks

The names are those of `Promise`. *Unit* is a defect that a test plants in the checker's input, and *product* one of the [defects planted in the product](#defects-planted-in-the-product).

| Promise | Source | Check | Planted |
|---|---|---|---|
| An acknowledged result survives, with its outcome, position and time | Brief | `ACKNOWLEDGED` | Unit |
| Every outcome equals serial execution: funds, limits, states, conditions, expiry, `override`, wide transfers, held amounts. Positions have no gap, and time never decreases. | Brief, API, controls, holds | `SERIAL_ORDER` | Product |
| All replicas of a ledger agree | Brief | `REPLICAS_AGREE` | Product |
| No read sees part of a transfer | Brief | `ALL_LEGS_OR_NONE` | Unit |
| Each currency's total is conserved, also at past positions | Brief | `CONSERVED_TOTALS` | Unit |
| A read reflects a prefix | Brief | `PREFIX_READS` | Both |
| Reads never go backwards, on any gateway | Brief, API | `LINEARIZABLE_READS`, `MONOTONIC_READS` | Unit |
| An id has one effect at any age, and a repeat gets the first result | API, ids | `AT_MOST_ONCE`, `ACKNOWLEDGED` | Unit |
| Ids belong to a principal, and a conflict describes the first use | API | `SERIAL_ORDER`, `CONFLICT_ORIGINALS` | Both |
| Refused means never sequenced | API | `REFUSED` | Unit |
| An operation follows all that was seen before it | Guarantees | `REAL_TIME_ORDER` | Unit |
| A connection's or request's order is kept, also across the Java client's retries | API, protocol | `CONNECTION_ORDER`, `RETRY_ORDER` | Unit |
| Lookups and log pages never change, also from the archive | API | `STABLE_RECORDS` | Unit |
| A statement has exactly its account's transfers, balances and payers | API | `STATEMENTS` | Unit |
| Account pages reflect one position, also a past one | API | `ACCOUNT_PAGES` | Both |
| A cut-off is final | Guarantees | `CUTOFFS` | Unit |
| A valid call gets its answer or a retryable error, in HTTP as in the binary protocol | API | `VALID_RESPONSES` | Unit |
| An approval moves only its terms, and ends with its token or key. A retry outlasts it. | Approvals | `APPROVALS` | Both |
| Exactly one resolution takes effect, only the resolver's, and due holds expire. Reads of holds are current. | Holds | `HOLDS` | Both |
| A cursor gives each event once and in order, at any age, and nothing outside the token's rule | Events | `EVENTS` | Both |
| A `member_admin` creates no money, and an expired token is refused | Security | `DELEGATION` | Product |
| A token works at once on every gateway, and only within its role and scope | Security | `ACCESS` | Both |
| Nothing is sequenced after a revocation, and nothing is read after the lease. The token stays revoked through restarts and a restore. | Security | `REVOCATION` | Both |
| A restore is a prefix, with its ids | Recovery | `RESTORED_PREFIX` | Unit |
| A history mark is refused exactly if its history is lost | API | `HISTORY_MARKS` | Both |
| After the faults, every retry is final and every replica answers | Guarantees | `RECOVERY` | A ledger left down in `RecoveryFaultTest` |

The replay uses the serial executor of `hexmoor verify`. A rule that both it and the engine get wrong in the same way would pass.

## Promises that the audit does not check

| Promise | Checked by |
|---|---|
| Transfers that avoid a lost ledger keep committing; a paused replica stalls no other ledger | `LedgerOutageFaultTest`, `SimulationTest`. The audit reports only its longest gap. |
| Rates, latencies, hot accounts and the cost of the graph | The [benchmarks](../docs/performance.md) |
| Durability when unsynced writes are lost | `SimulationTest`, or the audit on machines that lose power. A kill keeps the page cache. |
| Divergence with valid checksums; full disks; failed fsyncs; wrong clocks | The simulator, `SequencerClockTest`, `RecoveryFaultTest` |
| A fenced cluster admits nothing; lost disks leave the archive unchanged | `FencedLogTest`, `ArchiveOwnershipTest` |
| Approvals after a restore | `ApprovalRestoreTest` |
| Repair's choice of nodes | `RepairTest` |
| Data of earlier releases opens | `FormatVersionTest`, `MigrationTest` |
| Bad input, limits and shares of a gateway; the command line; the Python client | Their own tests, without recorded faults |

No recorded run on real processes checks these:

- That a due hold is released within 1 s. The audit requires only that it expires.
- The short token lease of 5 s. The audit allows 60 s.
- Approvals that are created through HTTP, event cursors after a restore, and scoped lookups and account pages.
- That a refused hold is never sequenced: the audit resends each hold until it is final.

## Defects planted in the product

Each was a one-line change to the jars of 0e375a77. Two runs of 30 s without faults had seven and four of them. All eleven were reported.

| Defect | Reported as |
|---|---|
| A frozen account allows debits up to 20 | `SERIAL_ORDER`, `PREFIX_READS`, `ACCOUNT_PAGES`, `REPLICAS_AGREE` |
| An approval's `expires_at` is ignored | `APPROVALS` |
| A key rotation is acknowledged and not done | `APPROVALS` |
| An approval's `hold.until` is ignored | `HOLDS` |
| A hold is read 200 positions too early | `HOLDS` |
| An HTTP page of exactly seven events loses its last | `EVENTS` |
| A `member_admin` may set an opening balance | `DELEGATION` |
| A statement ignores the scope | `ACCESS` |
| A revocation is acknowledged and not done | `REVOCATION` |
| HTTP's `original_position` is one too high | `CONFLICT_ORIGINALS` |
| Every history mark is accepted | `HISTORY_MARKS` |
