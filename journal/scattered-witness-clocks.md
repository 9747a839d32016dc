# Wrong clocks that agreed with no sequencer moved batch time

**Found by** simulator seed 92039191. It is a regression of the [clock witnesses](clock-witnesses.md).

**Symptom.** One sequencer's clock and several other nodes' were ahead by different amounts, and batch time was 197 s ahead.

**Cause.** Five clocks on one side of the median counted as a majority, however far apart they were.

**Fix.** A witness that is over 1 s from every sequencer counts for the median. Five clocks that agree still move the time, because that cannot be told from two wrong sequencers and a right majority.

**Cost.** None.

**Test.** `SequencerClockTest.ignoresWitnessesThatAgreeWithNoSequencer`. `ignoresOneWrongSequencerThatTheWitnessesAgreeWith` is expected to fail.
