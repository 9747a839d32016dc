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

## Runs

All nodes were processes on one machine with 32 cores, whose load average from other work was 60 to 250. Except in the run at 15,000/s, they had 256 MiB of heap and only the C1 compiler.
The rates were 400 to 3,000/s, and the runs lasted 140 to 420 s. *Deleted* means that the replicas kept at most 300 kB of history, so old reads and retries needed the archive.

Faults were kills, pauses, partitions (also one-way), lost links, emptied, rolled back and corrupted disks, and archive outages and damage. About a third were *aimed*:
a script that is not in the repository followed the nodes' logs, and disabled the node, its group, the leader or everything within 0.3 s of an event.
The events were an election, the start or end of a snapshot, a shadow's start, a replica's opening or retirement, a proposed repair, and a spare's relaunch.
The table counts every injected fault. A restart took 5 to 25 s on that machine, which limited their number.

| Product | Cluster | Faults | Submissions | Reads | Holds | Events | Result |
|---|---|---|---|---|---|---|---|
| b36ebcdc | Defaults; the earlier audit | Every node down for 100 s | 163,896 | 9,861 | 3,797 | 11,343 | Held |
| 81682a7c | Defaults; restore | Every node down for 100 s | 149,567 | 6,843 | 2,323 | 10,668 | Held |
| ad46b6a7 | Five sequencers, regions, deleted | 12 | 168,472 | 23,113 | 8,545 | 36,936 | Finding 1 |
| 07dd03df | Spares and repair, deleted | 15 | 261,966 | 38,091 | 19,042 | 102,167 | Finding 1 |
| ac8561c4 | MinIO, deleted; restore | 15 | 284,148 | 26,078 | 7,764 | 35,686 | Finding 1; a revocation that the audit did not retry |
| ac8561c4 | Moves, small buffers, deleted | 15 | 105,811 | 21,977 | 12,706 | 53,752 | Finding 1 |
| 4ea9b9c7 | Five sequencers, regions, repair, deleted | 16 | 164,572 | 26,012 | 18,530 | 78,941 | Finding 1 |
| 4ea9b9c7 | Damaged disks and archive, deleted; restore | 18 | 159,589 | 27,653 | 17,078 | 79,042 | Finding 1 |
| 9e3c10fc | MinIO, standbys, deleted; restore | 21 | 144,889 | 17,574 | 10,931 | 49,976 | Held |
| 9e3c10fc | Leaf relays, network faults | 32 | 839,274 | 72,328 | 18,654 | 113,810 | Held |
| 1b655176 | No archive, 15,000/s | 10 | 3,505,695 | 36,415 | 3,327 | 70,735 | Held |
| 1b655176 | Spares and repair, MinIO, deleted; restore | 25 | 176,750 | 25,072 | 16,312 | 72,900 | Held |
| f9b9e88a | Five sequencers, regions, deleted; restore | 39 | 251,183 | 33,162 | 24,649 | 101,959 | Held |
| f9b9e88a | Moves, small buffers, MinIO, deleted | 28 | 172,990 | 36,964 | 24,584 | 113,453 | Finding 2 |

A second recorder and serial model, which share no code with the product, checked 79,508 positions of b349defd under disk faults, and found no violation. They cover no holds, approvals or events.

## The last runs

The product was f8883d5b. Three clusters ran at a time, for 300 s each and the third for 420 s. Every run exited with 0.

| Cluster | Faults | Submissions | Reads | Holds | Approved transfers | Calls of tokens | Events |
|---|---|---|---|---|---|---|---|
| Five sequencers, regions, spares and repair, deleted | 15 | 160,078 | 28,404 | 21,183 | 3,804 | 14,275 | 89,620 |
| MinIO, standbys, deleted; restore | 17 | 173,989 | 21,658 | 13,963 | 3,898 | 10,134 | 58,677 |
| Moves, small buffers, MinIO, deleted | 26 | 175,123 | 36,766 | 20,136 | 7,461 | 20,007 | 83,157 |
| Damaged disks and archive, spares and repair, deleted; restore | 12 | 163,920 | 23,462 | 12,882 | 5,397 | 12,654 | 55,211 |
| Leaf relays, network faults, and every node down for 100 s | 14 | 1,006,814 | 33,367 | 6,591 | 2,779 | 6,085 | 42,564 |

In the first, the fault script reported a node that was not ready. `status` showed no problem: the script still counted a spare as a gateway after the original had returned.
The third has the configuration of finding 2. Its 7,461 retries took 45 s. They were fewer than the 11,370 that missed the deadline, so this does not show that the finding is gone.

One later change, to [how a lagging copy fetches outcomes](national-scale.md#a-lagging-copy), made 10e71897 the final product. Three of those configurations then ran again, and each audit exited with 0.

| Cluster | Faults | Submissions | Reads | Holds | Approved transfers | Calls of tokens | Events |
|---|---|---|---|---|---|---|---|
| Five sequencers, regions, spares and repair, deleted | 26 | 163,146 | 25,380 | 21,172 | 4,712 | 17,769 | 94,468 |
| MinIO, standbys, deleted; restore | 34 | 156,802 | 24,491 | 18,522 | 9,965 | 18,308 | 89,214 |
| Leaf relays, network faults, and every node down for 100 s | 21 | 932,224 | 48,228 | 12,789 | 6,605 | 12,640 | 76,485 |

In the first, the fault script again waited for replaced spares, while `status` showed every node of the layout ready.

## Findings

No run found a wrong answer or a loss.

1. **A node stopped answering lookups of archived records.** After the load, 21 to 86% of the retries with ended approvals had no first result after 120 s.
   A hedged lookup that was cancelled during its search never returned its permit, and a node has 32. It is [fixed](approvals.md) in e6c68964.
   The first guess was a livelock between the client's change of gateway after 3 s and the gateway's hedge after 4 s.
2. **Those retries are slow on a saturated machine.** At a load average of 230, with all history in MinIO, 2,863 of 11,370 missed the audit's 120 s.
   Single lookups then took 20 to 110 ms. A repeat with 3,443 of them advanced steadily at 20 a second, while the client sent each about 150 times,
   because a gateway refuses those beyond the principal's share of its queries.
