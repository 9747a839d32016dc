# A replica recovers by replaying histories

**Problem.** A replica may be crashed, behind the log, empty, corrupt or diverged, and its multi-ledger transfers depend
on reads that other ledgers will not compute again.

| Option | Verdict |
|---|---|
| Replay the log from the checkpoint and ask other ledgers for each outcome | Works, but after a power loss everywhere every ledger replays up to 20 s of contended transfers with only direct exchanges. Kept only for the last stretch. |
| Copy a sibling's checkpoint, id index and history as files | A second protocol, with files that change during the copy. The history must be copied in any case, so the time is linear in it either way. Added once the archive held the old history; see [snapshots](snapshots.md). |
| Replay history records, which carry their outcomes: first the replica's own, then a sibling's | Chosen. One input format serves every case, needs no other ledger, and checks each outcome against the local reads on the way. |

The history is therefore the replica's write-ahead log, and the sequencers may drop a segment once it is in the fsynced
history of a majority, about a second later, rather than at the next checkpoint.

**Checkpoints hold the graph.** Waiting until everything before a cursor is decided would let one stopped ledger block
all checkpoints. The undecided operations and their queues are small, so they are written with the checkpoint.

**A rebuild must not delete.** The first sketch wiped the replica's files on any failed check. A bug or a bad input that
fails the same check on every replica would then erase the ledger. A rebuild now starts a new generation of directories,
and removes the old one only after the new one is durable and has caught up.

**The source follows the siblings' positions.** The first catch-up tried its sources in rotation. It needed special cases
for late replies, short replies and leaving the log, and each paused sibling cost a timeout of 1 s in every rotation. A
replica now polls its siblings every 100 ms, fetches from the one furthest ahead, and reads the log only when none is
ahead. A sibling that times out is excluded for a while, because one whose disk hangs still reports its position.

## When a rebuilt replica counts

**Problem.** A replica was ready once a relay fed it. With the third replica down and the log truncated, emptying replica 0, stopping
it when it became ready, and emptying replica 1 lost acknowledged transfers in 3 of 3 runs.

**Why the simulator missed it.** Its fault model was weaker than the documented one. It took the next disk only when a
durability metric had reached the sequencers' position, which no runbook mentions, and then at a random time. It now uses
readiness alone, polls it every 2 ms, and usually cuts that node's power and takes the next disk at once. On the earlier code
that lost data in 1 of 3,000 seeds; `DiskReplacementTest` does so every time.

| The replica must be durable through | Verdict |
|---|---|
| Its position when first fed | The obvious fix, and wrong: a relay's window starts up to 4 million positions back, at 0 in a young cluster. |
| The highest position of its siblings | The sibling that shared the last majority may be down, and waiting for all would let one dead replica block the others. |
| What the sequencers have dropped | Wrong: a sequencer that still holds the old disk's report may drop more later. |
| The higher log end of two trusted sequencers, asked after its start | Chosen. It bounds everything that the old disk can have reported, and costs one message and one fsync. |

The same condition now gates the majority and the deletion of replaced files. Log retention already used fsynced positions. Of the
sequencers' readiness, one case was open: a node with a known damaged segment was ready before its repair.

## Serving 40 ledgers at once

Each replica kept a reply buffer of up to 8 MiB and read one more for each sibling, and a link could queue 33 MiB. With 40
ledgers and two empty siblings that is up to 1 GB by arithmetic. One queue for the node now reads four pieces of 256 KiB at a
time. A shared semaphore on the receiver was rejected, because a ledger whose siblings are down would hold its permit; each
replica has a fixed window from its share of the heap instead.
