# A log segment counted as repaired by a copy that ended before the damage

**Found by** a model's independent test of disk faults, on real processes.

**Symptom.** A follower repaired a flipped bit from a lagging peer whose copy ended before the damage, and reported ready. After the leader's disk was
emptied, no sequencer had the entry and the log halted.

**Cause.** Any write of a peer's copy cleared the damage flag.

**Fix.** A segment is repaired only when all of it has been read back. Entries after the peer's copy are written again from memory, so an
uncommitted tail needs no peer.

**Cost.** The sequencer stays unready until a peer that has the entry answers.

**Test.** `LogRepairTest.copyThatEndsBeforeTheDamageIsNoRepair`.
