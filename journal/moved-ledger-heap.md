# A move exhausted its target's heap

**Found.** A model's independent test of restore and moves: two large ledgers moved to one node stopped it, also after a restart.

**Cause.** Nothing compared the ledger's accounts with the target's free heap.

**Fix.** A sibling's status has its account count. The target takes no input until it has reserved that many (`MoveAdmission`);
otherwise it reports the cause, and `ledger move` cancels the move. Stopping the input only once the heap is full was rejected,
because the node's other ledgers would then refuse openings.

**Cost and limits.** One more round trip at the start of a move, which now needs an answer from some sibling. A sibling of the
previous release sends no count; the source then stays if the target exceeds its budget, but the target is not protected. A
reservation does not survive the target's restart.

**Test.** `LayoutHeapTest.moveOfALargeLedgerKeepsTheAccountBudget`.
