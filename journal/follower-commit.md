# Followers commit before the leader

**Problem.** Each zone's relay is fed by its own sequencer. The leader learned of a commit one round trip after the
append, and the followers half a round trip after that, although a follower's copy and the leader's are already a
majority. On a network with round trips of 3 to 10 ms, that was the largest avoidable wait in the sequencer.

## Measurement

Three production sequencers ran in the simulator with a constant network delay, a mean fsync of 1 ms, and one chunk every
0.3 ms. The figures are the mean simulated time from a gateway's append to the commit on the first and on the second
sequencer, over 5,000 chunks. They include no CPU time and no queueing for bandwidth.

| Change | 3 ms round trip | 10 ms round trip |
|---|---|---|
| Before | 6.6, 8.1 ms | 16.9, 21.9 ms |
| A batch interval that grows from 16 uncommitted entries instead of 4 | 6.4, 7.9 ms | 16.8, 21.9 ms |
| **Followers commit** | **5.5, 6.2 ms** | **12.8, 14.0 ms** |
| Both | 5.5, 6.3 ms | 12.6, 14.3 ms |

We expected 0.6 ms from the shorter interval. It gained at most 0.2 ms for more packets, and was removed again.

## What it changes elsewhere

The leader's commit index is no longer the highest, and two places relied on that.

- A linearizable read could miss an outcome that a client already had from a follower's zone. A heartbeat round now also
  waits for the commit of every entry that the leader had announced as durable. Those entries were sent before the
  round, so it waits longer only if both followers' disks are slow.
- The leader took a replica's position beyond its commit index for a lost log. It now compares with its last entry.

The leader's statement may arrive after it has restarted with an old disk. `model/restart.pml` now has such a delayed
append, and finds no loss in 13.4 million states. The leader sends one more small message after each of its fsyncs, and
omits the commit notice to a follower that has committed by itself.

## Read and left alone

| Suspect | Finding, from the code |
|---|---|
| Fsync before send | The leader already writes while it replicates. |
| Pipelining depth | The window is 16 MiB; 75 MB/s for 15 ms needs 1.1 MB. |
| Copies | About six copies of 75 KB each millisecond, estimated at under 0.1 ms in all. |
| One fsync in flight | A second could save half an fsync, but failures and truncations would then complete out of order. |
| A new segment | It costs two more fsyncs, once in 0.45 s at 75 MB/s. Recovery relies on their order. |
