# A move exhausted its target's heap

**Found.** A model's independent test of restore and moves: two large ledgers moved to one node stopped it, also after a restart.

**Cause.** Nothing compared the ledger's accounts with the target's free heap.

**Fix.** A sibling's status has its account count. The target takes no input until it has reserved that many (`MoveAdmission`);
otherwise it reports the cause, and `ledger move` cancels the move. Stopping the input only once the heap is full was rejected,
because the node's other ledgers would then refuse openings.

**Cost and limits.** One more round trip at the start of a move, which now needs an answer from some sibling. A sibling of the
previous release sends no count; the source then stays if the target exceeds its budget, but the target is not protected. The upgrade steps therefore
allow no layout change.

**The first fix missed** a target that starts with files of the ledger, which skipped the reservation; a model found that by reading. Requiring one was not enough: the test still
reached 150% of the budget, because the node had admitted the replica under its stored layout, in which it was no target. The first guess, that it
reserved before its other ledger had loaded, was wrong there but possible. A target now handles both, and reports what it waits for. A target with files
continues after 3 s without any sibling's answer, because it may be the last copy.

**Tests.** `LayoutHeapTest.moveOfALargeLedgerKeepsTheAccountBudget`, `targetWithStaleFilesKeepsTheAccountBudget` and `targetReportsThatNoSiblingAnswers`.
