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
