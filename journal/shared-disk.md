# Latency on one machine

**Problem.** `bin/scenario capacity --accounts 3000000` found only 125,000 to 175,000 transfers/s at p99 <= 50 ms, on a
machine that does 1,000,000/s in a closed loop. Unless stated, the figures below are at 200,000/s with a 2.5 ms round
trip, on 16 cores of a 32-core virtual machine whose other cores and disk ran other work.

## Finding the cause

| Experiment, `clearing` | p50, ms | p99, ms |
|---|---|---|
| The scenario as it was, 60 s | 28 | 83; 49 to 102 in every single second |
| On tmpfs, warm, with the generator's heap as in `bin/hexmoor` | 23 | 38 |
| The same on the disk | 24 | 81 |

A tail in every second rules out checkpoints and collections, which are rarer. A probe that overwrote 4 KiB and called
`fdatasync` every 3 ms took 0.5 ms at the median, but 30 to 60 ms once a second, always at the same fraction of the second,
while the device wrote 50 to 80 MB. Each of the 160 replicas syncs its history once a second, and all their timers start
with the first batch. The three logs' fsyncs waited behind that burst together, so a majority did not hide it.

## Options

| Option | Result |
|---|---|
| **Start the writeback of each 128 KiB chunk when a write completes it** (`sync_file_range`) | The probe's longest fsync in 10 s fell from 63 to 8 ms |
| A random phase for each replica's timer | Not built. It would leave each fsync of a busy replica, a checkpoint or an id run as one burst of several MB. It can be added. |
| **One history sync at a time in each process** | Rejected at first, by reasoning, and added [later](#a-fresh-cluster) |

The hint makes nothing durable, and every fsync remains. It was switched on and off inside one running cluster, which was
still getting faster from run to run:

| `tight-makers`, alternating | With writeback | Without |
|---|---|---|
| FX p99 over 12 s, ms | 42; 46; 35 | 67; 51; 42 |
| Closed loop, window 60,000, the first three pairs, /s | 379,000; 291,000; 558,000 | 513,000; 510,000; 641,000 |
| The next three pairs, in the other order | 575,000; 564,000; 587,000 | 536,000; 526,000; 551,000 |

The first pairs looked like a cost. They were the cluster's first runs at that rate, and the two slowest had failures; we
attribute that to heaps that were growing, and did not confirm it.

## A fresh cluster

That comparison flattered the hint, probably because overloads had spread the timers' phases in that cluster. On a fresh one,
`bin/scenario capacity --workloads tight-makers` still found only 150,000/s, with a p99 of 32 to 56 ms in every second and a p50
of 20 ms. With one history sync at a time in each process, the next fresh cluster passed 5 s probes at 200,000/s (47 ms, against 55)
and 300,000/s (44 ms), each at the second attempt. That is one cluster of each kind.

## On 32 cores

These are single runs at `fa13b7f`, with `--accounts 3000000`, real fsync and the 2.5 ms round trip.

| Workload | Offered /s | Seconds | p50, ms | Worst p99, ms | Verified |
|---|---|---|---|---|---|
| `tight-makers`, `--estimate 560000` | 560,000 | 60 | 20 | 43 | Yes |
| `clearing`, the same | 560,000 | 60 | 18 | 34 | Yes |
| `uniform`, from `--rate 400000` | 700,000 | 60 | 22 | 102; fails | No |
| `uniform`, probes | 400,000; 600,000; 700,000; 750,000 | 5 | 17 to 23 | 38; 60 and 48; 49; 84 and 54 | No |

The search on `uniform` was stopped during its second full run, when it had written 67 GB and nearly filled the disk, so we added
`--estimate`. 560,000/s is thus a lower bound for the other two, and 80% of a rate that `uniform` failed to hold. Other work
used some of the cores during that run of `uniform`, and possibly during the others.

## Errors of the harness

| Error | Its own effect |
|---|---|
| The delay proxy's sockets used the system's BBR, which the nodes had [already dropped](cluster-latency.md). | FX p99 57 to 64 ms before, 35 to 46 ms after; p50 33 to 38 ms before, 23 to 24 ms after. These were two clusters, warmed up on different workloads. |
| The scenario started `bench` without the fixed, touched heap that `bin/hexmoor` gives it. | Not isolated. The generator grew to 2.9 GiB, and its send lag reached 34 ms, against 10 ms. |
