# Wrong clocks that agreed with no sequencer moved batch time

**Found by** simulator seed 92039191. It is a regression of the [clock witnesses](clock-witnesses.md).

**Symptom.** One sequencer's clock and several other nodes' were ahead by different amounts, and batch time was 197 s ahead.

**Cause.** Five clocks on one side of the median counted as a majority, however far apart they were.

**Fix.** A witness that is over 1 s from every sequencer counts for the median. Five clocks that agree still move the time, because that cannot be told from two wrong sequencers and a right majority.

**Cost.** None.

**Test.** `SequencerClockTest.ignoresWitnessesThatAgreeWithNoSequencer`.

**The limit.** Five clocks that are fast by a day, and four that are slow by a day, give every node the same readings. Monotonic clocks would show which side
jumped, but not after a restart or a slow drift. Halting on any split would let one zone and one more clock stop the log. The cluster therefore follows the majority, and alerts.
The existing alert needed five minutes, and ended when the clocks returned, although batch time stayed ahead. `HexmoorBatchTimeAhead` fires at once, and lasts as long as the effect.
`reportsBatchTimeThatAWrongMajorityMovedAlsoAfterTheClocksReturn` replaces the expected failure `ignoresOneWrongSequencerThatTheWitnessesAgreeWith`, with the same fault.

## Why it stays open

No rule that sees only the nine clocks can pass that test and keep the promise for four wrong clocks. Let the groups A and B read a day apart:

| Execution | A: two sequencers and two witnesses | B: one sequencer and four witnesses | Wrong clocks | Required time |
|---|---|---|---|---|
| 1 | Right | A day ahead | 5 | A's |
| 2, a day later | A day behind | Right | 4 | B's |

Nodes know the time only from these clocks, so both executions have the same readings and messages, and any rule gives both the same result. Following A answers wrongly in the second, and halting
gives up availability in it, with fewer wrong clocks than in the first. The clocks' history does not help either: all nodes can start with these readings, on empty disks. More witnesses only move the limit,
since the argument holds for any majority. A fix needs a time source that is trusted more than the machines' clocks.

The test makes all six witnesses wrong, which mirrors two wrong sequencers alone: the case of `ignoresJumpOnAnyTwoSequencers` and of the [clock witnesses](clock-witnesses.md).
