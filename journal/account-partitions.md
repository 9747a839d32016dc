# One ledger's legs on all workers

This design was [deleted](engine-hot-path.md#partitions-are-deleted) later. `10b01177` has it.

## Problem

With [stages](worker-threads.md#stages-instead-of-shards), one thread visits every account of a ledger, which bounds it at about twice one worker's
rate. A scheme with one currency has no second ledger to use the other cores. The aim for `ReplicaBenchmark` with FX was 5 million transfers/s on one
thread, and 12 million on eight.

One thread's CPU time, in ns a transfer, on a 32-core AMD EPYC virtual machine at a load average of 80, which about doubles each figure:

| Stage | `clearing` | `tight-makers` | `domestic` |
|---|---|---|---|
| Verifying and parsing the slice | 43 | 42 | 33 |
| Decoding, with the id's hash and the history record | 117 | 109 | 113 |
| Claiming ids | 128 | 124 | 121 |
| Finding accounts | 125 | 130 | 248 |
| Checking and adding ordinary legs | 96 | 84 | 166 |
| The general path, results and the publication | 54 | 402 | 283 |
| All, with the history's and the id index's upkeep | 650 | 1,000 | 1,050 |

## Roofline

A transfer of `clearing` has 1.5 customers and two random lines of the id index. At the [measured](node-thread.md#roofline) 35 ns for an independent miss between
other work, that is 120 ns. Java has no prefetch instruction, so those loads stall retirement, and overlap with no computation. An estimated 900
instructions, at two a cycle, add 145 ns. One thread's floor with these data structures is thus about 265 ns, or 3.8 million/s. **5 million/s needs fewer misses
or fewer passes over a record, and no tuning of this design reaches it.**

With workers, two chains remain serial. By the table, halved, the id claims take 65 ns. The running thread takes about 120 ns: verifying, parsing, results, the log
of undecided transfers, and upkeep.

## Design

The earlier shards proved checks in one pass and applied them in another, and could not allow for an id check that completes later. Here a partition
adds a leg at once if it passes at the round's lower bound. At an account's first other check it stops for that account. That gives two properties:

- A check that is left to the running thread sees exactly the legs before it.
- An early leg still passes when the later early legs of its account are added, because each of them passed with it counted as a debit.

The running thread can therefore remove any transfer's early legs and evaluate the transfer as before. Rejections, repeats, cold id checks, queues and
chains needed no change, and neither did checkpoints or hashes, because no round spans a slice's end or a boundary.

A nearly empty hot account becomes serial within its first few legs, whether or not it waits for FX. It is in the running thread's cache, while
the customers, whose lookups are the cost, stay on the workers.

| Option | Why not |
|---|---|
| Workers copy a round's accounts into a dense table, and copy them back after serial execution | A second parallel phase, for which workers spin through the serial one, and every general path would need the copy. Not built. |
| Prove in parallel, and apply after the running thread has decided | The same second phase. Not built. |
| Look up all accounts, pass a barrier, and then add the legs | Built first, in `e69c3155`, because a lookup verifies the checksums of the records that it passes. The second phase missed the cache as often as the first whenever one thread took several partitions. |
| One phase, whose lookups read only the keys of other records | Chosen. An account that is not found is serial, so the running thread's lookup still detects a damaged key. |

`PartitionStressTest` compares every outcome and overlapping scans with a serial model, on real threads. It fails without the rule that stops at an account's
first serial check, without the round's credits in the bound, without the scans' lock, and without their visit before a write.

## Results

`ReplicaBenchmark DIRECTORY WORKERS WORKLOAD 40 30000000 4000 24 account_partitions=on`, on tmpfs, in millions of transfers/s. Four runs at a time each had eight pinned cores of an otherwise
idle 32-core virtual machine, and the two builds alternated. Up to three workers use no partitions. All runs of a workload have the same state hash.

| Workload | Workers | Two phases, `a370ddbf` | One phase, as in `9a7099f9` |
|---|---|---|---|
| `clearing` | 1 | 1.93, 2.15, 2.20 | 2.23, 2.13, 2.01 |
| | 3 | 3.19, 3.14, 3.10 | 3.10, 3.00, 2.95 |
| | 4 | 2.65, 2.83, 2.62 | 3.27, 3.14, 3.16 |
| | 8 | 2.53, 3.27, 2.97 | 3.33, 3.13, 3.18 |
| | 8, slices of 16,000 | 2.96, 2.84, 2.74 | 3.95, 3.49, 3.58 |
| `domestic` | 1 | 1.59, 1.83, 1.73 | 1.51, 1.57, 1.53 |
| | 3 | 2.07, 1.65, 2.06 | 2.17, 1.97, 1.94 |
| | 8 | 1.56, 2.13, 1.89 | 1.86, 2.04, 1.92 |
| `tight-makers` | 1 | 1.50, 1.31, 1.42 | 1.51, 1.37, 1.42 |
| | 3 | 1.91, 1.82, 1.83 | 1.85, 1.80, 1.84 |
| | 8 | 1.54, 1.50, 1.47 | 1.74, 1.74, 1.61 |

**Both aims are missed, and partitions are off by default.** Against three workers without them, eight gain 6% on `clearing`, and lose 3% on `domestic` and 5% on
`tight-makers`, for more CPU time. Slices of 16,000 were not run without partitions. One worker was slower on `domestic` in the later build, for no known reason.

We had predicted 7 to 8 million/s. In a profile of `clearing` with eight workers, the running thread spent 129 of its 257 ns in the round, where we had expected 30:

| Part of the round | ns | Expected |
|---|---|---|
| Decoding plans, or waiting for them | 55 | 0, hidden behind the results |
| Its own partitions | 46 | 20 |
| Waiting for the others | 25 | 10 |

The likely cause is that the workers park between slices, and wake late through a tree of three levels. That was not measured. The rest of the running thread's work was also
slower than half of the busy machine's figures, so the estimates of the roofline are optimistic for this machine.

## Conditions, many legs and many ledgers

The fast decoder now takes conditions, several legs on one account, and any number of ledgers. Participants beyond five are extra items in the log, so such a transfer needs no decision.
Figures are the node thread's CPU time in ns for each leg or condition on the ledger, from `ReplicaBenchmark DIRECTORY 1 clearing 40 3000000`. All six
variants ran at the same time on the busy machine, three times, and each pair has the same state hash.

| Transfers | Before | After |
|---|---|---|
| Plain | 262, 271, 274 | 267, 271, 277 |
| `conditions=1` | 266, 267, 274 | 220, 233, 233 |
| `merged_transfers=8`, with about 7 legs on this ledger | 383, 403, 409 | 274, 286, 295 |

The first version gained only 4% with conditions. An open bound is a varint of ten bytes, which took the reader's byte loop twice, for 93 ns a transfer.

## The decoder

Single runs at the same time, in ns a transfer of `clearing` that the profile attributes to decoding:

| Variant | ns | Kept |
|---|---|---|
| None | 91 | |
| Ids are hashed in a loop of their own | 82 | |
| Each SipHash round is a loop over the plan's ids, which the compiler vectorizes | 70 | Yes |
| `Long.compress` joins a varint's bytes | 77 | No: it is slow on processors without a fast instruction for it |
| Plans of 64 operations | 89 | No |

Whole runs with the vectorized hash took 408, 445 and 468 ns of CPU time a transfer, against 451, 463 and 471 at the same time. That is 4%, and within the noise.

## What remains

- Keep the workers polling between the slices of a saturated ledger, and measure when each one starts.
- Id claims run on one worker, and the running thread verifies and parses a slice before any worker starts.
- A transfer that leaves the fast path fetches its early legs' accounts from other cores, to remove them. That took 62 ns a transfer of `domestic`, on the busy machine.
- On `domestic`, the id filter's false positives cause most of the general path. A pending check widens a settlement account's bounds, and the transfers behind it queue.
- A condition makes its account serial for the rest of the round.
- While a scan of the accounts runs, the partitions visit its records under one lock.
