# Restarts and cold starts

**Problem.** Under 200,000 transfers/s a crashed USD replica served again after 14 to 17 s, or 21 to 33 s with 30 million accounts. A
rolling restart had a second with a p99 of 626 ms, a replica's move one of up to 365 ms, and a cold cluster refused its first load.

**Set-up.** Three eight-core virtual machines in the layout of `init`: seven JVMs on each, and USD in a process of its own. The
earlier crash times had all 40 ledgers in one process, so they are not comparable. Every thread's run and wait times were sampled each
second. Each figure is one unverified run, and the machines differ by up to twofold.

## After a crash

Seconds, for USD's process alone:

| Build | Accounts | JVM starts | Load | Replay and catch-up | Total |
|---|---|---|---|---|---|
| Before | 1 million | 3.3 | 1.5 | 4.1 | 8.8 |
| The first three changes below | 30 million | 2.8 | 4.1 | 3.8 | 10.7 |
| Also the account count and less inlining, on each machine | 30 million | 3.6, 2.8, 2.4 | 3.3, 2.3, 2.1 | 2.7, 2.9, 2.7 | **9.5, 8.1, 7.2** |

From an empty disk, with 30 million accounts and no archive, the last two builds took 17.8 and 22.0 s, at 50 and 80 million positions.
When the whole machine restarts, its seven JVMs use every core, and USD takes 18 to 25 s with 30 million accounts.

| Finding | Change | Its own effect |
|---|---|---|
| The launcher's two JVMs each built the model of 19 subcommands | Build the named one | About 0.5 s |
| Loading classes started a full collection of 100 to 600 ms | `MetaspaceSize=128m` | No such collection |
| The checkpoint was 10 to 30 s old | A busy ledger waits a fifth as long, or 1 us for each account | Not measured alone |
| The table was sized by the last full checkpoint, and grew for the accounts in the increments | Each header has the count | Load 4.1 to 2.3 s on one machine |
| `AlwaysPreTouch` of 1 GiB under ZGC | The prefault thread | A gateway starts in 3.4 s instead of 7.3 |

| Not adopted | Result |
|---|---|
| An AOT cache for each node, trained by that node under load | 4.3 s with 1 million accounts, of which 2.1 s for the JVM starts, against 2.8. A whole machine still took 18 s, and a cold gateway still cost 92 ms. It needs a training run for each build, JDK and collector. |
| Loading accounts in prefetched groups of 128 | 0.67 to 0.83 s of user time for 10.5 million, against 0.62 to 0.93 s |

## A rolling restart

Restarting one role at a time gave these worst seconds:

| Event | p99, ms |
|---|---|
| A relay, a follower or a gateway stops | 68; 29; 39 |
| A zone with the leader stops | 71, 76, 106 |
| Its replicas catch up | At most 43 |
| **A client moves to a cold gateway** | 79, 110, 141, 191, 193 |

Clients return up to 70 s after a gateway's start, so those seconds first seemed to belong to whatever else was happening. One fell
between a relay's stop and its start, and we spent a run on the relay. A gateway also stays cold for as long as it has no clients.

Other roles warm up on real input while the other zones answer, but nothing hides a gateway. It now runs scratch traffic before it binds
its client port.

| Source of that traffic | Verdict |
|---|---|
| A growing share of real traffic | One connection can carry a third of it, and cannot be split without losing its order |
| Scripted peers | A second implementation of every message |
| A whole scratch cluster | Compiles all four roles on one compiler thread |
| **Record one node of a scratch cluster for 3,000 transfers, and replay it 60 times** | Chosen. It needs only determinism, works for every role, and takes 4 to 6 CPU-seconds. |

It also waits for the replicas on its machine, which leave it under half of a core while they catch up. A limit of 30 s on that wait
was too short with 30 million accounts, and gave a second of 120 ms.

| Accounts | Worst seconds of a whole rolling restart | Refused |
|---|---|---|
| 1 million | 55, 50, 46 ms | None |
| 30 million, before the last change of [cold starts](#cold-starts) | 174, 131, 87 ms | None |

We did not attribute the three seconds of the second run. No node thread was saturated in them, and that run lacked the probe below.

`bin/scenario rolling-restart --accounts 3000000` ran twice on one 32-core virtual machine, and both runs verified. With its cores
available, the worst second had 64 ms and nothing was refused. While its host withheld 1,100 CPU-seconds in 148 s, against 21 in the other
run, about 4% were refused: the restarted zone shares the cores of those that serve.

### Stalls of the machine

After a ledger process was killed, every second second had a p99 of 100 to 280 ms for 10 s. We suspected the two timers of that
period. An echo server with no node running showed the cause: when a process frees 1 GiB, the machine's network stops for 60 to 110 ms
every 2 s, which matches Linux's reporting of free pages to the hypervisor. Deleting a cached file of 900 MB does not do that. A gateway
or leader beside a killed node suffers; a zone that restarts as a whole has neither.

## Moving a replica

The [slow second near a retirement](replicated-layout.md#growing-from-three-machines-to-twelve) had nothing to do with it. In two runs
(220 and 287 ms) it came 2 to 3 s before the retirement, when `ledger move` printed its first progress report. That is a status
request, for which a gateway connects to every node, and a gateway without I/O threads verified all their certificates on its node
thread, in cold code. A first status request with no move gave 88 and 65 ms on two gateways, and a repeated one 34 ms. Verification now
runs on other threads; its gain has not been measured.

## Cold starts

The optimizing compiler does far more than we had assumed: 119 to 144 CPU-seconds on each machine in the first 40 s of a closed loop,
which reached its full rate after 20 s. [Less inlining](jvm-settings.md#inlining) halves that work.

To imitate one-core machines, each ledger process was pinned to one core. A new cluster then got 200,000/s for 20 s:

| Scratch traffic | Less inlining | Background threads at nice 7 | p99 of the first three seconds, ms | Refused |
|---|---|---|---|---|
| | | | 590 or more; 623, 909, 881 | 5.7%; 3.5% |
| Yes | | | 311, 623, 475 | 5.8% |
| Yes | Yes | | 138, 84, 132; 142, 54, 49 | None; 2.3% |
| | Yes | Yes | 717, 901, 668 | None |
| Yes | Yes | Yes | 102, 48, 55; 86, 213, 41 | None; none |

The later refusals came after 10 s, when the ledgers wrote their first checkpoints. Each has its own id index thread, so together they
took half of the core and left the node thread 13%.

Giving the compiler and background threads a long time slice, so that the node thread preempts them, gained at most 2 ms of p99 on a
warm cluster, and nothing that we could see on a cold one. It is not used, although rows two to four and the first run of the last row had it.

## After a power loss everywhere

With empty page caches and an id filter that was too small for the ids, a leader was elected after 10 s. Throughput then stayed below
70,000/s until second 20, and was full from second 27. The fastest machine was 70% idle meanwhile. Gateways admit at the rate of each
ledger's second replica, and on that machine the compilers took 2.4 cores, cold id checks 0.6, and the node threads waited for a core half
of the time. The slower of two cold machines therefore sets the rate.

That run also found a defect: the log stands still until the ledgers have recovered, so nodes took the cluster for idle and ran scratch
traffic. Only a new cluster now counts as idle at once. We did not repeat the run.

In an [audit](fault-audit.md) with a slow phase of 40 s, one replica of 37 ledgers restarted 7 million positions behind and copied snapshots
for 45 s, and the third was absent. The second replica of those ledgers was thus the one that was catching up.
