# One relay for each zone

**Problem.** On the test machines a small message costs 50 to 95 us of CPU. An earlier probe of one exchange among 40
one-core machines measured:

| Topology | Round, p50 / p99 | CPU for each ledger machine |
|---|---|---|
| Full mesh | 7.5 / 33 ms | 3.7 to 5.1 ms |
| Through one relay | 5.1 to 7.8 / 13 to 30 ms | 0.5 to 0.8 ms (3.7 to 7.7 ms on the relay) |

A mesh would spend a one-core machine on messages, and its cost grows with the ledger count. So each zone has a relay,
and a ledger node sends and receives one message a tick whatever the number of ledgers.

**The relay may forget anything.** The first design made it reliable: keep each outcome until no replica can name it,
and recover state from peers after a restart. We made the relay best effort instead and added one pull path: a replica or
gateway with an old undecided operation asks the participants directly (`OutcomeRepair`). That path is needed for
recovery anyway. A chain that names a position outside the relay's window gets a placeholder, which bounds treat as
undecided until the chain's own publisher reports the outcome.

**Zones share outcomes, not reads.** Sharing reads triples the relay's input. An outcome is 2 or 3 bytes and unblocks a
zone just as well. With a different ledger's replica down in each zone no zone has all reads, so a relay also asks a
sibling to publish once its own replica is 100 ms behind the fastest.

**Reads need no versions.** We planned an undo chain for each account, at 4 more bytes an account and a write for every
leg, with long walks on hot accounts. Reads pass through the relay anyway, so the relay stamps them with its current
position and they execute in the stream. Only a sibling in another zone can be ahead of that position; it subtracts the
few later transfers, read from its history.

**The tick** is in proportion to the messages of the previous tick, and an idle relay sends at once. The constants, the
merging of reads and the slicing thread came from the measurements in [cluster-latency.md](cluster-latency.md).
