# Large credits halted a healthy ledger

**Found by** a model testing the capacity limits, on unchanged processes.

**How it showed.** EUR's replicas were paused during a burst of USD/EUR transfers, each with 61 USD credits of 2^40 + 1. USD stopped executing with 600 transfers
waiting, until EUR returned. With credits of exactly 2^40, 1,639 waited and USD went on.

**Cause.** `PendingSums` adds only amounts through 2^40, and gives a larger one a queue and an entry. Admission charged a queue only for debits, so it counted
232 bytes for a leg that took 1,352.

**Fix.** Admission asks `PendingSums` whether a credit is summable. A transfer's legs on one account are netted, so two credits of 2^39 + 1 take a queue too. The test is
therefore on the amount times the transfer's number of legs, which needs no search for repeated accounts.

**Cost.** A comparison and a multiplication for each credit. Such credits use the allowance as debits do.

**Test.** `LostLedgerBacklogTest.burstOfLargeCreditsFitsTheHeap`, with single and with netted legs.
