# Many connections, unbatched reads, and the cost of a transfer at the edge

## Problem

On real machines, one generator with 10,000 connections, 200,000 transfers/s and 100,000 more reads/s had a p50 of 4.3 s.
There, a small packet costs 50 to 95 us of CPU in a tunnel, and a machine collapsed at about 30,000 packets a second
([cluster-latency.md](cluster-latency.md)).

## Method

One gateway (`io_threads=0`, `gateway_tick_micros=1800`), eight ledgers and the other nodes share six cores of a busy
machine, and the generator has two. Each figure covers 6 s after 8 s of warm-up. Packets are `ss -ti` segments on the
gateway's sockets, and CPU is each thread's scheduler time. The versions ran in turn, twice.

```sh
bin/hexmoor bench --accounts 200000 --rate 50000 --extra-reads 50000 --connections 10000 --warm-up 8 --duration 10
```

## Cause

The collapse did not reproduce on loopback: p99 was 13 ms. The profiles show no work that grows with the number of
connections. Packets do: the same load took 2,950 a second on one connection and 6,200 on 10,000. A batch's results and
replies left in separate writes, and on an otherwise idle connection no acknowledgement rides on data.

The real run had three sending threads, so at least 18,000 packets a second at the generator, and more with results
spread over 20 to 40 ms instead of 5. We infer that its tunnel saturated. A client pings after 100 ms of silence and
reconnects after 750 ms, which would then add handshakes and resends. This was not confirmed on real machines.

## Steps

| Change, each on top of the last | Generator I/O thread | Gateway thread | Client packets/s | p50; p99 of transfers, ms |
|---|---|---|---|---|
| Start | 27%, 27% | 51%, 55% | 5,300, 5,200 | 5.1, 5.2; 9.1, 9.2 |
| Client: one buffer a flush, no flush after a received frame, no leak sampling in `bench` | 19%, 20% | 54%, 54% | 5,400, 5,300 | 5.0, 4.9; 7.9, 8.0 |
| Gateway: timers in buckets of 1 ms; small frames share a send buffer | 20%, 18% | 47%, 50% | 5,500, 5,400 | 4.6, 4.9; 7.4, 7.4 |
| Replies share the results' write; connections that await answers are held up to 8 ms | 17%, 19% | 51%, 50% | 3,000, 3,000 | 6.1, 6.1; 9.8, 10.1 |

The last step trades 1.3 ms at p50 and 2.5 ms at p99 on loopback for 45% fewer packets. Three a batch is the minimum: the
batch, its answers and their acknowledgement.

| Change | Load | Before | After |
|---|---|---|---|
| A read-index request waits up to 3 ms to share a chunk's packet | 100,000/s, one connection | 7,100 and 7,900 packets/s to nodes; reads at p50 6.0 and 4.9 ms | 6,100 and 6,500; 6.8 and 6.3 ms |
| Ledgers sampled by table instead of binary search; adjacent legs skip the participant search | 400,000/s | Sending thread 20% and 22% | 20% and 19%, which is within the noise; the profile had given the search 9% |

## Roofline at 2,000,000/s

At 400,000/s a transfer with its share of reads cost 1.1 us in the generator (two threads) and 1.2 us in the gateway, of
which 0.65 us is node logic and the rest is sockets and TLS. That is 2.2 cores of all generators, and 22% of each of six
gateways' node threads. Neither limits the rate, so a sending thread now takes 500,000/s instead of 250,000/s, which
halves its packets. The default connections were unbalanced, though: four instances with two threads made eight connections, so two
of six gateways got twice the load. The count is now a multiple of both.

## HTTP before and after

`bin/benchmark-http --duration 5` on an idle 32-core machine, with three ledgers, the gateway pinned to four cores after its
start, and everything else on the other 28. Commit `5500c54` alternated with `22b9268` in the first three pairs, and with
`04360de` in the others, on another machine. The host was contended during the fourth pair. Figures are committed transfers/s.

| Request | Commit | Each run | Median without the fourth |
|---|---|---|---|
| 1,000 transfers, 16 connections | Before | 441,800; 462,600; 522,000; 259,000; 489,800; 447,200 | 462,600 |
| | After | 416,000; 404,600; 439,800; 303,000; 451,000; 445,800 | 439,800 |
| One transfer, 256 connections | Before | 19,693; 18,486; 18,827; 11,947; 21,948; 19,470 | 19,470 |
| | After | 20,320; 18,206; 17,129; 14,969; 20,219; 18,096 | 18,206 |

The medians fell by 5% and 6%, and the ranges overlap. A small regression is possible in both modes; its cause was not
investigated.

## Wrong guesses, and what is left

- We expected scans over connections, or their timers. An idle connection has neither in the client, and one tick a second
  in the gateway.
- With 10,000 connections and a 1 GiB soft heap limit, the generator's young collections take 1 to 2 s of concurrent work
  each, 14 to 29% of a core. Why so much survives was not found.
- Not built: answering a read with the placement of a later chunk. It would remove read-index messages under load, but
  add the log's fsync to every read.
