# A waiting query blocked all account pages from checkpoints

**Found by** a model's reading of `ReplicaQueries`, and then shown in the simulator.

**Cause.** An old page from a named node and a page from a common checkpoint share one memory budget, so they run in turn. The first captures the current accounts, and so waits for every undecided transfer.
With another ledger lost it kept its turn, although a page from a checkpoint needs nothing of that ledger.

**Fix.** Once the decided position has not moved for 200 ms, a page from a checkpoint makes the capture drop its accounts. It starts again after the stall, and not before, so that
abandoned captures do not accumulate.

That alone did not pass the test. The waiting query also held one of the node's one to four permits for reading the archive, which blocks old statements and log pages of all its ledgers.
A query whose capture is stalled now counts against no limit on permits.

**Cost.** One more scan of the accounts for that query.

**Test.** `StalledCaptureTest`.
