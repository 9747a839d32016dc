# Where the time goes on 120 machines

## The questions

One 32-core machine cannot answer these, because its loopback has neither the cost nor the delay of a network.

1. Where do the 50 ms go at 200,000 transfers/s on 120 two-core machines, as `init` plans them?
2. Which numbers of relays, gateways and ledger nodes give the lowest latency and the highest rate there?
3. Which messages and timers remain between that layout and twice the limit?
