# Batch time is the median of three clocks

**Problem.** Batch time was the leader's wall clock, and never decreases. One forward jump therefore stayed in the log
until real time caught up, and `expires_at` fired early meanwhile. The fix could add no message and no wait to a commit.

The options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| Limit how fast batch time may advance | It cannot tell a jump from the hours that a cluster was stopped. |
| The lower of the leader's clock and one follower's | One slow clock freezes time, and expired transfers commit. |
| The median of the last samples | Followers exchange messages only at a start and in elections. A sample from a clock that was wrong at boot would vote months later. |
| The same, with samples that expire | With one sequencer dead, two clocks remain and neither has a majority. After a pause of the leader, both samples are as old as the pause. |
| A median that only slews downward | If all clocks jump and return while the log is idle, the time stays ahead for months. |
| **The previous median replaces a silent peer, and the time steps down only with the node's own clock** | Chosen |

A delay can only make a sample too low, and a node's own clock is never delayed. That is why a step up needs two clocks,
and a step down needs the own clock among the two. Otherwise the time falls by at most 1 ms in 256, which corrects drift.

That was not enough. In seed 4042950 a partition healed and delivered old samples, which made a majority with one slow
clock. A step down now also needs the median to stay low for 2 s, which is longer than a sample lives.

The restart rule supplies the first median: a sequencer hears from both peers before it votes. Each Raft message grew by
9 bytes. With the leader's clock planted again, 8 of the first 9 cases of `SequencerClockTest` and 23 of 300 seeds fail.

## Cut-offs

The position of a time was answered as soon as the gateway's clock had passed it, but a later batch could still get that time: 2 of 300
reads of the present changed when they were repeated. Waiting for a later batch never ends on an idle log, and the leader's clock binds
no later leader. The log therefore commits an entry that only advances its time.
