# The sharded relays on 1,000 machines

**Question.** Does the design hold 2,000,000 transfers/s at a p99 of 75 ms with 300 ledgers, each replica on its own machine?
It holds the rate with correct results, and misses the latency threefold. [That release's page](figures-2.0.0.md) has the figure.

## Rehearsal

The same 1,011 nodes ran on 93 machines, with about 26 quiet ledger nodes on each of 36. Those hosts saturated near 750,000/s,
so it said little about capacity. Preparing and running it found four defects:

| Finding | Change |
|---|---|
| With more one-core hosts than ledgers, `init` would give EUR one core | Large hosts get ledgers first |
| Half of a gateway's node thread merged the health reports of 39 relays | Only reported ledgers are updated, and the interval grows with the relays |
| Reading every node's metrics delayed the load by over a minute | 64 requests at once; the large run read only the gateways |
| Cold nodes caused refusals and timeouts at 330,000/s | [A warm-up](node-restarts.md) |

## The run

The build was `523c2593`. `init` placed 300 ledgers and 30 million accounts on 939 one-core machines and 57 with three to eight
cores: 13 relays and three gateways a zone. Four more machines generated the load. Opening the accounts took 16 s.

| Offered /s, in this order | Result |
|---|---|
| 800,000, as the first load | Nothing refused; p50 30 to 39 ms and p99 68 to 85 ms, by generator |
| 2,000,000 | p99 110 to 256 ms for about 10 s. Then a failed leader handover took 0.4 s, and about half was refused for the remaining 10 s. |
| 1,500,000, since one generator missed its start | Refusals for 20 s, then a p99 of 69 to 157 ms in each 3 s |
| 2,000,000 for 75 s | Nothing refused; p50 60 ms, p99 223 ms. All 334 million operations and 1,200 replicas equalled the replay. |

In the last run no sampled node thread exceeded 72%, and USD's were 45 to 56% busy. Sequencing took 25 ms at p50 and 164 ms at p99,
against 10 and 42 ms for everything from placement to outcome. The tunnel threads of gateways and sequencers were up to 71% busy. A gateway
sends each chunk to 42 nodes, so we infer queueing in those machines' networks, but did not isolate it.

Two defects showed only here. Both were changed afterwards, and neither change has run at this size.

- Most refusals after the handover were `id_lookups`: resent transfers had started [lookups of old retries](old-retries.md).
  That refusal now needs a slow or failed archive.
- The gateways' threads were 13 to 66% busy, so clients had moved. One noisy probe could cause [a move](gateway-selection.md).

**Wrong guess.** We expected the leaves and the one-core machines to set the tail. The path through them was the smaller part.
Next we would send copies only to relays of busy ledgers, and let the sequencers filter for the rest in one pass.
