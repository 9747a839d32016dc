# Snapshots are log entries

**Problem.** A stopped ledger pins old segments while later ones are dropped, so the log has gaps. Raft's usual layout,
one snapshot followed by a contiguous log, cannot bring the pinned segments to an empty follower. The options below were
compared on paper; only the chosen one was built.

| Option | Verdict |
|---|---|
| Local segment boundaries, a snapshot file, and a separate transfer of pinned ranges | Three formats and two more protocols, with a crash window between the snapshot and the log |
| The leader ends a segment with a marker entry and starts the next with a snapshot entry | Chosen |

Segments are then identical on all nodes. Installing a snapshot is an ordinary append that skips a gap, and repair copies
bytes. The cost is one snapshot for each 32 MiB: a position for each ledger, the gateway sessions and the tokens.

**No list of dropped segments.** A summary for each dropped segment would grow forever, by some 20,000 a day at 8 MB/s.
The last position of each ledger, stored in every snapshot, answers both questions that the summaries were for: whether a
replica may skip a gap, and which ledgers pin a segment. A cursor inside a gap cannot be checked against the log.

**The gateway names a chunk's ledgers.** Scanning batches in the background would repeat the work on all three nodes and
make the snapshot wait for it. The gateway scans its own chunk once, and the leader merges bit sets.

**Cutting the whole log at the first bad checksum was the first plan.** It turns one flipped bit in an old segment into a
rollback of everything after it, so old damage on two nodes could lose recent data. Recovery now cuts only the last
segment. An older one becomes a gap that any peer fills, and a test damages a different segment on all three disks during
a power loss.

**A gap does not prove a commit.** Once damage can cause gaps, the snapshot after one may be uncommitted, and truncating
it would leave no state. Each entry therefore records the leader's commit index, recovery keeps a segment after a gap only
if those records cover it, and retention never drops one of the two newest segments.

**Recycled files hold valid old entries.** Each entry carries its predecessor's checksum, so stale bytes end the scan and
no file needs zeroing. One spare is preallocated, but only after a segment has lasted 500 ms: above that rate the zeros
would double the writes to new blocks.
