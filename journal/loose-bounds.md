# Checks that pass under every outcome waited for a lost ledger

**Found by** a model's independent test of execution, on unchanged processes.

**How it showed.** An account with 100 had four waiting debits, of 60, 50, 50 and 50. It received 120, and a debit of 100 still waited for the lost ledger.
A credit of 1 also waited on an account with an undecided debit of 2^62.

**Cause.** The lower bound subtracted every waiting debit, although such a debit commits only if it respects the overdraft limit. Bounds were also
discarded at a width of 2^62, although they are valid below 2^63.

**Fix.** A rescan lowers the bound by a waiting debit only as far as its check allows. The running bounds stay loose, because an outcome must be able to undo
its amount in constant time. The relay's rescan is unchanged: the replica publishes the read that its own rescan settles. The width limit is now 2^63.

**Cost.** Such a debit waits for a rescan, 10 to 20 ms on a short queue.

**Tests.** `DependencyGraphTest.waitingDebitsDoNotLowerTheBoundBelowTheOverdraftLimit` and `boundsSettleACreditWhileHalfOfTheRangeIsUndecided`. Both failed
before the fix.

## Why it stays open

Three kinds of check still wait. Each has a test that is expected to fail.

**The outcome depends on the lost ledger** (`KnownIssuesTest.dependentTransferCommitsWhileAnotherLedgerIsLost`). No fix is possible. An FX transfer credits an empty USD
account with 5, and a later one debits 5. Take two runs that differ only in the EUR payer's balance, which no running node knows. Serial execution commits the debit in one and
rejects it in the other, so any final answer is wrong in one of them. Aborting the FX transfer is no way out: EUR may have published its read before it was lost, and
another zone may have acknowledged the commit. Only another copy of EUR helps, which is what the standby is.

**The check passes only because outcomes are correlated** (`KnownIssuesTest.transferFundedByCorrelatedOutcomesCommitsWhileAnotherLedgerIsLost`). An exact rule would
solve subset sum. Let transfers that wait for the lost ledger credit an empty account A with a1 to an. One more transfer takes B's whole balance on the condition that A has
exactly s. A last debit of B then passes under every outcome exactly if no subset of a1 to an sums to s. Any client can create this with thousands of 64-bit amounts, so the
promise cannot be kept in general. Enumerating the outcomes of a few waiting transfers would pass the test and fail with a few dozen, so we did not build it.

**The undecided amounts on one account sum to 2^63 or more** (`WideBoundsTest.fundedDebitPassesCreditsWhoseSumOverflows`). Bounds, and the committed amounts between two
entries, are kept modulo 2^64. Saturating the upper bound is unsafe, by reasoning: at that bound a stored difference of 1 may stand for 1 - 2^64, and an overdraft
could commit. A fix needs wider differences in queues, chains and checkpoints. It is possible, and was not tried.
