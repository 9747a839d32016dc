# A ledger that had left a stopped node still limited its other ledgers

**Found by** a model's independent test of the memory limits. After USD had moved off a dead node, EUR's openings were `forbidden` at 10% of the heap.

**Cause.** `AccountLimits` kept the node's last free count, which included USD's accounts.

**Fix.** It adds back the accounts of the ledgers that have left since that report, including the reservation of a cancelled move. The finder's script holds.

**Cost.** A leaf relay that does not serve the removed ledger does not know its size, so it lifts that node's limit until the node reports again.

**Test.** `AbsentCopyHeapTest.ledgerThatLeavesAStoppedNodeFreesItsAccountHeap` and `AccountLimitsTest`.
