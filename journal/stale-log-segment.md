# A stale log segment published entries that never committed

**Found by** a model's independent test of disk faults, on real processes. The case with a gap came from reading the code.

**Symptom.** One segment file of a former leader returned to its content from before the next leader replaced its tail. The sequencer served
those entries as committed, a replica executed them, and the cluster halted.

**Cause.** Recovery took the highest commit index of any file, including files that it then discarded, and applied it to whatever remained.
A stale segment that was shorter than the real one also looked like a segment before a gap.

**Fix.** A commit index counts only within its own checksum chain. A segment before a gap has no later entry in its chain, so each segment
gets a commit marker when its last entry commits. A version of the file with uncommitted entries never had one. Of two segments that contradict each
other, recovery keeps the later if its chain proves its first entry committed.

Two other options were compared on paper. Serving nothing until the sequencer is trusted does not cover a segment before a gap, which the leader never compares.
Asking the peers fails when they have dropped the segment.

**Cost.** One more fsync for each segment, on the write queue. New segments have format version 2, which the previous release refuses. Until an upgraded
sequencer has created its first such segment, a start accepts a sealed segment before a gap without a marker.

**Tests.** `StaleLogSegmentTest`, and `SequencerSimulationTest.publishesOneLogDespiteStaleMisplacedAndDamagedFiles`.

The first version of that simulation rolled a random file back to a random version, and passed all 200 seeds without the fix.
It now also deposes a leader with uncommitted entries, lets the group recover, and restores that file. With the earlier recovery and repair code, and
without unreadable sectors, 148 of 200 seeds fail: in 100 the leader contradicts a committed entry, and in 38 two different batches are published at one position.
