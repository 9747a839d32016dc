# Checks that pass under every outcome waited for a lost ledger

**Found by** a model's independent test of execution, on unchanged processes.

**How it showed.** An account with 100 had four waiting debits, of 60, 50, 50 and 50. It received 120, and a debit of 100 still waited for the lost ledger.
A credit of 1 also waited on an account with an undecided debit of 2^62.

**Cause.** The lower bound subtracted every waiting debit, although such a debit commits only if it respects the overdraft limit. Bounds were also
discarded at a width of 2^62, although they are valid below 2^63.

**Fix.** A rescan lowers the bound by a waiting debit only as far as its check allows. The running bounds stay loose, because an outcome must be able to undo
its amount in constant time. The relay's rescan is unchanged: the replica publishes the read that its own rescan settles. The width limit is now 2^63.

**What is left.** Bounds are one interval for each account. A check still waits if it passes only because outcomes are correlated, as when exactly one of two
waiting credits can commit, or if the undecided amounts on its account sum to 2^63 or more. Deciding whether a check passes under every outcome includes
subset sum, so we did not try an exact rule.

**Cost.** Such a debit waits for a rescan, 10 to 20 ms on a short queue.

**Tests.** `DependencyGraphTest.waitingDebitsDoNotLowerTheBoundBelowTheOverdraftLimit` and `boundsSettleACreditWhileHalfOfTheRangeIsUndecided`. Both failed
before the fix.

`KnownIssuesTest.transferFundedByCorrelatedOutcomesCommitsWhileAnotherLedgerIsLost` shows the correlated case, and is expected to fail.
