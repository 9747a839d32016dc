# A total was wrong by 2^64 while a transfer was undecided

**Found by** a model's independent test of the [fix for account pages](account-page-waits-for-lost-ledger.md), which caused it.

**Symptom.** A replica knew that a credit of 5 * 10^18 had committed, but not the outcome of the same account's earlier debit. It answered
a total of -8,446,744,073,709,551,616 with 10^19 issued.

**Cause.** A capture omits undecided operations. That account's captured balance never existed, and wrapped. Pages undo modulo 2^64, but totals
added it to an exact sum.

**Fix.** While a capture omits operations, the difference between the sum and the issued amount is taken modulo 2^64. A real imbalance below
2^63 still shows exactly. Waiting for the outcomes again would have blocked past totals during a stall.

**Test.** `CapturedTotalsTest` fails without the fix, and the finder's script now holds.
