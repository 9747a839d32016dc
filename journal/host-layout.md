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
