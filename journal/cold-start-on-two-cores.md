# Cold starts on two cores

**Problem.** On 120 two-core machines, a new cluster refused 302,000 transfers in its first 23 s at 200,000/s. After every node was killed
and started, the first result came after 19 s, and refusals lasted until 48 s.

## Where the time went

The threads' CPU times and the logs of a new cluster on those machines showed:

| Finding | Measure |
|---|---|
| The optimizing compiler (C2) is the largest user of CPU | 15 of the JVMs' 44 cores two minutes after the start; 20 to 40 CPU-seconds on a ledger node, and 13 to 18 on the other roles |
| Scratch traffic did half of its job | C2 used 3.5 s on it, and 7.4 s when it ran six times as long (one process, on a larger machine). It ended with a long compile queue, from which the JVM drops each method that has stopped running. |
| A leader takes over 10 s even without data | The sequencers logged `node_starting` 2 to 5 s after the first ledger nodes, and elected a leader 5 s after the last of them. Each loads 7,000 classes and verifies about 125 certificates in cold code, beside its compilers and its warm-up. |
| ZGC commits `-Xms` before the first class loads | The main thread of a gateway or sequencer used 2.3 to 4.6 s, against 1 to 2 s under the serial collector |

The other figures are from a shared 32-core machine, with each of 19 nodes pinned to two cores. Its load average was between 15 and 105, so only
the CPU times are comparable, and each is one run unless it says otherwise.

## Changes

| Change | Its own effect |
|---|---|
| `FreqInlineSize=100` on two cores too | C2 10.8 to 7.4-7.8 s on a ledger's scratch traffic, which then ran 2 to 5% slower |
| A class archive in the data directory | A ledger node's CPU until it dials its peers: 4.0, 4.0, 4.1 to 2.1, 2.3, 2.4 s. A sequencer's: 3.7, 3.2 to 2.2, 2.3 s. |
| A dedicated ZGC node starts with 32 MiB, and a thread grows the heap | An empty JVM starts in 0.1 s instead of 0.8. Without pauses, that thread cost a starting gateway 1 s more CPU than `-Xms` had, so it now takes 8 s. |
| Scratch traffic runs until the compiler is idle. It has all three zones, and leaves and standbys if the cluster has them. | C2 in the first 20 to 25 s of load, together with the first change: ledger nodes 5.2 to 1.7 s, gateways 3.1 to 1.2, relays 2.3-3.4 to 0.9-1.0, sequencers 2.3 to 0.8. The second run had fewer turns a second, which favours it. |
| Warm-ups run at the priority of background threads | Not measured alone |
| A gateway defers its clients only if another one was ready when it started | See below |

With the first three, C2's total on the 120 machines fell from 20-24 to 12-17 s on the ledger nodes of USD and EUR, and from 14-17 to 7-8 s on relays and
sequencers. The layout and the order of the loads differed too.

With the longer scratch traffic too, and the compact layout, a new cluster there got 200,000/s about 75 s after its start, and refused none. The first
seconds' p99 was 177, 113, 150 and 93 ms, against 93 ms in the following run. C2 used 0.3 to 3.1 s on the sampled nodes in those 25 s. The ledger
nodes' scratch traffic ran until its timeout. A restart of every node has not been measured there since these changes.

**The faster start exposed a race.** A gateway had opened its port after 5 s without a leader. Once the leader came sooner, the first gateway
that was ready got every client, and the others saw an advancing log and ran scratch traffic for 5 to 6 s, as in a rolling restart.
`NodeWarmUpTest` shows it.

**The archive was first written 40 to 80 s after the start,** at idle priority, which we took for free. On the 120 machines the seconds' p99 rose
from about 60 to 90 ms in that period of one run. It is now written when the warm-up ends, before a new cluster usually has its load. On a
machine without an idle core the write waits, and the next start is only slower.

An [earlier attempt](jvm-settings.md#start-up) dropped the archive because it needed a training run for each build. Here the node's own first
run is the training, so it works from a checkout and from a copied release. `ClassArchiveTest` covers a damaged file and a failed write.

## Not adopted

| Option | Result |
|---|---|
| `AOTClassLinking` in the archive | 2.0 to 3.4 CPU-seconds against 1.4 to 2.3 |
| An AOT cache with method profiles | JDK 25 writes one only when the training JVM exits, which a killed node does not do. Not measured again. |
| The node's archive for the launcher's JVM too | 0.74 to 1.1 s against 0.9 to 1.0 s |
| `FreqInlineSize` 70 or 50 | C2 6.5 and 5.7 s; the second made the scratch traffic 8% slower. Neither was tried on a replica's peak. |
| `InlineSmallCode=500`, with `FreqInlineSize=100` | C2 6.1 s; not tried on a replica's peak |
| `MaxInlineLevel` 5 or 6, fewer loop optimizations, no escape analysis, no C2 for the class file generator | At most 7% less |
| Three times the thresholds of C2 | 10% less, and later |
| C2 at nice 7 or at idle priority | At idle priority a node thread waited half as long for a core in the first 5 s of load. In a restart on a saturated machine C2 then almost stopped, and so did the recovery; the machine's load also rose in those runs. |
| Only the first compiler | No C2 at all, and 1.7 times the CPU for the same transfers |
| ZGC without huge pages | The same 0.8 s |

## What is left

- Scratch traffic has no sockets. Netty is the largest part of what C2 compiles once the load has started, and a new TLS connection discards some of it.
- A restarted cluster has no time to warm up, so it takes its clients' backlog in cold code.
- The launcher's JVM takes 0.7 to 1.1 CPU-seconds.
- A first start has no archive, so the sequencers' handshakes still take seconds.
