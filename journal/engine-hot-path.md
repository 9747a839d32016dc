# The engine's hot path

## Problem

`ReplicaBenchmark` ran 2.1 million transfers/s on one thread and 3.2 million on eight, against aims of 5 and 12 million. In a saturated cluster, executing slices took a fifth of
all CPU time. **Both aims are still missed.** This entry has what binds, and what each change gained.

## Method

The shared machine had a load average of 20 to 90, which about doubles each figure. The figures of single changes are the node thread's samples in ns for each transfer, from one or two runs of both builds
at the same time. The functions that two such runs share differed by 2% to 30%, so only a function's change against its neighbors means much.

## What binds

One thread, `clearing` with 10.5 million accounts on the ledger, one run:

| Stage | ns | Of those, in loops that only load |
|---|---|---|
| Finding accounts | 115 | 93 |
| Claiming ids | 116 | 58 |
| Decoding, hashing the id, and copying the record | 87 | |
| Checking and adding legs | 70 | |
| Logging FX transfers, and applying their results | 47 | |
| The history's and the id index's upkeep | 46 | |
| Verifying the slice; parsing it and reserving its records | 25; 17 | |
| All | 560 | 151 |

The misses were already overlapped, and no other stage exceeds a sixth. 5 million/s allows 200 ns, of which the misses alone take three quarters.

**A miss costs by the size of its table.** In a loop of independent loads, with little other work, one line of a 512 MB array takes 13 to 17 ns, and two lines of a segmented table 26 to 34 ns.
In the engine an account takes 60 ns. The id filter's one block takes 42 ns with 2% of the heap, and 144 ns with 33%. The likely cause is that the nested page tables leave the cache; this
virtual machine has no performance counters to confirm it.

**Eight threads.** On an idle 32-core virtual machine, the node thread of a replica with three workers took 400 to 480 ns of CPU time a transfer, against 530 to 710 alone. The background threads for the
id index and the history took about 350 and 110 ns for each operation, counting the openings. The first is one thread, so it alone bounds a ledger near 3 million/s. With one worker, all threads together take about 1,000 ns,
which eight cores cannot deliver more than 8 million times a second. Accounts, the only stage that partitions cover, are about a sixth of that.

## Changes

| Change | Gain by itself | Kept |
|---|---|---|
| A leg indexes the directory once, updates the checksum once, and its loop has no call | Adding legs: 83 to 68 ns, and 71 to 62 | Yes |
| Reads records are applied in prefetched groups | `tight-makers`: applying results 148 to 98 ns | Yes |
| A decision's own reads are written from a bit set, and not by a loop over 114 ranks | `tight-makers`: 44 to 5 ns | Yes |
| A decision knows its slot in the history | `tight-makers`: 22 to 5 ns | Yes |
| The next 64 decisions or entries of the ring are loaded together | `tight-makers`: creating them 83 to 16 ns, of which about 20 is drift between two cores | Yes |
| The oldest FX transfer gets no decision when a turn reads its position | Not timed alone. At 60,000 transfers/s on 40 ledgers, updating decisions had been 3% of a node thread. | Yes |
| A state hash visits only the accounts that have a queue | Not timed alone. It had been 1% to 2% of a node thread. | Yes |
| The change marks of a table with over 4 million accounts are loaded in a short loop | `AccountTable` alone, with 60 million accounts and half of the legs on cold ones: marking 81-95 to 44-51 ns a leg, beside lookups of 86-122 and 71-86 ns. `ReplicaBenchmark` takes no checkpoint, so it never showed this cost. | Yes |
| A thread's ledgers share one `Workspace` of plans and inputs | None that we could resolve. With 20 ledgers and slices of 15 in a flushed cache, a slice took 7 to 23 us before and 10 to 21 after. It replaces each ledger's plans and their periodic trimming. | Yes |
| Workers look up a plan's accounts, and the running thread only verifies them. `3706087a` has it, behind the system properties `loc` and `prep`. | See below | No |
| The lookup's loop does nothing but load, and displaced accounts get a second such loop | Finding accounts: 123 to 140 ns, and 70 to 87 | No |
| A loop loads the legs' records in `PendingSums` first | Resolving tags 33 to 8 ns, but the loop takes 25 | No |
| The reads buffer remembers decisions instead of searching for them | 16 to 29 ns, because the decision is a miss | No |
| One pass verifies and parses a slice | Not built. The parser's loop is 8 ns, and a slice must be verified on arrival but is split when it runs. | |

### Whole runs

`ReplicaBenchmark DIRECTORY 1 WORKLOAD 40 1000000 4000 8 answer_delay_slices=5`, in ns of the node thread's CPU time for each transfer. A workload's three builds shared two cores of the busy machine, and have the
same state hash.

| Build | `clearing` | `domestic` | `tight-makers` |
|---|---|---|---|
| Before, `27d8f6d0` | 796, 796, 822 | 730, 582, 831 | 1,609, 1,364, 1,434 |
| The changes to decisions and entries, `6abbb744` | 737, 841, 741 | 725, 758, 830 | 1,249, 1,267, 1,275 |
| All that were kept | 765, 777, 813 | 697, 677, 789 | 1,331, 1,329, 1,280 |

`ReplicaBenchmark DIRECTORY WORKERS WORKLOAD 40 30000000 4000 16` on an idle machine, four runs at a time on eight cores each, the builds alternately, in millions of transfers/s:

| Workload | Workers | Before | All that were kept |
|---|---|---|---|
| `clearing` | 1 | 1.62, 1.50, 1.49 | 1.85, 1.40, 1.61 |
| `clearing` | 8 | 2.23, 2.13, 2.06 | 2.43, 2.03, 2.38 |
| `domestic` | 1 | 1.74, 1.48, 1.48 | 1.45, 1.30, 1.56 |
| `tight-makers` | 1 | 1.20, 1.05, 1.03 | 1.20, 0.96, 1.19 |

**Only `tight-makers` with late answers gains, by about 10%. The other differences are within the noise.** The unchanged build was a quarter slower here than in [earlier runs](account-partitions.md#results), on another
host and with other changes in between; the cause was not found. The host withheld 13% to 17% of the CPU time in three of four runs of a whole cluster, so those show nothing.

### Lookups on the workers

`ReplicaBenchmark DIRECTORY 8 WORKLOAD 40 30000000 4000 16` on an idle machine, four runs at a time on eight cores each, in millions of transfers/s. The third runs with four preparing workers had a profiler.

| Lookups | `clearing` | `domestic` |
|---|---|---|
| On the running thread | 2.43, 2.03, 2.38 | 2.11, 1.64, 1.90 |
| On two workers | 2.24, 2.09, 2.30 | |
| On four workers | 2.15, 2.00, 1.79 | 1.87, 1.33, 1.24 |

The running thread still had to fetch each record, now from another core, and adding `domestic`'s legs took it 197 ns. We take that to be the cost of writing a line that a worker shares.

### Partitions are deleted

The [account partitions](account-partitions.md) had gained 6% on one workload and lost on two. By the figures above, perfect ones would end at the id index's thread, and they add CPU time, which is what
bounds a cluster. `10b01177` has them. They were not measured again after the id filter's false positives had left the graph, which had been their loss on `domestic`.

## Wrong guesses

- We took the lookups to be bounded by the instruction window, because shorter loops were faster in the small benchmark. In the engine the shortest loop was no faster.
- We expected a lookup on another core to turn a miss to memory into a cheaper transfer between caches.
