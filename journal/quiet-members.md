# A quiet member beside a noisy one

## Problem

The [admission window](admission-control.md) refused only the noisy member, but the quiet one's p99 was 144 ms beside a flood, 157 ms
beside 600 statements, and 774 ms beside [large HTTP requests](gateway-shares.md). The aim is 50 ms. Stage histograms, sampled every
5 s during `bin/scenario noisy-member` and `noisy-http`, showed where it waited:

| Beside | Quiet p99 | Where |
|---|---|---|
| A flood | 249 ms | Behind the flood's admitted operations: the stages `sequencing` and `outcome` had a p99 of 96 to 195 ms |
| 10,000 transfers a request | 700 ms | Not in the cluster, where those stages stayed at 15 ms. The generator spent 1.5 to 1.8 cores in the kernel while its heap grew. |

So part of the problem was the measurement. `bin/scenario` now touches its heap first, and formats the noisy requests on a third of
its cores. In the last column below, the noisy member gets three times as many transfers through as in the first.

## Steps

Three eight-core machines, different ones for each column, with 1 million accounts; one unverified run of 10 to 20 s a cell. The
sequencer, the engine and the handling of old ids also changed before the last column, so the columns do not isolate each gain.

| Quiet p99 in ms, beside | Before | 1. One latency window; a touched generator heap | 2. A limit for each principal; pages forwarded undecoded; large requests paced |
|---|---|---|---|
| 200,000 new ids/s | 30 | 39 | 23 |
| Three times capacity | 249 | 92 | 45 |
| The flood's throughput, as a share of a closed loop's | 108% | 75% | 71% |
| 200,000 old ids/s | 116 | 87 | 22 |
| 600 statements | 21 | 96 | 23 |
| 64 reads of 10,000 balances | 46 | 63 | 40 |
| 10,000 transfers a request | 700 | 64 | 48 |

1. The first version limited all principals together, to 16 ms or 1.5 times the lowest latency of a small window. The flood's own
   packets raised that base, so the window stayed large. Hundreds of equal members would also have been throttled for nobody's gain.
2. Each principal now gets the cost that by itself causes the target latency, which binds only a dominant one. The base is a mean over
   200 ms: the minimum of a noisy estimate held a distant simulated cluster at a sixth of its offered load.

Applying the target to a lone principal too would be simpler, but would cost it the 30% above. Gateways therefore tell each other which
principals are active. Two floods at once may each cause the target latency.

## HTTP bandwidth

A fixed rate for each principal had cut one member's throughput from 416,000/s to 279,000/s. A lone principal now has no limit.
`bin/benchmark-http`, with TLS, a four-core gateway and three four-core machines, gave 468,000, 553,000 and 558,000/s in requests
of 1,000, and 15,900, 16,700 and 18,200/s singly.

With others active, the rate rises while latency is low. On those machines, the quiet member's p99 in ms was:

| Beside | Java client, each run | HTTP |
|---|---|---|
| 10,000 transfers a request, at about 240,000/s | 31, 74, 59, 69, 35, 81 | 31, 30, 56, 41, 36, 43 |
| Invalid 30 MiB bodies; uploads with no token | 19; 18 | 27; 18 |
| Unread log pages, if pages raise the rate | 77, with the gateway at 2.8 cores | 36 |
| Unread log pages, if only uploads do | 91, 21, 19 | 44, 24, 20 |

**The first row still misses 50 ms.** Most seconds are at 30 to 45 ms, and about one in fifteen has a stall of 100 to 160 ms. `/healthz`
on four connections stalls for as long. No process had a safepoint above 33 ms, and UDP probes between the machines saw no stall. In a
wall-clock profile of 45 s, the I/O threads spent 470 ms in ZGC's method entry barrier, about the length of that run's stalls. That is a
lead and no proof; another collector was not tried.

## Balance reads behind a backlog

A principal's share had been raised from 1/64 to 1/8 of the items, and the test's read from 1,000 to 5,000 accounts with it. Restoring
1/64 refused over 1% of the ordinary reads at 1,000,000 transfers/s, because each counted as four items. The share now counts accounts,
and grows with the principal's operations in flight. That last step was tested only in the simulator.
