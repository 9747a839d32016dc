# Changing the layout of a running cluster

## Problem

In 1.0.0 the layout was a file that every node read once. Adding a ledger zone by zone crashed four nodes with
`ledger index=40`, and moving a replica crashed one. Each crash was a node that received an index which its own file did
not have.

## How nodes learn a change

These options were compared on paper; only the last was built.

| Option | Why not |
|---|---|
| Every node subscribes to the sequencers | A message can still overtake the layout that it depends on, so every handler needs a case for an unknown index. |
| A record in the transfer log | Gateways and empty ledger nodes do not read the log, and a replica that catches up would see old layouts. |
| Two phases: all nodes prepare, then the leader activates | One dead node blocks the change, and moving off a dead node is a main use. |
| The whole layout at the start of each link | About 40 bytes a node, on every connection attempt. |
| **The version at the start of each link and after each change; the older side holds the link and fetches** | Costs one round trip on each node's first link after a change. |

The last gives one rule: a receiver's layout is at least as new as the sender's was. What remains is a message from an
older sender about a replica that has retired, which is skipped.

## Commands

A command proposes a whole layout with the next version, and the leader accepts it only if it extends the layout at the end
of its log. A resend after a failover and a race between two operators are then the same case: the command reads the
result and applies its change again until nothing changes. There is no command language to version.

## Moves

A move has one intermediate state, in which both nodes host the ledger. The first idea was to retire the source when the
target's report reached the source's. That is not enough: between the two reports a sequencer may drop a segment because
the source and one other replica have it. Counting the zone as the minimum of both replicas closes that window, and leaves
only what was dropped before the move began, which is the target's first goal.

A report also needs its sender's layout version. Otherwise a paused node that is moved away and back again would satisfy
the goal with the replica that it is about to delete.

## A gateway that misses a new ledger

Ten of 4,000 simulated runs failed because a gateway that was cut off refused a new ledger as `unknown_ledger`, which is not
retried. A client that knows more ledgers than a gateway's welcome lists now skips that gateway. An HTTP caller can still
get that answer; it has no effect.

## Growing from three machines to twelve

`clearing` with 1 million accounts at 200,000/s, on three virtual machines with six cores. Within 75 s the cluster gained
three gateways (two cores), moved USD's replicas, about 0.9 GB each, to three machines with four cores, and moved EUR and GBP
to three with two. Runs 1 and 2 then added a ledger. Nothing was refused in any run.

| Run | Verified | p99 of the run | Seconds with p99 above 75 ms |
|---|---|---|---|
| 1 | Yes | 30 ms | 3 of 105: 94 ms at the first change, then 135 and 97 ms |
| 2, with the layout code run on scratch nodes at start | Yes | 34 ms | 2 of 105: 95 ms at the first change, then 223 ms |
| 3, also with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | No | 36 ms | 3 of 75: 91 ms as the new gateways start, then 150 and 365 ms |

The warm-up shortened the gap at the first change from 73 to 42 ms, but not that second's p99. The trap limits lowered it to 54 ms.

The largest peak was later [traced to a status request](node-restarts.md#moving-a-replica). It comes about 18 s after the first change in every run, and in run 2 in the second in
which the first replica retires; the other eight retirements show nothing like it. It has no gap, so it hits only some
transfers. Run 3 rules out deoptimization. We wrongly suspected a client that moves to a new, cold gateway, and the cold
replica becoming its zone's publisher.

In run 2 a closed loop acknowledged 633,000/s before the growth and 1,017,000/s after it. An open loop at 700,000/s had 14%
refused before, and none refused at a p99 of 45 ms after (12 s each, unverified). The first load that the new gateways got,
300,000/s, had a p99 of 254 ms; in run 1 a closed loop came first.
