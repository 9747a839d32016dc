# The gateway's ticks

A gateway coalesces chunks, results and balance reads for one tick. A fixed tick of 1 ms, or 300 us for each gateway, adds half
of itself twice to every transfer, and at high rates still sends many messages. The tick is now a twelfth of the mean latency.

Three eight-core machines, `clearing`, 1 million accounts, not verified. The runs alternate; the first pair is an earlier build.

| Tick | Closed loop, transfers/s | p50 at 200,000/s, ms | p99, ms |
|---|---|---|---|
| Adaptive | 573,000; 755,000; 1,017,000 | 11.7; 6.9; 8.0 | 22.8; 16.8; 21.7 |
| 1 ms | 526,000; 941,000; 791,000 | 11.0; 8.2; 8.1 | 19.6; 19.8; 16.3 |

I expected 0.3 ms less latency and more throughput. The runs differ by more than that, so no gain is established on three
gateways. The rule was kept because results no longer wait longer as gateways are added; that case was not measured.

## Where the gateway's time goes

In those closed loops the busiest gateway's node thread was 46 to 67% busy. Where the ledger node's was recorded, it was 96% or
more. A profile of 199 Java samples had no method above 5%: checking and packing operations took 22%, and outcomes 19%. Copying
canonical operations instead of encoding them again, and counting outcomes by the run, would each save a few percent of a thread
that is not the limit, and were not built.
