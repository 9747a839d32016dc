# Leader failover under load

## Problem

At 200,000/s a killed or paused leader left a gap of 244 to 456 ms, p99 rose again when that sequencer returned, and a slow
leader took 4 s to hand over.

## Method

`clearing` with 1 million accounts at 200,000/s, unverified. Three virtual machines run one sequencer each, and three with
six cores each run a relay, a gateway, a ledger node and a standby. A run kills the leader, restarts it after 10 s, pauses
the next leader and resumes it after 8 s. The figures are the longest gaps between acknowledgements, in ms; each is one run.

| Build | Sequencer cores | Kill | Restart | Pause | Resume |
|---|---|---|---|---|---|
| 1.0.0 | 2 | 198 | 114 | 221 | 216 |
| The build before these changes | 2 | 305 | 92 | 285 | 173 |
| Election timeout of 100 ms instead of 150 | 2 | 188 | 117 | 174 | 248 |
| And a small window for catch-up | 2 | 322, 167 | 17, 30 | 114, 209 | 41, 35 |
| And the warm-up | 4 | 152, 150, 152 | 6, 11, 21 | 147, 141, 136 | 12, 22, 13 |
| And `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 4 | 146, 194 | 7, 19 | 132, 153 | 11, 11 |

The last two rows are from other machines and a later build, so they do not isolate the warm-up.

## Findings

**The return was worse than the failure.** We expected the cost of a missing sequencer to be that a commit waits for the
slower follower. It is not: p99 is back to its usual level while the sequencer is still away. The stall comes when it
returns and the leader sends it a full window of 16 MiB, on the I/O thread that also serves the other follower. A follower
that lacks committed entries now gets 512 KiB plus twice what the log grew meanwhile. The same build lowered the queue for a
lagging relay from 8 MiB to 1 MiB, and silenced a Netty warning that initialized `java.util.logging` on that thread; we did
not measure the three separately.

**A follower that has never led is cold.** In the run with 322 ms the election ended at about 170 ms. With
`-Xlog:class+load` on one machine, a new leader loaded about 55 classes, most of them lambdas, in the 38 ms between its
election and its first batch. Each sequencer now runs three failovers on scratch state at start, and a new leader waits a
second before it compares its state with the archive.

**Unexplained.** Four to five seconds into a pause, when the links to the paused node time out, one second has a p99 of 71
to 111 ms without any gap. With the two trap limits it had 48 and 49 ms, which suggests deoptimization.

## A slow leader

The rule needed two windows of 2 s whatever the delay. Evidence now accumulates with the square of the excess over the limit,
on the median of five pings: 25 ms takes four pings, and a marginal excess still takes 80. The leader also sends `TimeoutNow`
right behind its last entry instead of waiting for the acknowledgement, which on a slow link saves a round trip.

With 30 ms added to everything that the leader sent, it handed over within the same second (one run). That second had a p99
of 118 ms and a gap of 66 ms, the next ones 30 to 35 ms, and nothing was refused.
