# Choosing a layout from a list of machines

**Problem.** Without roles, `init` dealt nodes to hosts in turn. It ignored their cores, always made three gateways, and left
some hosts unused. Every published figure came from a hosts file written for that run.

## Options

All figures are single runs of `clearing` on eight-core virtual machines.

| Layout | Cores | Result |
|---|---|---|
| The relay beside the sequencer, which saves a hop | 96 | Refusals at 1,500,000/s: one tunnel thread carried the log in and all slices out |
| **A relay on each ledger host**, the sequencer beside a gateway | 96 | 2,000,000/s for 8 s with nothing refused; placement to outcome fell from 5.5-9.6 ms to 2.3 ms at p50 |
| One ledger process a host, one thread for 40 ledgers | 24 | 637,000 and 662,000/s in a closed loop, with that thread saturated and two cores idle |
| Three ledger processes a host | 24 | 857,000 and 920,000/s |

The first row was our first planner, and the design's own suggestion. Bytes between machines mattered more than the hop.

The last two rows led to a ledger node that uses several cores for its ledgers ([worker-threads.md](worker-threads.md)). Separate
processes each compile the same code: compiler threads still took 70% of a core on each host after 35 s.

## The rule

A zone's largest hosts get a fixed set of roles. Each further host goes to the role with the fewest cores for its work, where a
gateway costs half of what the ledgers do and a standby a third.

The first version summed the ledger hosts' cores. With 36 one-core hosts the ledgers then looked well supplied, and EUR got one
core. It now uses the most loaded ledger node whenever another host would relieve it.

## Links

**Problem.** The rule gave every host a role and counted no cost for a link. On 120 two-core machines it planned 30 gateways and 63 ledger nodes for six relays,
and put each root beside USD. Those relays sent 8,600 to 10,600 packets a second, and [most other machines were idle](full-size-time.md).

All rows are single unverified runs of one build (`00e4098e`), on the same machines within ten minutes. The first has 30 million accounts, and the others 3 million and no I/O threads.

| Relays, gateways, ledger nodes, standbys | p50 and p99 at 200,000/s, ms | Closed loop, transfers/s |
|---|---|---|
| 6, 30, 63, 21: the old plan | 64, 144 | 495,000 |
| 15, 9, 69, 22: every machine works | 50, 166 | 1,141,000 |
| 9, 9, 24, 9 | 37, 100 | 1,085,000 |
| 3, 6, 15, 6 | Lost: a generator started late | 756,000, with 2% refused |

We expected the second row to win, because it has the most cores. It gave no more throughput than the third, since USD's thread binds both, and its latency was worse: it sent
198,000 packets a second against 116,000, and an FX transfer met more machines that could be slow.

**The rule now** stops adding a role once another host could not raise the rate, and makes spares of the rest. A host with several ledgers should have a quarter of the busiest
ledger's load, which gives nine ledger hosts a zone for 40 ledgers. The 49 spares of 120 machines are a real cost, but they let the cluster repair itself, which the old plan could not.

| Choice | Evidence |
|---|---|
| Three gateways a zone, not four | With twelve, 39% of the leader's packets went to gateways. Nine were 54% busy in a closed loop. |
| Four relays a zone, not three | With three, one leaf saturated at 43 MB/s in a closed loop. In a later pair of runs, four gave 1,155,000/s and three 997,000/s; at 200,000/s they were level. |
| Two standby hosts for three ledger hosts | With six in all, one standby fell behind in a closed loop, and stayed behind afterwards. |

**Not measured.** The limits count hosts of any size, but only two-core hosts were run. Hosts with at most a quarter of the largest one's cores still all get quiet ledgers, because such a spare could
not replace a large host. Traffic that is spread evenly over the ledgers could use more ledger hosts than this plan has.
