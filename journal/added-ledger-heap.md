# Added ledgers overcommitted the heap

**Found.** A model's independent test of the operator's tools: 17 empty ledgers stopped all four replica nodes.

**Cause.** A replica's share was fixed when it opened, so the shares added up to more than the heap.

**Fix.** Each layout change divides the heap again. Id filters shrink a page at a time with the existing background rebuild, and a
new replica opens only after that. Reopening the replicas was rejected, because all three zones would do so at once.

**Cost and limits.** A new replica waits for the filters of its node. The history's block cache and the id index's intervals and
caches keep their earlier limits until a restart.

**Test.** `LayoutHeapTest.addedLedgersFitTheIdBudget`.
