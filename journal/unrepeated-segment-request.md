# A sequencer took a peer's empty answer for final

**Found by** a model's reading of the log's `SegmentRepair`, and then shown in simulations.

**How it showed.** While one peer was unreachable, a missing segment was never fetched from the other, which had copied it after its first answer. A peer also answered
that it had no segment when it only did not know it to be committed, and such answers let a sequencer report ready.

**Cause.** A request was repeated only when every other had been answered, and one reply stood for both cases.

**Fix.** A request is repeated after 5 s. A peer whose segment is above its commit index closes the link, as after a failed read.

**Cost.** One more request for each gap every 5 s.

**Tests.** In `LogRepairTest`: `repeatsARequestToAPeerThatHasCopiedTheSegmentSince`, `uncommittedSegmentIsNotReportedAsMissing`.
