# One ledger's stalled reads cancelled another's

**Found by** a model's reading of `BalanceReader`, and then shown by a unit test: 3,944 of 10,000 waiting reads were answered, and the others were cancelled.

**Cause.** A replica could have its part of the node's waiting reads, or what the others left. A stalled ledger kept the whole limit for as long as its stall, so a larger read of a healthy ledger cancelled itself at each attempt.

**Fix.** The reads of stalled replicas count only against other stalled ones. A replica that stalls cancels its oldest reads down to that limit. Without this, ledgers that stall in turn would each keep a whole limit.

**Cost.** During a stall, a node's waiting reads can take a further 2% of its heap.

**Tests.** `BalanceReaderTest.readsOfAStalledLedgerCancelNoneOfAnother` and `ledgerThatStallsTooSharesTheLimitAgain`.
