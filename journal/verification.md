# Verifying a benchmark in bounded memory

## Problem

A run counts only if every result that a client received matches the published order, and that order matches a serial
replay. At 2,000,000 transfers a second for 10 minutes, keeping each result would take about 38 GB in the generator.

## Client results

| Option | Verdict |
|---|---|
| Sum result fingerprints, and recognize the run's log entries by a tag in their ids | Rejected. It needs a record of every refused and unknown id, and cannot check a user's own ids. |
| One bit for each position reported, and the sum of the fingerprints | Chosen. The log side sums the marked positions. It works for any ids, and a timeout needs no state. |

A retry repeats a position, so its fingerprint is kept whole, in a list that grows without copying; a hash table's
rehash would pause a connection and show in the latencies. The tag in the ids remains for one check: the run may have no
more unreported entries in the log than it had timeouts. The cost of the choice is that each instance of a shared run
reads the log itself, because bitmaps are too large to put in a report.

Percentiles and gaps of several instances cannot be averaged. Reports therefore carry histograms, and a bitmap of the
milliseconds that had an acknowledgement.

## Serial replay

Ids are kept as 24-byte fingerprint records in tables that grow by half. Exact keys would need 40 bytes or more.

Nanoseconds a `clearing` transfer, for each quarter of a run, on a 32-core machine shared with builds and clusters. The
runs were not alternated and their sizes differ, so only large differences mean anything.

| Version | Accounts | ns |
|---|---|---|
| Plain | 30 million | 1,756; 1,924; 3,324; 2,238 |
| Load the next 32 transfers' slots as their addresses are computed | 30 million | 1,469; 1,517; 2,426; 1,460 |
| The same with 256 shards in place of 4,096 | 1 million | 1,554; 1,927; 1,607; 994 |
| Collect the addresses first, and load them in one loop | 1 million | 1,276; 1,342; 1,563; 953 |
| Also claim an id in one probe (load average 52) | 3 million | 1,381; 955; 1,244; 1,277 |

The first guess was that page faults dominated. A pre-touched heap with huge pages still took 1,219-1,465 ns. The profile
showed 32% of the samples on the prefetching loads: the hashing between them kept the misses from overlapping. In one
loop they took 7%. What remains is probing, hashing and table growth. The aim of 1,000 ns was reached only in the best
quarters. A replay that keeps up with the engine would have to be parallel, and would no longer be an obviously correct
reference.

## Ids on disk

That replay ran at 0.55 million operations a second, and exhausted 24 GB at 464 million. The last claim above was too broad. Whether an operation is a
first use depends only on the earlier uses of its id, so the serial replay can take that from the log while a separate check
confirms it. That check partitions the uses by id in a temporary file, and replays each partition with the same `ClaimTable`.

| Option | Verdict |
|---|---|
| A sorted list of the first uses' keys, 8 B each | Rejected: duplicates and conflicts would need a second read of the whole log. |
| A hash table in a mapped file | Rejected: a random write for each id |
| Partitions of whole uses, about 18 B each | Chosen |

On 12 million operations and a shared machine, one run each, the log was read at 2.5 million a second against 0.7, and the whole
command took 12.8 s against 24.0. Pages now come six at a time instead of four; that was not measured alone. Through MinIO on the verifier's
own four cores, reading limited it to 0.23 million a second.

## Starting at a checkpoint

The time of a full replay grows with the history. `verify --from` starts at archived accounts
instead, and must decide what to do about ids from before them.

| Option | Result |
|---|---|
| Look up every id in the replicas' index | Rejected: the index is what is being verified |
| Read the whole earlier log for its ids | Rejected: the cost grows with the history again |
| Trust every duplicate and conflict | Rejected: a payment wrongly taken for a duplicate would pass |
| Check the ids since the checkpoint, and read the original that an older duplicate names | Chosen. A conflict names no original, and an undetected repeat leaves no trace, so those are reported as trusted. |

A trusted conflict must claim nothing. The first design claimed its id on all of its ledgers, as the full replay does where
the id is free, which would have turned a later retry of the true original into a false mismatch.
