# Archiving the history

## Problem

At 200,000 transfers a second, every replica's disk grew without end, and there was no backup. A segment must reach the
archive once, and leave a disk only when the archive's copy is known to be right.

## Options

These were compared on paper unless a figure or a test is named.

| Question | Option | Verdict |
|---|---|---|
| How two replicas agree | Messages with hashes | Needs both to be running, and a message for each kind of file. |
| | Marker objects that name the nodes which found the object equal | Built first. A damaged object blocked it for good, and a diverged replica overwrote the object before deleting its file. |
| | A receipt object with the hash | **Chosen.** Only a file on which two nodes agree replaces an object. Id partitions use it too. |
| When to read back | Once, at confirmation | The object may be damaged in the months before the deletion. |
| | Also before each deletion | **Chosen.** It costs 6-7% of a core on each ledger node at 200,000 a second, and a download for each replica. |
| Who uploads | Rotation by segment | With one node down, every fourth segment waits for a takeover. |
| | A fixed rank for each ledger | **Chosen.** A replica that takes over continues until the backlog is gone. |
| A conflict with the archive | Rebuild the replica | A stale archive would make every replica rebuild without end. |
| | Report it, and neither upload nor delete | **Chosen** |

## Measurements

Three eight-core machines and one MinIO server, 40 ledgers, 1 million accounts, `clearing` with random ids at 200,000 a
second, `history_local_bytes` of 1 GiB. One run each, on different machines; other parts of the system also changed
between them.

| | First build | Final build |
|---|---|---|
| p99, after 130 s and 230 s | 60 ms | 35.5 ms |
| Archive threads of a ledger node | 15-18% of a core | 14-17% |
| Totals 8 and 16 million positions after a checkpoint | 15.7 and 31.4 s | 2.3 and 2.0 s |
| `accounts export` at those positions | 17.4 and 29.4 s | 16.0 and 18.2 s |

Totals became fast because a summary now lists the blocks that open accounts, and four threads read the archive in place
of one. The two were not measured apart. In the final run each node ended with 1.072 GB of its 3.759 GB of segments on disk.

## 300 million transfers

`clearing` with ordered ids at 200,000 a second and 1 million accounts, on three eight-core virtual machines in the layout of `init`: three ledger
nodes and a standby on each. `heap_mebibytes=3000`, `id_memory_percent=1` and `history_local_bytes` of 1 GiB. MinIO was striped over two
three-core machines. One run each.

| | `b9ddf23`: one request for each MiB | `86af3ae`: one request for each segment |
|---|---|---|
| Length | Stopped after 175 million | 300 million |
| Latency | Not summed up | p50 14.4 ms, p99 33.3 ms (FX 34.6), none refused; 19 of 750 two-second intervals above 50 ms |
| History on one machine's three ledger nodes | 3.3 GiB at 330 s, **6.8 GiB** at 870 s | 3.0 to 3.3 GiB from 300 s on |
| Their id files | Grew with it | 0.6 to 0.7 GiB |
| Resident memory of a ledger node | Up to 1.9 GiB | **0.5 to 1.2 GiB at 600 s, 1.8 to 2.8 GiB at 1,480 s** |
| USD serves again after a crash; from an empty disk | 5.9 s; 6.5 s, at 24 to 34 million positions | 7.6 s; 7.9 s, near 300 million |
| USD's backfill ends, from its launch | 59 s | 66 s |

In the first run each deleter waited for one range after another. After the second, the ledger nodes of two zones were rebuilt from empty disks.
The first 200,000 transfers then returned their first results; the third zone and the standbys were paused for the first 40,000 of them.
`verify --from` checked the last 4.6 million operations and all 160 replicas. Sizes on one of the store's two drives, doubled, give 69.5 B
of segments for each transfer (USD 18.8), 3.2 B of summaries, 13.5 B of ids and 0.5 B of checkpoints, besides 1 GB of tails and 2.4 GB of snapshots.

**Memory was not level.** It rose by about 2 MB/s from the moment at which the scrub starts.
It was garbage: in the first run a full collection took one old generation of 1.4 GiB to under 300 MB. The scrub read archived segments in pages
of 1 MiB, and arrays above 200 KiB are allocated in the old generation. It now streams each object and compares its hash with the receipt's. On one
machine, with both builds side by side for 75 s, that lowered the old generation's intake by 2.9 MB/s. The long run was not repeated.

The same profile showed tail buffers of tens of megabytes. A segment that filled during a round took its marks away, so all of its remaining
records became one object.

## Planted bugs

Each was compiled into the simulator, and run from seed 0.

| Bug | Failing seeds |
|---|---|
| A file is deleted with no read-back at all | 51 of 701 |
| It is read back at confirmation, but not before the deletion | 45 of 1,000 |
| A reader skips a missing segment as if it had no records | 8 of 1,000 |
| A query that meets a missing object answers `not_found` | 8 of 1,000 |

Each kind was later planted again, and run against the unit tests.

| Bug | Fails |
|---|---|
| The deleter skips its read-back | `HistoryArchiveTest.objectDamagedAfterItsConfirmationIsUploadedAgainBeforeTheDeletion` |
| The union of two id intervals ends with the second, even if the first is longer | `IdIntervalsTest.coverEveryIdWithinTheLimit`, on all 40 seeds |
| An unreadable id partition counts as searched | `SealedIdsTest.aMissingOrDamagedObjectIsNeverAnAbsentId` |
| A query that meets a missing object answers `not_found` | `OldHistoryTest.missingSegmentIsNeverAnAbsentAccount`, which was added for it |
| A history looks for its turn to delete only once a second | `SegmentDeleterTest`: 846 KB are left where the limit is 200 KB |

## Log pages of archived retries

A repeat's record names its original, whose outcome a log page needs. Reading those one after another never finished a page of 2,000
shuffled retries in the simulator, at 20 ms a request. Storing the outcome in the repeat would make a segment's bytes depend on when the original was decided.
The originals are now sorted and read by 16 threads, in growing rounds, and the page ends early after 500 ms.

Archived lookups had the same flaw: they ran one at a time, on the statements' thread. They now use those 16 threads. A statement's page already
ended after 128 requests.

## What went wrong

- **A log that ended exactly with a segment seemed shorter.** No tail followed, and the segment's marks lacked the last one.
- **An emptied store went unnoticed** until the scrub, because each replica trusted its own count of archived segments. It
  now checks the last receipt once an interval.
- **A changed `history_segment_bytes` made the backup unusable.** A rebuilt replica cut other segments, and uploaded them
  after the existing ones. A node now refuses the change, and uploads nothing past a conflict.
- **Idle nodes filled their old generation at 17 MB/s.** The likely cause was scrubbing one whole tail a round. That now reads
  32 KiB a round on average; the rate was not measured again.
- **The published order came from the archive at 110,000 positions a second.** Each repeat moved the cursor to its original,
  which discarded the read-ahead. With a second reader for originals, a larger cache and four threads, `verify` covers 53
  million positions in 77 s, with 71% of the history only in the archive.
