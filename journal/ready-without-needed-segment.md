# A restarted sequencer was ready without a needed segment

**Found by** a model's review of the code. A model's independent test then showed the loss on real processes, with a low disk.

**Symptom.** A sequencer that lacked a segment reported ready if its disk was low, or if one request to each peer had failed. The next lost disk could then
take the last copy of acknowledged transfers.

**Cause.** Readiness counted requests and not answers, and a low disk set the remaining count to 0.

**Fix.** A gap is settled only when it is filled, or both peers have answered that they have no segment in it.

**A failed attempt.** The first version kept rotating over every gap and peer, with 250 ms after each repeated answer. In 1 of 1,000
simulated seeds an emptied sequencer with many gaps was then not ready within 60 s. Unanswered requests now come first.

**Cost.** A sequencer that lacks a needed segment stays unready while a peer is down or its disk is low. It still votes and acknowledges.

**Tests.** `LogRepairTest.isNotReadyWhileThePeerWithANeededSegmentIsUnreachable` and `isNotReadyWhileItsDiskHasNoSpaceForANeededSegment`.
