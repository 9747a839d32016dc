# The fault audit

## Remaining gaps

The [last run](#runs-14-to-18), at `37ed5684`, found no lost or wrong result in the cluster or in its restore. The simulator found one defect
that is not fixed.

- **A truncated history journal can lose outcomes unnoticed** (seed 24000417). A replica checks only that its journal reaches the checkpoint's
  position, which also holds if the lost frame had only outcomes. Three committed records stayed undecided, and reached the archive so.
  `UndoLog` skips undecided records, so by our reading that replica can give wrong accounts at a past position. A restore from such an
  archive was not tested. It has since been [fixed](journal-without-its-outcomes.md).
- Seed 25021952 reaches the simulator's limit on events. We did not find the cause.
- During a 24 s archive outage, throughput with tight makers fell to about half. Retries that were sequenced before the outage was
  noticed hold the makers' accounts.
- After a power loss everywhere, the gap was about 11 s. With a machine replaced soon after, run 17's rate then stayed at 28,000 to 96,000/s
  for 50 s, and had not returned to 200,000/s when the load ended 25 s later. In run 16 the ledger machines were 70 to 95% busy
  in that phase, and their busiest thread was the compiler's.
- Retries among archived ids run at 6,000 to 10,000/s against one MinIO. Runs 14 and 16 missed the audit's deadline of 300 s.
  Runs 17 and 18 met it with fewer retries, not through a fix.
- Run 14's restore was 101 s behind, against the documented minute. We did not find the cause; runs 15 to 18 were 2 to 8 s behind.
- A wiped standby with 40 ledgers was not ready within 60 s under load.
- `restore` copies an older segment without checking its content. With a flipped bit in one, it succeeded, and `verify` did not finish in 30 s.
- The audit has one principal and opens no accounts through HTTP. It ran on 11 server machines, with no full disk.

## Problem

The simulator checks every promise, but has no real threads, sockets or disks. Its checker, `testing.history`, keeps
objects for every submission and position, which does not suit the 60 million operations of five minutes at peak. The
audit was written separately from the engine and from that checker, with the promises taken from the documents.

## Options

| Question | Options | Choice |
|---|---|---|
| What to record | The operations; or a key from which they are regenerated | The key: 16 bytes a submission with its result. The id encodes the key, so a published record is matched with no hash table. |
| Real-time order | Timestamps and an interval search; or the highest position seen before each call | The position. All clients share one process, and the published order is the only candidate order, so each check is one comparison. |
| Clients | Only the Java client; or plain connections too | Both. The library resends, which hides a wrong refusal and legitimately reorders. |
| Readers | With failover; or pinned to a gateway | Pinned. Readers that fail over all leave a paused gateway, which is the one that might be stale. |
| All legs or none | Only through the serial replay; or also a read that checks itself | Both. The replay shares its author's reading of the rules with `verify`; the witness accounts need no executor. |

`SerialExecutor`, `OrderVerifier`, `ReplicaVerifier` and the benchmark's generator are reused. `ReplicaVerifier` skips a replica
that does not answer, so the audit repeats it until all do, and keeps the differences of every attempt.

## Results

One 32-core machine, shared with other work (load average 35 to 80), so the gaps say little about failover.

| Run | Result |
|---|---|
| 4 ledgers, 12 nodes, 200,000/s for 25 s in an 8 GiB heap; a gateway and a ledger node killed and restarted | 5,009,487 submissions, 4,851,355 final results, 148,463 refused operations, 21,146 reads; no violation; longest gap 210 ms; the check took about 10 s |
| The fault tests, 500 operations and 100 reads a second | No violation, and no node stopped by itself |

### On real machines

19 two-core machines, 40 ledgers, 200,000 operations a second for 250 s with tight makers, retries and reads. The
faults: a power loss of all sequencers, of one replica and of everything; a partition of one zone and a one-way one;
pauses, also of a different ledger node in each zone; slow disks; a killed gateway; a wiped sequencer; packet loss; and
a replaced machine (in the third run, a wiped one).

| Run | Promises | After the power loss everywhere |
|---|---|---|
| 1 | All 14 held, on 31.7 million results | Half the rate until the load ended. Relays could not evaluate operations from before their restart, and direct repair settles a tight maker's queue a few entries a round. |
| 2, with shapes in republished reads | No verdict: stopped during its last check | The full rate after 75 s. One node stayed saturated for minutes: late replies sent its catch-up to the log, and it asked every participant for the outcomes. |
| 3, with catch-up kept on siblings, which are also asked first | All 14 held, on 46.1 million results | The full rate within 5 s of the first acknowledgement |

The simulator missed both, because its backlogs are too small for the number of rounds to matter. Run 3 lacked one later
change, the gateway's pacing of closed loops.

Three more runs used 22 machines, with a leaf relay in each zone. They added a paused leaf and a sequencer's clock an hour
ahead, and a fifteenth promise, the order of retries. A review of the changes before them found one real fault in that
order: a refusal for a connection's limit fenced nothing while a ledger had a saturated account.

| Run | Promises | After the power loss everywhere |
|---|---|---|
| 4, at `654c69f` | All 15 held, on 45.4 million results | The full rate after 21 s. The standby, with 40 ledgers on one thread, answered nothing for about seven minutes: half of its time went to rescans, and a quarter to repair rounds. |
| 5, at `38b954e`, with the same faults | All 15 held, on 44.7 million results | A gap of 17.5 s, restart included, and the full rate 2 s later. The standby answered the first check. |
| 6, at `69cfc68`, after a correction to that change | All 15 held, on 45.3 million results | A gap of 15.8 s. The standby answered the first check. |

Run 7, at `be88a92`, lasted 270 s with `chunk_copy_min_bytes=2000`, and added one-way partitions from each gateway to some sequencers
and relays. All 15 promises held, on 48.3 million results. The gap after the power loss everywhere was 19.2 s, restart included. One
sequencer logged `chunk_unavailable` once.

Between runs 4 and 5, rescans of long queues became rarer, and a catch-up's timeouts stopped counting the node's own long turns.
The second cause is inferred: it is run 2's fault again, which a simplification of `CatchUp` had let back in, and we did not
observe which source the standby used. The two changes were not measured apart.

## Reading the code against its assumptions

Read: the Raft core and its log, chunk sessions and retention, history, checkpoints and id runs, replica recovery, the
data directory, TLS, and the client's retries. None showed a way to lose an acknowledged result within the fault model.
The dependency graph and the relay's evaluation were exercised but not read.

| Assumption | Finding |
|---|---|
| `force(false)` is fdatasync, and covers the size | Used for data; directories use `force(true)` |
| A creation or rename is durable only after its directory's fsync | Followed. One gap, now closed: a process killed between `mkdir` and the parent's fsync left a directory that the next process did not sync. Each process now syncs a directory's parent at its first use. |
| A failed fsync cannot be retried | The process stops. A restart without a reboot can still read the cached pages, so that disk counts as damaged. |
| Positional reads and writes may be short | Both loop |
| Netty's default host name check | Stated explicitly on both sides: on for clients; off between nodes, which compare the certificate's subject before sending |

The reading also found three limits. A forward clock jump on a leader held batch time ahead, which
[batch-time.md](batch-time.md) solves. The other two are closed as well:

| Limit | Fix | Rejected |
|---|---|---|
| Old history was never verified | A scrub at 4 MiB/s a node. It also checks outcomes, which are outside the checksum. | A stored cursor, which needs a new file; a random first segment covers the history across restarts |
| Account hashes were comparable only with nothing undecided | A replica splits its input before the first operation of each hash range, takes the tables' hash, and corrects the terms of the queued accounts through balance reads. An operation costs one comparison. | Summing weight times amount for each range, which costs a multiplication and a lookup for each leg |

### Netty

`process/net`, `process/tls` and the connection classes of `http` were read at `82b80ca`. The references were the 4.2 API page of
`SslHandler`, `AbstractChannel` in the 4.2.21 sources, and `SslHandler`'s source of an earlier release. The reading found no defect.

| Netty's rule | The code |
|---|---|
| The last inbound handler releases a message | `LinkHandler` does so in `finally`. `HttpConnection` releases what it has consumed, and its queue when the channel ends. |
| A write takes ownership, also on a closed channel | Frames that are never written are released when the link closes. HTTP responses wrap arrays, so a dropped one holds no pooled memory. |
| The outbound buffer has no limit | Nothing uses `isWritable`. Links count their own bytes until the write's future completes, and an HTTP connection has one response at a time. |
| With auto-read off, `SslHandler` still reads until it has a record or a handshake | That is bounded, and the throttle counts what arrives. A paused link's silence does not count toward its timeout. |
| `close` first sends `close_notify`, and waits up to 3 s for that | A closed client's unread output stays in memory for that long, outside the gateway's budget. With a 256 MiB heap, 300 connections that requested 8 MiB pages and never read raised the process to 584 MiB; another client's 95 transfers all committed. |
| A handshake times out after 10 s, and its result is an event | An outgoing link sends nothing before that event has shown the expected node |
| The HTTP decoder reports errors in `decoderResult` | Checked for every message. Two lengths, a length with chunked encoding, a cut body and a 9,000-byte header each got 400 and a close. A half-close, and `HEAD` pipelined after `100 Continue`, got the right responses. |

## Reading chunk replication

Read at `bccd3fc`: the package `chunks`, and its uses in the sequencer, Raft, the relay and the gateway. No path gives a
wrong answer, loses an entry or reorders a link. A sequence number is reused only for a chunk that was never sent or copied.
Jazzer ran 651,563 inputs through `ChunkFuzzTest` with no failure.

Two scenarios caused needless elections in the simulator. In both, one gateway reaches the leader and neither follower.

| Scenario | Cause | Seeds with an election | Without copies | With the correction |
|---|---|---|---|---|
| The followers' fetches take 250 ms | Heartbeats wait behind the incomplete message | 10 of 10 | 0 | 0, when a queued message restarts the election timer |
| 92 MB/s through the leader's cache of 1 MiB | Both followers close the link after `CHUNK_UNAVAILABLE`, and a closed link starts an election | 5 of 5 | 0 | 0, when the assembler's own close starts none |

Fourteen bugs were planted, one at a time. The simulation is `bin/simulate 0 --count 200 --set chunk_copy_min_bytes=1`.

| Planted bug | `ChunkReplicationTest` | Failed seeds | Tests added |
|---|---|---|---|
| No ordering queue | Missed | 0 | Caught |
| No checksum | Caught | 0 | Caught |
| No fetch | Caught | 12 | Caught |
| `CHUNK_UNAVAILABLE` ignored | Caught | 1 | Caught |
| A fetch repeated in every turn | Caught | Not run | Caught |
| Nine others: limits, deadlines, recipients and closed links | Missed | Not run | Caught |

We expected the simulation to catch the missing queue. Raft rejects an append that overtakes another, and a relay
resubscribes after a gap, which probably hides it.

`Plan`, `PlanChecks`, `AccountTable` and `IdFilter` were read at the same commit for overflow, races between workers, splits
during a snapshot and false negatives. None showed a wrong result.

## The order of retries

The audit checked the order only of connections that never resend. The Java client also keeps it across retried refusals.

| Option | Result |
|---|---|
| Order all of a client's operations on one ledger | False alarms: a debit that is refused for a saturated account may be overtaken, and the client hides that refusal |
| A plain connection with fences and `RESUME` | It sees every refusal, but does not exercise the client |
| Require operations to follow the client's earlier updates of their ledgers (chosen) | An update is never refused for saturation. It misses reorderings that involve no update. |

`WorkerFaultTest` checked 21,708 results with no violation. With a client altered to ask for no fences, it found 185
violations in 25,311. That test also runs every slice on three threads, which no other fault test does.

With one leaf paused in each zone, `RelayTreeFaultTest` took 6.1 s to get 200 more acknowledgements: a ledger node
leaves a silent leaf only when the link times out.

## The audit of format version 2

The archive, snapshots, cold checks, layout changes, the migration and `restore` were new, and the audit omitted HTTP, statements and
account pages. Its ids were random, so none would have reached a sealed partition.

| Question | Options | Choice |
|---|---|---|
| HTTP | Its own checkers; or translate each response to the binary reply | Translate, with a parser that shares no code with the gateway's writer |
| Statements | Check each entry; or also that none is missing | Both. The replay matches each committed leg against the statements whose time range has begun. |
| Restore | A second recording; or a hash of each position | Hashes, 8 bytes a position. Retries before the second replay show a lost id, or one kept from beyond the position. |

### Runs

Eleven four-core machines ran 40 ledgers, with one eight-core machine for MinIO and one for the audit: 200,000 operations a second
for 320 s. Each run started on release 1.0.0 and migrated after a power loss everywhere, with kills during the migration. Then came
kills, pauses, two partitions, each USD disk and two sequencers' disks wiped as soon as `/readyz` allowed, a 24 s archive outage with
another wipe in it, slow disks, an added ledger and node, two moves, two more power losses, and a restore from the live archive.
From run 11 on, a machine was also replaced, and its node started after the load, or in run 13 for its last 16 s. Segments had 2 MiB, nodes kept 100 MB of history, and id partitions had 524,288 positions.

| Run | Difference | Result |
|---|---|---|
| 8 | | No verdict. One thread of each replica made USD's checks in the archive: they waited 216 s, every ledger's sealing stopped through FX, throughput fell to about 130,000/s, and the restore was 195 s behind. |
| 9 | 500 MB of local history | No verdict; about 100,000/s. Snapshots omit archived history, so replacing each disk has the same effect as a small limit. |
| 10, at `eb04151` | 16 threads, and refusals of stalled ids | No verdict. MinIO was CPU-bound on one GET for each id and partition, 90 checks a second on each replica, so 2.15 million final retries would have taken hours. The archive outage cut throughput to 2,000/s. |
| 11, at `013093c` | Partitions of the default size; one final retry in 500 | Every promise held on 46.5 million results, except that two HTTP totals got 400 for `position`, a parameter that 1.0.0 lacks. The restore was 9 s behind, and its 45.2 million positions matched. |
| 12, at `6878998` | Small partitions again, up to 256 of them cached on disk; one final retry in 500 | As run 11, on 47.3 million results, with the same two 400s. The archive outage left about 130,000/s. The restored cluster shared MinIO's machine and was stopped unchecked. |
| 13, at `3585b33` | Two later fixes; a machine for the restored cluster | As run 12, on 46.1 million results, with four such 400s. The restore was 6 s behind and took 110 s. Its USD replicas then still had 29 million positions to execute after 100 s, and we stopped it unchecked. |

Run 11 was easier than the others on purpose, to get a verdict on safety while the cold checks were being fixed. These runs left three gaps.

- A log page reads each duplicate's original by itself. In run 12 the page with the 5,413 final retries timed out for about two minutes, while the restored cluster also loaded MinIO. Run 13 had no such timeout.
- After the second power loss everywhere, runs 12 and 13 stayed near 70,000/s for 40 s, and had no steady full rate when the load ended 15 s later. We did not find the cause.
- No run retried all of its two million unanswered submissions.

### Constructed schedules

These ran on local processes, after reading the runbooks and the code for uploads, deletion, snapshots, moves, the migration and
`restore`. The simulator had passed with each of these defects.

| Schedule | Finding | Fix |
|---|---|---|
| Wipe a node that `add-node` created | Its file lists no ledgers, so it was ready with no data until it fetched the layout (4 of 4 starts) | Readiness waits for the sequencers |
| Restore when the leader's uploads are older than the replicas' | Half of an FX transfer on an added ledger, and a new principal inherited another's ids | The position is bounded by the leader's upload |
| Change `history_segment_bytes`, then replace each disk | `restore` failed for good, and `status` reported no problems | A changed size is refused |
| Start with an empty archive store | The same | The last receipt is checked each interval |
| Retry 300,000 archived transfers while the archive is down | Fresh transfers got `ledger_unavailable` | Gateways refuse the principal's old ids |
| That fix, with UUIDv4 and UUIDv7 from one principal | One waiting UUIDv4 lies above every UUIDv7, so 80% of all operations were refused | One bound for each domain |
| 200,000/s on 40 ledgers and 128 MiB heaps | Five of six ledger nodes ran out of memory, with no single large consumer | Smaller buffers for each replica |

These showed nothing: restoring a restored cluster; deleted id objects and a damaged segment in the archive; moves in both directions
with the source down, followed by a lost disk; a migration with one empty and one lagging replica, killed four times; a 1.0.0 token table
above the new limit; three full ledgers moved onto one small heap; and 1,000 ledgers on one node.

### Changed tests

Four changed tests had become weaker: two of admission, the scrub's last segments, and the simulator's check of totals on added
ledgers. They were made strict again. A fifth let the simulator put back an archived segment once every replica's disk had been replaced.
It was removed when snapshots began to backfill such segments.

## Retrying everything, and checking the restore

Run 13 had sampled its retries, left its restored cluster unchecked, and explained four errors away.

| Gap | Change | Shown to fail by |
|---|---|---|
| One final retry in 500 | All, with one deadline for the whole set. A deadline for each batch had accepted any rate above 67 a second. | Run 14 |
| No lookups, log pages or updates through HTTP | A parser of its own turns log entries into records for the existing checker | Eight altered pages in `CheckersTest`; a gateway altered to print a wrong `leg` and `original_position` gave 36 violations in 4,322 records |
| A restored cluster's answers were not compared | Each retry's result must be in its published order, and it gets every kind of read | Five altered results in `CheckersTest` |
| 400 from 1.0.0 | `--upgrade-second`. Detecting the version was rejected: a regression could then turn the check off. | Any permanent error is a violation |

Gateways now answer some old retries without sequencing them, so a duplicate result no longer needs its own log entry. It needs a second
accepted submission instead, and a result without the flag must follow every position seen before it was sent.

### Runs 14 to 18

These used the machines, settings and faults of runs 12 and 13, for 360 s. They added a leaf relay on each ledger machine, an added and
removed relay, packet loss and a clock jump. Runs 14, 17 and 18 replaced a machine. A restored cluster ran on the same eleven machines.

| Run | Results | Final retries | Restore | Findings |
|---|---|---|---|---|
| 14, at `38f9985` | 53.2 million | 1,992,500 of 2,109,859 in 300 s | 101 s behind. At `467dd078`, every check held on its 37.9 million positions. | The deadline of the retries; the age of the restore |
| 15, at `d4ccfa1a` | 50.7 million | All 2,880,336 in 252 s | 2 s behind; not started | After a failover, the rate stayed 15% low for 40 s without a fault. Refusals of the new lookups had fenced a connection; they were removed. |
| 16, at `e93caf3c` | 50.6 million | 2,855,000 of 2,910,900 in 300 s | 7 s behind; not started | The deadline of the retries |
| 17, at `1ad2eae7` | 47.9 million | All 2,042,300 in 156 s | 8 s behind, written in 65 s, and ready 100 s after its start. Every check held on its 44.8 million positions, 2.0 million retries and 164 replicas. | None of 19 checks failed, and no node logged an error |
| 18, at `37ed5684` | 49.7 million | All 2,478,779 in 176 s | 6 s behind, and ready 97 s after its start. Every check held on its 46.3 million positions, 2.4 million retries and 164 replicas. | The same |

No run had a lost or wrong result, or a permanent error for a valid call. Runs 17 and 18 were allowed 600 s for their retries, so that all would be
checked. No check noticed run 15's finding: it showed only in the rate of each second.

| Commit | New seeds | Failures |
|---|---|---|
| `51b14b12` | 30,000 | Five refused old retries forever. In one, a repeat got two outcomes on one replica, which then rebuilt. One was the simulator matching an old message text. |
| `f1590ff3` | About 29,000 | Three more such refusals. A sequencer stopped on a fetch above the message limit. In over 20, the simulator altered a lookup instead of an opening. |
| `e93caf3c` | 40,000 | Two missed progress deadlines. One showed that two busy principals could keep the admission window at its minimum. |
| `1ad2eae7` | 100,000 | One missed progress deadline: the smallest drawn admission window was below one operation |
| `37ed5684` | 80,000 | The two [open seeds](#remaining-gaps) |

### Constructed schedules, second set

Most findings came from doing a runbook's steps late or twice. No simulator seed and no recorded run had shown them.

| Schedule | Finding | Fix |
|---|---|---|
| After a disaster, nodes start with empty disks before `restore` runs | The new leader overwrote the archived state: the restore reached position 2 of 20,008, without tokens. With every disk empty, `status` reported no problems, and a committed transfer's retry was rejected. | The state names its log, and an archive that is ahead halts the log |
| Upgrade, return to the 1.0.0 copies, and upgrade again with the same archive | The restore mixed both histories, and had only the EUR legs of 50,000 FX transfers | The same |
| That fix, with a read at a past position | It returned the other history's balances, from its common checkpoint | Nodes read nothing from the archive of another log |
| Restore at a position before a `ledger add`, then add another ledger | A token for the omitted ledger could read and debit the new one | `restore` removes such ranges |
| Read totals `at` the present time under load, and again later | 2 of 300 answers changed | The log must first pass that time. The audit now checks cut-offs. |
| `restore --set history_segment_bytes` | A cluster that could not start | Refused |
| `restore --defer-copy` | `status` did not say that the old archive was still needed | A warning |
| Change `id_partition_positions`, and replace disks | One replica warned that the archive lags | A changed value is refused |

These showed nothing: 58 lost archive objects, with every disk replaced while the archive was down; a restore of a restore whose copy was
deferred; every copy of a ledger started empty; `archive_url` removed and set again; eight restores of a running cluster; 10,500 transfers
with 64 legs and 16 conditions on 256 MiB heaps; and the README in a fresh clone. None of 154 variants of an account file, a transfer
file, a hosts file and `client.toml`, with other encodings, separators and number formats, was misread.

These schedules, and 14 earlier ones, were repeated at `1ad2eae7` with the expected results. The README and the variants were not.

## Wrong guesses

- Pausing a follower does not make it stale: the kernel buffers the leader's appends, and it stores them when it resumes.
  The test with an empty sequencer therefore asserts that nothing commits, which holds however stale the other one is.
- SIGKILL cannot show an acknowledgement before fsync, because the page cache survives it.
