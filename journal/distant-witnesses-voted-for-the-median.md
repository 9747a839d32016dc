# Three wrong clocks of nine moved batch time by an hour

**Found by** a model testing clocks on real processes.

**How it showed.** One sequencer was 2 s behind, and the other two jumped an hour ahead for 5 s. With six right witnesses, batch time led by 3,591 s.

**Cause.** `GroupClock.sortBounds` counted a witness that was over 1 s from each sequencer as a vote for the median. Six right clocks thus confirmed the wrong one.

**Fix.** A witness within the range of the sequencers' clocks votes with its own reading, and one outside it does not vote. A step of this size is also [ignored now](large-clock-steps.md).

**Cost.** None that is known.

**Test.** `SequencerClockTest.witnessesBetweenTheSequencersClocksOutvoteThem`, with a step of a day and with one of 4 s, which only this fix covers.
