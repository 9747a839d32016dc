# With a ledger lost, captures halted another whose accounts filled their heap

**Found by** a model's independent test of the core, on unchanged processes.

**How it showed.** USD's accounts took 97% of their heap, and 6,205 transfers waited for EUR. After a totals query, an account hash and a common checkpoint, USD executed nothing until EUR returned.

**Cause.** Each capture adds a read entry to every account with a queue, until the stall ends. Those entries counted toward the pause, and admission had not reserved them.

**Fix.** A queue's size includes four such entries, on the gateway and on the replica, and starting a capture adds nothing to the estimate. A fifth capture is not reserved, and pauses nothing.

**Rejected, by reasoning.** Only leaving the entries out would let the real heap exceed the budget by half.

**Cost.** A two-leg transfer in flight is charged 2,160 bytes instead of 1,488, and 30 to 40% fewer dependent debits can wait. On a large heap, half as many balance reads can wait.

**Test.** `WaitingMemoryTest.capturesOfAccountsWithWaitingChecksKeepTheSize` failed before the fix. The process test now holds, with 3,754 transfers waiting.
