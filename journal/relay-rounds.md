# Batches as a relay's clock

**Problem.** On 120 two-core machines a packet costs 60 to 80 us to send or receive. At 200,000/s a relay sent 6,000 a second, and a slow relay
machine was saturated. Its feed, results, gateway messages, tree messages, votes, shared outcomes, balance reads and health each had a timer.

**Decision.** While batches arrive steadily, each kind of output waits for the event that completes its part of the batch's
[round](../docs/internals/architecture.md#the-relay-tree), and the timers are only minimums. No message changed.

The figures are from `RelayRoundsTest`: one seed, a mean round trip of 3 ms, a batch every 4 ms, two leaves a zone and nine gateways. The simulator
charges nothing for a packet, so it shows what the waits cost, and not what the saved packets gain.

| Packets for each peer and batch | Timers | Rounds |
|---|---|---|
| Leaf to a gateway; root to a gateway | 1.9; 1.6 | 0.96; 0.98 |
| Leaf to its ledger nodes; root to its own | 1.8; 2.8 | 1.05; 1.10 |
| Leaf to root; root to leaf; root to root | 2.3; 2.8; 3.4 | 1.04; 0.98; 0.94 |
| Ledger node to its relay | 1.6 | 1.06 |
| Relay to another zone's ledger node: mean, and largest | 0.46, 1.1 | 0.46, 0.56 |

| Mean latency, ms | Timers | Rounds |
|---|---|---|
| Single-ledger, on the root; on a leaf | 20.8; 20.5 | 20.1; 21.3 |
| FX | 22.5 | 22.3 |
| Balance read | 26.4 | **29.5** |
| Balance read behind undecided FX transfers | 35.9 | **43.4** |

At full size, relays then sent 3,500 to 5,000 packets a second. The aim of 2,500 was missed: a relay's rate is now its peers times the batches,
and nine gateways alone take 2,250 at 4 ms.

**Dependent transfers.** The same cluster with default settings and three gateways, where every transfer uses one nearly empty account of each ledger. Each cell is FX's mean in ms, with timers and with rounds:

| One-way delay | No leaves | Two leaves |
|---|---|---|
| 0.05 ms | 2.7, 2.6 | 3.2, 3.2 |
| 0.3 ms | 5.3, 5.3 | 6.0, 5.9 |
| 1.5 ms | 24.3, **26.1** | 26.2, 27.0 |

Real processes at 30,000/s, on a machine with a load average of 57 to 97, verified and resolved no difference. The p50 of `tight-makers` was 37 and 27 ms with timers, and
35 and 23 with rounds; that of `domestic` 19 and 18, and 19 and 8. The reads of `tight-makers` took 5 ms longer than its transfers before, and 9 to 10 ms after.

**Options that were not built.**

| Option | Why not |
|---|---|
| A timeout from the batches' interval alone | A sequential client's next batch follows its last answer, so each wait would lengthen the next. The replicas' answer time bounds it instead, which also leaves loopback unchanged. |
| Two readers for a balance, and a third after a timeout | It saves about a tenth of a leaf's packets, by estimate, but a read then waits for the slower of two machines. |

**Wrong guess.** Sending balance reads with every second batch was expected to halve the packets to other zones. It halved only the busiest link's.

**The root at 1,500,000/s.** `RelayBenchmark` replays `clearing` in 139 to 191 ns a transfer on the node thread and 71 to 106 ns on the slicer, on an overloaded machine. That is
about 0.35 cores, and no method has over 13% of it. The leaf that saturated at full size sent 43 MB/s through TLS and the tunnel, 17 of them to standbys. Nothing was changed for it.

## Under locks

**Found by** the fixed seed 7020694, which missed its deadline by 20 ms. With `scheduling=locks`, each link of a chain passes the relay, so each waited for a round of its own.
Relays now use no rounds in that mode. The test is unchanged. The cells are the end of the last call in seconds, over five schedules:

| Before rounds | With rounds | The final code, with rounds | The same without |
|---|---|---|---|
| 9.5 to 9.9 | 10.0 to 11.0; one missed | 10.7 to 11.0; two missed | 9.8 to 10.2 |

The default mode decides a chain in the root, so it pays that wait once, as the table of dependent transfers shows.
