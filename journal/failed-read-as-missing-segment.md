# A peer's failed read counted as a missing segment

**Found by** a model's review of the sequencer's code. A simulated test confirmed it; it was not run on real processes.

**Symptom.** A restarted sequencer reported ready without a needed segment, although a peer had the only copy and had merely failed to read it.

**Cause.** A failed read got the same empty reply as a segment that the peer lacks.

**Fix.** The peer closes the repair link instead, so the request stays unanswered and is repeated. That needs no new message.

**Cost.** If the only copy is damaged for good, a restarted sequencer that needs it stays unready, as the copy's holder does.

**Test.** `LogRepairTest.isNotReadyWhileThePeerWithANeededSegmentFailsToReadIt`.
