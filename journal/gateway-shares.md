# Sharing a gateway's connections, buffers, threads and link

## Problem

Every limit of the HTTP server was first come, first served, and responses had none. 800 connections that never read a log
page exhausted direct memory. With no token, 40 incomplete uploads filled the body budget, and 16,500 silent connections
locked everyone out. JSON ran on the I/O threads, so 64 connections that posted 10,000 transfers each raised a quiet member's
p99 from 7 ms to 4.8 s, on one machine.

## Steps

`bin/scenario noisy-http --cluster` against a four-core gateway, with three four-core machines for the other roles. All
clients ran in one process on another machine. Each cell is one run of 12 or 15 s: the quiet member's p99 in ms, with the
Java client and over HTTP. The machines had up to 17% steal time. Columns 4 and 5 also warmed up with large requests.

| Other clients | 1. Shares of connections, buffers and JSON threads | 2. A rate for each read | 3. The rate charged before a body starts | 4. The same again | 5. Two uploads at a time |
|---|---|---|---|---|---|
| None | 27, 34 | 21, 23 | 34, 38 | 21, 23 | 18, 21 |
| 10,000 transfers on 64 connections | 721, 668 | 360, 317 | 533, 371 | 1,778, 1,335 | 774, 66 |
| Invalid 30 MiB bodies on 4 | 57, 102 | 44, 37 | 41, 59 | 52, 51 | |
| 40 uploads with no token | 74, 383 | 22, 23 | 52, 39 | 33, 43 | |
| Unread log pages on 800 | 293, 164 | 93, 69 | 60, 68 | 35, 30 | |

1. The first guess was that threads and memory were the whole problem. Nothing failed any more, but the link was still shared
   by connection. Even discarding refused bodies, at 6 MB/s for each connection, filled it.
2. A rate for each principal fixed that. But 64 bodies that are read equally slowly finish together, and were submitted in bursts.
3. Charging a whole body before it starts makes them finish in turn. That gained nothing by itself.
4. The noisy member got only 137,000/s in this run. Once anything is slower than the rate, the uploads overlap again.
5. A limit on concurrent uploads does not depend on the link's speed. The noisy member got 199,000/s, and the quiet one's p99
   was 39 to 101 ms in each of the first 12 seconds, and 647 to 889 ms in the last three.

The first noisy row is therefore not solved on this cluster. The stall in column 5 is unexplained: no machine was out of CPU,
and admission refused 40,000 of the noisy member's transfers, which points behind the gateway. In another run of that load,
`/readyz`, which crosses the link, an I/O thread and the node thread, took at most 48 ms. The member also takes two thirds of
this cluster's closed-loop throughput, at which the mean latency inside the gateway was 32 ms.

On one machine with a load average of 30 to 60 from other work, step 5 gave 1,966 and 487 ms in one run, and 157 and 39 ms in
another. In the second, 17 of 20 seconds were at 52 ms or less, neither the gateway nor the clients had an allocation stall, and the
gateway answered `/metrics` within 40 ms throughout.

Lowering the JSON threads' priority to nice 10 made that mean 43 ms, and was dropped.

The generator had too few ports for 16,500 silent connections. On one machine the quiet member's p99 was 32 and 22 ms, with no failure.

## Cost

One principal's HTTP throughput on the four-core gateway, with TLS, was 279,000/s in requests of 1,000, which is the rate limit,
and 11,550/s singly (step 3, one run). Socket buffers of 128 KiB also limit each connection on a long round trip.

A compressed body gets 415. Its size is unknown until it is decompressed, so its memory could not be reserved first.
