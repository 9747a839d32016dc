# What the four invariants cost

**Problem.** Nothing was timed between `905586be` and the completion of the invariants. The first closed loop of `clearing` then reached 272,000 to 635,000 transfers/s,
against 605,000 to 1,009,000 for `905586be`, with half of the machine idle.

**Method.** One otherwise idle 32-core AMD EPYC virtual machine, with the builds alternating and a new cluster for each run:

```sh
bin/hexmoor cluster start --ledger-count 40 --ledger-nodes 2
bin/hexmoor bench --accounts 1000000 --rate max --window 50000 --warm-up 30 --duration 15 --verify none
```

CPU times are the threads' run times in `/proc`. Shares are samples of async-profiler, which ran during most of these runs. The closed loops were not verified.
On the machine's shared disk, `905586be` alone varied from 605,000 to 1,009,000/s, because the log's writes stalled. The cluster therefore also ran on tmpfs.

| Build | Transfers/s on tmpfs | CPU for a transfer, us | Transfers/s on disk | Bytes written for a transfer |
|---|---|---|---|---|
| `905586be` | 1,099,000; 1,076,000; 996,000 | 20.5; 20.4; 21.5 | 642,000; 928,000; 682,000 | 715; 800; 684 |
| The invariants, as built (12 s, after 22 s) | | | 272,000; 635,000; 486,000 | |
| With fewer hash passes and longer turns | 887,000 | 27.9 | 658,000 | 1,051 |
| And no tail after a sealed segment | 925,000 | 26.3 | 581,000 | 986 |
| And a continued digest scan | 877,000 | 27.1 | 801,000 | 988 |
| That build with one standby | 998,000 | 22.6 | | |

The certification of ids and stored records was added between the second row and the third. The rows differ by less than the runs of one build, so only the CPU shares below show each change's gain.

## Each invariant at saturation

The second standby was measured by a build without it. The others are shares of the profile of the last build, and of `905586be`. They omit the messages that an invariant adds.

| Mechanism | Share of all CPU | us a transfer | In `905586be`, us |
|---|---|---|---|
| Two computations: the second standby | 13% | 3.5, and 12% of the rate | |
| Two computations: votes on outcomes | 0.9% | 0.24 | 0.41 |
| Two computations: balance reads at an earlier position | 5.1% | 1.4 | 1.5 |
| Checked input | 1.3% | 0.35 | |
| Certified state: digests, state hashes and id checks | 4.6% | 1.25 | |
| The log as catalog: uploads and their verification | 11.5% | 3.1 | 1.25 |
| One format | No code on a transfer's path | | |

Two standbys stay the default, because a shadow alone [missed](last-copy.md) the 95% that other ledgers must keep.

## Regressions removed

| Cause | Change | Effect by itself |
|---|---|---|
| A saturated replica needed over 3.75 s for a proposal, so its siblings repeated the upload and the summary. Verifiers followed each other after 1.9 s. | Longer turns, which start again at the first proposal | With the next row, the archive threads went from 4.5-6.8 us to 3.1-4.0 |
| An archived byte passed SHA-256 about 21 times. | Content that has matched both of its hashes is compared by one. | About 12 passes, by counting |
| Each sealed segment also caused a tail, and uploads allocated pages of 1 MiB in the old generation. | No tail in that round; pages of 128 KiB | 3.1 to 2.4 us on tmpfs, and none on disk |
| Each duty cycle compared each ledger's committed roots field by field. | An unchanged reply keeps its instance. | 1% of all CPU at 60,000/s before; absent from later profiles |
| Every checkpoint read the whole unsealed segment for its digest. | The scan continues where the last one ended. | It took 3.3 to 3.8%. All of certified state now takes 4.0 to 4.6%. |

## Latency and faults at 200,000/s

Each is one verified run of `bin/scenario` with 1 million accounts. `tight-makers` ran for 60 s with a p50 of 6.7 ms and a p99 of 30 ms, and every replica equalled the replay.

| Fault | Result |
|---|---|
| A replica is paused for 30 s | p99 42 ms. The worst second had 64 ms during the pause, and 104 ms after it. |
| The leader is paused; killed | Gaps of 131; 84 ms |
| A ledger loses two replicas or three for 15 s, under `clearing` and `tight-makers` | The others keep 99.8%, with gaps of 17 to 96 ms. With three paused under `tight-makers`, 7,039 transfers timed out. |
| All five copies are paused for 60 s, with 20,570 waiting | The others keep 97.5% over 10 s, and 83% in the worst sample. Resident memory grew by 1.7%, and **the live heap by 3.1%**, while the id filters grew by 17%. |

## Wrong guesses

- The gateways' heap allowance was suspected of the idle time, because two standbys shrink every heap. A counter showed that it never blocked an operation. In the slow runs the sequencer was slow for 30 to 39% of the time.
- The second standby was suspected of taking a worker from USD's node. That node has two with either share of the cores.
- `IdAllocator.allocateId` and `ByteWriter.ensureSpace` seemed to take 3% each. Without `-XX:+DebugNonSafepoints`, the profiler gave them the samples of the loops around them.
- Asking two replicas for a balance instead of three gave 977,000/s against 925,000 in one pair of runs. It was not kept: a tie then has no majority, and a paused replica delays reads until the gateway repeats them.
- Longer turns for verifiers alone let a second proposal overtake the first, which `ArchiveLagTest` found.

## After the first speed changes

Three alternating closed loops on tmpfs, by the method above and unverified, compared `905586be` with `0010851b`. That build has the ready list, the chunk stamps, the
incremental checkpoints and the id digests. They did not close the gap.

| Build | Transfers/s | CPU for a transfer, us |
|---|---|---|
| `905586be` | 1,004,000; 1,153,000; 1,164,000 | 21.4; 19.2; 19.0 |
| `0010851b` | 889,000; 949,000; 941,000 | 27.2; 25.5; 25.6 |

## In release 3.0.0

These are shares of one profile of all nodes in a closed loop of 964,000 transfers/s, at 21.9 us a transfer. The build was `b36ebcdc` with options that imitate the [last changes](cost-of-a-transfer.md#the-last-changes-before-release-300).
They are not the gain from removing an invariant: they omit its messages, and the standbys' row overlaps the others.

| Invariant | Mechanism | Share of all CPU | us a transfer |
|---|---|---|---|
| Two computations | One of the two standbys, as half of the standbys' thread times | 12.6% | 2.8 |
| | Votes on outcomes | 1.2% | 0.26 |
| | Balance reads at an earlier position | 1.3% | 0.28 |
| Checked input and state | Input hashes | 1.6% | 0.35 |
| | Digests, state hashes and id checks that the profile's patterns name | 3.5% | 0.77 |
| The log as catalog | Uploads, summaries and their verification | 11.7% | 2.6 |
| One format | No code on a transfer's path | | |
