# Admission control

A gateway must keep useful throughput near capacity under overload, with bounded latency, and must refuse nothing after
a short pause or because of one stale report. Its signals are queueing delays: each ledger's lag, plus the lag of the
reporting relay behind the leader, and the age of its own oldest unplaced chunk. A delay describes the queue as it was
that long ago, which makes simple rules oscillate.

## The controller

Four rules for the admitted fraction, in the simulator. The scripted ledger of `AdmissionControlTest` executes 10,000
operations/s and reports its lag every 50 ms; the target is 50 ms. The figures cover seconds 10 to 20 of the overload.

| Rule | p50, p99 at 2x (ms) | p50, p99 at 5x (ms) |
|---|---|---|
| On/off at 50 ms | 61, 156 | 202, 411 |
| Linear from 50 to 200 ms | 135, 210 | 366, 674 |
| exp(-excess / 200 ms) | 192, 193 | 654, 973 |
| The same with an integral term (chosen) | 53, 55 | 53, 55 |

I expected on/off to lose throughput. All four kept 100%, because this ledger's queue refills within one report; they
differ in latency only. `LoadShedder` controls the fraction's logarithm, so that the loop gain does not grow with the
overload factor.

Shedding starts only after a second above the target. That lets a 400 ms pause of all relays, gateways or sequencers
pass with no refusal. It costs a latency peak at the onset: 1.1 s at 2x and 4.4 s at 5x, under every rule.

## Exemptions, and the collapse that they caused

A gateway with few operations in flight sheds nothing, since closed-loop clients limit themselves. Neither does it shed
a connection with under half the mean share. The cluster simulation found the flaw: an operation that timed out stays
queued but is no longer in flight, so retries kept the count low while the backlog grew, and goodput stayed at zero. The
exemptions now end when the delay reaches half the operation's timeout, or 2 s.

## A closed loop does not limit the second replica

`bench --rate max` was refused with fewer than 20,000 operations in flight. The suspects were the stalled-account rule
and the timeout rule. A trace of the gateway showed the 2 s rule: the fastest replica answers and sets the loop's pace,
while the second one's lag rose from 41 ms to 2 s in 3.5 s. Dropping the rule would leave that lag unbounded, so the
gateway now delays the lagging ledger's results instead, which slows the loop. Other ledgers' results are not delayed.
Balance reads, which were refused as soon as shedding started, now share the gateway's exemption.

| 40 ledgers on one node per zone, 1 gateway, 30 million accounts; load average 50 to 65 | Runs | Runs with refused transfers | With failed reads |
|---|---|---|---|
| Before, default window, new cluster | 2 | 2 (one in its warm-up) | 2 |
| Before, window 28,000 | 1 | 0 | 1 |
| After, default window, new cluster | 1 | 0 | 0 |
| After, window 28,000 | 1 | 0 | 0 |

These are few runs. An open loop pays for the delay in latency while a second replica lags by more than 400 ms.

## Real processes

The model ledger keeps its speed under a backlog. Real replicas do not. These runs used one local cluster each (4
ledgers on one single-worker node per zone, 2 gateways, 200,000 accounts, `clearing`, deferred reads, tmpfs, results
not verified). The 32-core machine was shared, with a load average of 43 to 96, and closed-loop capacity moved between
250,000 and 610,000/s. Each figure is one run, so the gains are indications only.

| Change, cumulative | Offered | Acknowledged/s | Seen in the gateway's metrics |
|---|---|---|---|
| First version | 900,000; 700,000 | 20,000; 129,000 | At 700,000, about one outcome fetch per operation and one hedge per read, all sent to the overloaded replicas |
| Fetches and hedges wait twice the ledger's lag longer; a lower in-flight minimum | 700,000 | 0 from the sixth second | No fetches, but the grace second queued 336,000 operations on one gateway. In a repeat, the replicas' threads were in outcome repair |
| The grace ends at 150,000 unanswered operations | 900,000 | 267,000; 68,000 just after the onset | 43,000 balance reads waited on one gateway during that dip |
| Balance reads of a shedding ledger get 1/64 of their limit | 900,000 | 219,000; 90,000 just after the onset | The load generator started with a 2 s burst |
| The same cluster again, with a smooth start | 900,000 | 586,000; worst 2 s, 468,000 | 95% of outcomes within 100 ms, all within 500 ms |

Closed-loop runs before and after the last row gave 607,000 and 444,000/s. The gain of the read limit by itself is not
established. What remains is a dip of several seconds after a sudden burst. Its likely cause is that replicas fall out
of their relay's batch window and catch up on the slower repair path; I did not confirm that.

## Twice capacity, and a cold start

Twelve nodes shared four cores (4 ledgers, 2 gateways, 200,000 accounts, `clearing`, tmpfs, results not verified), and
`bench` had four others. The machine's load average was about 40. Each row is one run of 8 to 10 s on a warm cluster.

| Offered | Acknowledged/s | Note |
|---|---|---|
| 250,000 | 250,000 | p99 14 ms |
| Closed loop | 521,000 | p99 63 ms |
| 500,000 | 411,000 | The rest refused; no timeout |
| 800,000 | 356,000 | The same |
| 1,000,000, on another cluster for 20 s | 335,000 | The same; its closed loop gave 447,000 |

Capacity is therefore between 250,000 and about 410,000/s, and twice that keeps at least 85%. Against the closed loop,
the last two rows are 68% and 75%. Refusing costs the gateways CPU, which they share with the replicas here.

A cold start at 300,000/s acknowledged 0 to 43,000/s for 10 to 12 s, with gaps up to 1.8 s and no timeout, and then rose
by itself. At 600,000/s it also recovered each time, but two of three runs had timeouts (140,000 and 966,000). The JIT
compilers took about half of the four cores, which left each node thread 10 to 25% of a core. A gateway could then not
even refuse at the offered rate.

We guessed that the grace second queued too much. A limit of one second of the gateway's recent throughput, applied while
a stage was above its target, did not help: 46,000/s over the first 16 s against 72,000/s without it, in one run each. It
also refused work after a pause of the gateway, and was not kept. Compiling the hot paths before a node reports ready is
the remaining option, and is not built.

## Tracking cost

Each chunk has two parallel arrays, of 12 bytes per operation. A ring of slots would be cheaper, but one operation that
waits for minutes would block its reuse. A chunk that is still open after 250 ms is compacted to its unanswered entries.

`GatewayBenchmark` times the node thread without sockets and TLS, with 15% FX and each outcome arriving three times. On
the same busy machine:

| Connections | Operations per frame | ns per operation | Bytes allocated per operation |
|---|---|---|---|
| 8 | 250 | 240-360 | 86 |
| 10,000 | 10 | 510-730 | 100 |

The bytes are arrays per chunk and per message, including the simulated link's copies; no object exists per operation.

## On 32 cores

These are single runs of `bin/scenario overload --accounts 3000000` at `fa13b7f`, with one generator on the cluster's cores. Both
clusters verified.

| Offered /s | Before it | Result |
|---|---|---|
| 1,120,000 for 60 s, twice the highest rate that was shown to hold | A closed loop at 668,000/s and 70 s at 560,000/s | All acknowledged, p99 84 ms, nothing refused |
| 1,800,000 for 20 s (`--capacity 900000 --duration 20`) | Only the closed loop with a window of 5,000 | **Nothing acknowledged from the ninth second on.** 35.8 million timeouts, 230,800 `gateway_unavailable`, no `overloaded` |

The second is a collapse, and its cause is not known. The generator's send lag reached 6.4 s and one of its writes timed out, so
transfers may have expired in the client or in the gateways' sockets before admission control saw them. The generator's heap has
a soft limit of 1 GiB, and the cluster had never run near that rate; neither was tested as a cause.

The two gateways whose logs we read each closed a connection seven times with `slow_client_closed`, which takes 64 MiB of unread
replies. That points at the client's reading of the replies, probably refusals, more than at the ledgers.

It reproduces with `bench --rate 2000000` on a local cluster that has run only 8 s of a small closed loop. Single runs:

| Variant | Result |
|---|---|
| As it is | Nothing acknowledged from the sixth second until the load ended |
| The client holds operations back while its socket has 1 MiB unsent, instead of writing a whole backlog at once | The same, so it was removed again |
| That, and a generator with a touched heap of 8 GiB | The same |
| That client, on the same cluster after one such collapse | 976,000/s acknowledged over 8 s, with single seconds from 267,000; the rest `overloaded`, no timeout |

During the collapse the machine is 98% busy, with many compiler threads. A gateway's node thread is idle 28% of the time, and the
generator's four I/O threads never are: a third of their time scans the pending calls every 25 ms or fails expired reads, and a
quarter sends operations. After `slow_client_closed`, every unanswered operation may have been sequenced, so the client resends it
through each refusal until its deadline. We think that this resending sustains the collapse. Next we would expire calls from a
queue of deadlines, give a refusal's message once a frame, and limit each retry round to what the last one got through.
