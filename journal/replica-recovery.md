# A replica recovers by replaying histories

**Problem.** A replica may be crashed, behind the log, empty, corrupt or diverged, and its multi-ledger transfers depend
on reads that other ledgers will not compute again.

| Option | Verdict |
|---|---|
| Replay the log from the checkpoint and ask other ledgers for each outcome | Works, but after a power loss everywhere every ledger replays up to 20 s of contended transfers with only direct exchanges. Kept only for the last stretch. |
| Copy a sibling's checkpoint, id index and history as files | A second protocol, with files that change during the copy. The history must be copied in any case, so the time is linear in it either way. Not built. |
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
