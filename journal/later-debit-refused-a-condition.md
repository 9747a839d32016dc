# A later debit reserved the funds of a condition behind a held transfer

**Found by** a model's independent test of [the release of later debits](later-debit-refused-a-held-one.md). No release has the bug.

**How it showed.** EUR was lost, and USD's probes were strict. One request had an unfunded debit, a transfer with a minimum balance of 100 on another account that held 100, and a debit of those 100.
The conditional transfer was refused as `overloaded`, and the debit overtook it.

**Cause.** The hold of the unfunded debit probed the whole frame again, but released only the debits of its own account. The condition, which the first probe had cleared, then saw the later debit's reservation.

**Fix.** The gateway releases every debit of each frame that it probes again. Those are the first frame, and each later one with a debit on an account whose funds an earlier such frame needs.

Releasing only the first frame's debits was rejected, by reasoning: the later debit can be in another frame.

**Cost.** During a hold, the release has 24 bytes for each debit of those frames. More of the connection's frames can be probed ten times, because any item's account now links them.

**Tests.** `LostLedgerBacklogTest.laterDebitDoesNotCountAgainstAConditionBehindAHeldTransfer` failed before with two and three items in a frame. In the process test, the conditional transfer and the debit
committed in the first attempt.
