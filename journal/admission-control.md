# Admission control

A gateway must keep useful throughput near capacity under overload, refuse only the member that causes it, and refuse
nothing for a pause or a closed loop. The [first design](#the-first-design-shedding-by-delay) shed a fraction of all
operations after a second of delay. That second of overload went into the log, where it delayed everyone and pushed
replicas onto their slower repair paths. The present design keeps the backlog on the gateway, behind a window.

## The two designs

Three eight-core machines and one for the generator, with a tunnelled network; 40 ledgers, 1 million accounts, random ids.
Each figure is one run of `bin/scenario --cluster`, not verified. The first design is measured at `5cb66c7`, so the columns also
differ in their relays, history and id index. Shares are of a closed loop on the same cluster, or of 800,000/s when cold. That
closed loop (window 40,000, 12 s of warm-up) is below what the cluster can do, hence the shares above 100%.

| | Shedding | Window |
|---|---|---|
| `burst`: useful throughput; its worst second | 53%; 2/s | 147% (1,227,000/s); 736,000/s |
| `fx-burst` | 86%; 74,000/s | 108% (305,000/s); 238,000/s |
| `burst` on a cold cluster | 83%; 955/s | 104%; 315,000/s. An earlier build: 91%, and 3 s to recover |
| Refused in those closed loops, from a cold start | 2.1 to 5.0 million | 0 |
| Quiet member's p99 beside three times capacity | 17% refused, p50 334 ms | 144 ms |
| Beside 200,000 old ids/s | 44% refused, p50 383 ms | 61 ms |
| Beside 600 statements | 174 ms | 157 ms; 16 to 136 ms in four runs of earlier builds |
| Beside 64 reads of 10,000 balances | 113 ms | 21 ms |

The window was kept. It still misses 50 ms for the quiet member in three rows. A flood gets about 1,200,000/s, at which the
pipeline itself takes 40 to 50 ms; a smaller window would trade that throughput for latency, and was not measured. The spread
beside the statements is unexplained. The gateway decodes and encodes their 10,000 entries on its node thread.
[A later design](quiet-members.md) addresses these rows.

## Steps

| Change, cumulative | Closed loop, window 60,000 | Quiet p99: flood; old ids |
|---|---|---|
| The window, shrunk by a second replica's lag from 400 ms and closed at 2 s | 573,000/s, 0.7% refused | Both refused: the lag reached 2 s |
| A sixth of that lag counts as backlog; a reserve for small principals | 466,000/s, 3.8% refused | 134 ms; refused |
| Instead, admit at the second replica's measured rate; an equal step on every gateway | 789,000/s, none in the measured time | 330; 69 ms |
| Unreported queues bounded by two target delays, not 250 ms | 755,000 and 1,017,000/s | 187; 101 ms |
| Repeats cost more; the standby's backlog is left out | Not run | 144; 61 ms |

The ledgers' code changed between these builds too, so the rows do not isolate each gain.

- **Controlling on a lag fails.** A lag of a second describes the load of a second ago, and stays high until the queue has
  drained. The load stopped and started, and one gateway starved, because proportional steps never equalize shares.
- **A fixed smallest window fails on a slow cluster.** At 100 operations/s in the simulator, it alone exceeded the timeout, and 3%
  got an outcome. Scaling it by the present backlog changed nothing, since it reopened whenever the queue emptied. It now adapts
  over seconds.
- **A stalled ledger fills the window.** With EUR paused, only 6,237 and 6,858 transfers were sequenced before it became
  unavailable, and the other ledgers kept 88% in the first second. The window now widens while a ledger is silent, which
  gave 10,724 and 95%. Not charging
  its operations at all was rejected: cold replicas are silent too.
- **A window for each ledger was not built.** A connection's order lets a blocked operation hold up all later ones, and an FX
  transfer that waits for EUR would fill USD's window too.
- **Refusing an account update without a fence** let later transfers overtake it. `LedgerOutageFaultTest` caught that.
- **A window that decays while idle never grows** for a client that retries in bursts. Seed 10238265 left 444 calls unfinished after
  60 s. The means now advance only while operations are in flight.
- **Refusing an id that waits for the archive without a fence** let a transfer overtake the one that funds it. A fence on the ledger
  would let the archive stop fresh transfers, so the fence covers the refused operations' accounts and ids.

## Restarts and returns

At 200,000/s on the same machines, a restart of each zone in turn refused nothing. 13 of 100 seconds had a p99 above 75 ms, the
worst 626 ms. In later restarts of one zone the worst second had 152 and 117 ms, and 82 and 80 ms with the window disabled, so
the window may add to these peaks. From 1 s after all ledger nodes, or one zone, returned from a 10 s pause, nothing failed and the
worst second had 21 and 29 ms; an earlier build had 284 and 229 ms.

## A stalled ledger's memory

`stalled-ledger` and its control `steady-load` each ran once for 600 s at 50,000/s on one eight-core machine, with default
settings, and verified. Both miss the limit of 2%: resident memory grew by 5.4% and 3.8%, and the live heap by 6.9% and 7.6%. The id
filters, which were still below their budget, account for 224 of 581 MiB and for 234 of 337 MiB. The rest is unexplained.

When the ledger returned after 90 s, the other ledgers fell behind and were unavailable for about 5 s. After 600 s the cluster
had 21% of its rate 10 s after the return. That is not solved.

## The first design: shedding by delay

A gateway must keep useful throughput near capacity under overload, with bounded latency, and must refuse nothing after
a short pause or because of one stale report. Its signals are queueing delays: each ledger's lag, plus the lag of the
reporting relay behind the leader, and the age of its own oldest unplaced chunk. A delay describes the queue as it was
that long ago, which makes simple rules oscillate.

### The controller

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

### Exemptions, and the collapse that they caused

A gateway with few operations in flight sheds nothing, since closed-loop clients limit themselves. Neither does it shed
a connection with under half the mean share. The cluster simulation found the flaw: an operation that timed out stays
queued but is no longer in flight, so retries kept the count low while the backlog grew, and goodput stayed at zero. The
exemptions now end when the delay reaches half the operation's timeout, or 2 s.

### A closed loop does not limit the second replica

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

### Real processes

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

### Twice capacity, and a cold start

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

### Tracking cost

Each chunk has two parallel arrays, of 12 bytes per operation. A ring of slots would be cheaper, but one operation that
waits for minutes would block its reuse. A chunk that is still open after 250 ms is compacted to its unanswered entries.

`GatewayBenchmark` times the node thread without sockets and TLS, with 15% FX and each outcome arriving three times. On
the same busy machine:

| Connections | Operations per frame | ns per operation | Bytes allocated per operation |
|---|---|---|---|
| 8 | 250 | 240-360 | 86 |
| 10,000 | 10 | 510-730 | 100 |

The bytes are arrays per chunk and per message, including the simulated link's copies; no object exists per operation.

### On 32 cores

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
