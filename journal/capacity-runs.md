# Capacity on 24, 96 and 255 cores

**Question.** What do the sharded relays, the staged replica and the new admission give together, in the layouts that `init` chooses?
The build was `6d6be6f`, and [performance](../docs/performance.md) has the figures. Later commits changed cold checks, catch-up
limits and admission's smallest window, and were not timed at these sizes.

## What the runs showed

- Saturation on the reference cluster is 2,960,000/s, on USD's node thread. 1.0.0 acknowledged 2,860,000/s of 4,000,000/s on other
  machines, so the peak has hardly moved. The relays left the list of limits, and that thread was the next one.
- The gain is in cores: 96 now hold about what 256 did. 1.0.0 refused 13% of 1,500,000/s on 96 cores, in one run.
- 108 one-core machines add tail latency and no capacity. We did not try 32 eight-core machines, which may be the better use of 256 cores.
- Sequencing takes 8.6 ms at p50 even at 200,000/s, with the leader 30% busy. Nothing explains that yet.

## Wrong guesses

The first probes at 1,500,000 and 2,000,000/s had a p99 of 435 and 592 ms, and one-core replicas caused refusals. Some had made 530,000
cold checks, against 19,000 on a sibling, so we blamed the id filter. Two minutes later the same processes gave 46 ms. The checks probably
came from opening the accounts, while the filter grew too slowly, and the latency from compilation. We confirmed neither. Claims now pause while the
filter is far behind.

We replayed only after the last run, to save time. By then the order had 464 million operations, and the verifier ran out of memory, so the
reference runs have no replay. In the 60 s run one generator sent up to 57 ms late, and its p99 was twice the others'.

## TigerBeetle's set-up

It was built from its source at the 0.17.9 changelog in release mode, with three replicas, `--cache-grid=8GiB` and otherwise default options, on
the disks that Hexmoor used. Four processes of its Node.js client each kept one full batch in flight, with time-ordered ids, after 5 s of
warm-up. The driver imitates `clearing`: the same shares of ledgers, makers, FX (as linked chains, counted once), overdrafts and reads, an
approximate Zipf distribution, and no retries. It rejected 0.95% of the transfers. Its balances were not checked.
[The earlier comparison](tigerbeetle-comparison.md) lists the differences in the work.
