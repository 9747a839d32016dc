# Capacity on 24, 96 and 255 cores

**Question.** What do the sharded relays, the staged replica and the new admission give together, in the layouts that `init` chooses?
The first runs used `6d6be6f`. [Later ones](#after-the-flat-evaluator-and-the-warm-up) are in [that release's page](figures-2.0.0.md).

| Cluster | Offered /s | Seconds | p50, ms | p99, ms (FX) | Checked |
|---|---|---|---|---|---|
| Small | 750,000 | 60 | 24 | 54 (57) | Full replay |
| Small, other machines | 1,000,000 | 28 | | 466; 0.9% refused | |
| Medium | 1,300,000 | 10 | 20 | 48 (50) | |
| Medium | **1,600,000** | 60 | 23 | **47.9 (50.2)** | Full replay |
| Medium | 2,000,000 | 10 | 25 | 63 (65) | |
| Reference | 200,000 | 60 | 16.5 | 43 (45) | |
| Reference, other machines | 200,000, with two relays paused in turn | under 60 | 13.4 | 25 (26) | |
| Reference | 1,500,000 | 30 | 20 | 46 (49) | |
| Reference | 1,500,000 | 60 | 24 | 84 (88); by generator 50, 53 and 105 | Results against the order |
| Reference | 2,000,000 | 15 | 29 | 174 (178) | |
| Reference | 3,200,000 | 8 | 93 | **2,960,000/s acknowledged**, the rest refused | |
| Reference | 1,200,000 of `tight-makers` | 30 | 29 | 98 (109) | |

The small cluster's closed loop gave 877,000 to 893,000/s, 8.9 times TigerBeetle.

## What the runs showed

- Saturation on the reference cluster is 2,960,000/s, on USD's node thread. 1.0.0 acknowledged 2,860,000/s of 4,000,000/s on other
  machines, so the peak has hardly moved. The relays left the list of limits, and that thread was the next one.
- The gain is in cores: 96 now hold about what 256 did. 1.0.0 refused 13% of 1,500,000/s on 96 cores, in one run.
- 108 one-core machines add tail latency and no capacity. We did not try 32 eight-core machines, which may be the better use of 256 cores.
- Sequencing takes 8.6 ms at p50 even at 200,000/s, with the leader 30% busy. [It is four network hops](sequencing-latency.md).

## Wrong guesses

The first probes at 1,500,000 and 2,000,000/s had a p99 of 435 and 592 ms, and one-core replicas caused refusals. Some had made 530,000
cold checks, against 19,000 on a sibling, so we blamed the id filter. Two minutes later the same processes gave 46 ms. The checks probably
came from opening the accounts, while the filter grew too slowly, and the latency from compilation. We confirmed neither. Claims now pause while the
filter is far behind.

We replayed only after the last run, to save time. By then the order had 464 million operations, and the verifier ran out of memory, so the
reference runs have no replay. In the 60 s run one generator sent up to 57 ms late, and its p99 was twice the others'.

## After the flat evaluator and the warm-up

At `1ad2eae7` we put the 255 cores in 33 machines, with no one-core machine. They held 2,500,000/s, where the 132 machines had
not held 1,500,000/s. The build, the layout and the hosts all differ, so we cannot divide that gain. Saturation rose by only a tenth.

Short probes mislead in both directions. Twelve machines gave a p99 of 60 ms at 1,700,000/s and then 43 ms at 2,000,000/s, for 9 s
each. The full minute at 2,000,000/s had 105 ms.

A load that starts at full rate is a burst. At the start of the 2,500,000/s run the leader's round trip reached 76 ms, and it gave
way. Sequencing then took 13.7 ms at p50, against 6.8 ms at 2,100,000/s under the first leader. We did not test whether the handover caused that.

One fault run paused two sequencers by mistake, overlapping for 0.3 s. That cost 1.6 s: the relays left the silent third for a
paused one, and waited for their connect timeout. While one sequencer was down there, each second's p99 was 42 to 64 ms.

## TigerBeetle's set-up

It was built from its source at the 0.17.9 changelog in release mode, with three replicas, `--cache-grid=8GiB` and otherwise default options, on
the disks that Hexmoor used. Four processes of its Node.js client each kept one full batch in flight, with time-ordered ids, after 5 s of
warm-up. The driver imitates `clearing`: the same shares of ledgers, makers, FX (as linked chains, counted once), overdrafts and reads, an
approximate Zipf distribution, and no retries. It rejected 0.95% of the transfers. Its balances were not checked.
[The earlier comparison](tigerbeetle-comparison.md) lists the differences in the work.
