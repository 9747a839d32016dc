# Locks, bounds and deferred reads

**Problem.** Market makers take part in 30% of transfers. Under textbook locks, each FX transfer holds a maker's
accounts for a network round, so their queues set the throughput of the whole cluster.

```sh
bin/scenario scheduling-rules --accounts 1000000 --duration 5 --warm-up 5 --directory /dev/shm
```

Each rule ran by itself on a new cluster of 40 ledgers in 27 processes, with a proxy that adds 2.5 ms to every round
trip between nodes. The load is a closed loop with 10,000 transfers in flight. These are single runs on a 32-core
machine that other work kept at a load average of 65 to 77, and all three clusters verified.

| Rule | `clearing` | `tight-makers` | `uniform` |
|---|---|---|---|
| `locks` | 994/s, 920 rounds | 1,951/s, 727 rounds | 274,277/s, 2.9 rounds |
| `bounds` | 166,589/s, 1.4 rounds | 3,582/s and 525 timeouts, 31 rounds | 253,727/s, 1.6 rounds |
| `deferred` | 277,634/s, 0.6 rounds | 225,384/s, 0.8 rounds | 286,160/s, 0.8 rounds |

Rates near 280,000 are the window divided by the busy machine's latency, and are not capacities. A second, incomplete
run of `deferred` at a load average of up to 105 gave 236,274/s and 1.0 rounds on `clearing`, and 136,062/s and 0.8
rounds on `tight-makers`.

**Rounds** are derived from timings, not counted. One batch of 10,000 transfers is timed on the idle cluster at two
round trips, as the median of three. The slope is the number of sequential round trips. Sequencing and the reply take
2.5 of them, and the rest are exchanges between the relay and the replicas. The table compares 2.5 ms with 32.5 ms, or
with 7.5 ms for the slow cases. That understates one round, because timers overlap a short round trip, so the command
now compares 30 with 60 ms, as the second run did.

**Decision.** Deferred reads are the default. Bounds alone are enough while makers are well funded, and gain nothing
certain over locks once a maker is near zero: only deferred reads keep one round there.

In the simulator, a link of a chain under `locks` costs 1.0 to 1.5 round trips ([simulation.md](simulation.md)).

**Unexplained.** `bounds` on `tight-makers` sustains far less than its 31 rounds for a single batch predict. A maker's
balance may have been away from zero during those three batches, whereas a closed loop collects its whole window behind
the slowest account. We did not test that.
