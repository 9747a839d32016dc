# The rebuild for colliding account numbers paused a node

**Found by** a model's independent test of the fix for [colliding account numbers](colliding-account-numbers.md), on real processes.

**Symptom.** 12,000 colliding openings on a ledger of 5 million accounts made another ledger on its nodes unavailable for 8 to 10 s, on a loaded machine.

**Cause.** That fix rebuilt the whole table under the keyed hash in one step.

**Fix.** Only the numbers of the overflowing hash prefix switch to the keyed hash, so one segment moves. The longest gap was then 0.1 s.
The first attempt counted each move as a write, to keep running scans exact. The model test refused it, because checkpoint increments gained unchanged accounts. A scan now remembers the records that move ahead of it.

**Cost.** One null check in each lookup.

**Test.** `AccountTableTest.collidingNumbersMoveNoOtherAccountAndKeepAScanExact`.
