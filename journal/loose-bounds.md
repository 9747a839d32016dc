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

## Amounts that sum to 2^63 or more

Bounds are kept modulo 2^64, so two waiting credits of 2^62 made them useless, and a funded debit waited. We first thought that a fix needed wider differences in queues, chains and
checkpoints, because at an upper bound of 2^63-1 a stored difference of 1 may stand for 1 - 2^64. It does not. A rescan now clamps its bounds (`ClampedBounds`), and drops them only if a
stored difference makes the interval span the wrap-around. That takes a committed amount that this replica's bounds could not have passed, so another node already knows more outcomes.
The running bounds are also valid up to a width of 2^64, and probes use the rescan's lower bound. No format changed.

`WideBoundsTest.fundedDebitPassesCreditsWhoseSumOverflows` failed before. `randomExtremeAmountsGetTheirSerialOutcomes` compares 1,000 random queues with serial execution. It missed a planted
saturation of the upper bound, which `committedSumThatWrapsAroundFundsNoDebit` catches.

## Why it stays open

Two kinds of check still wait. Each has a test that is expected to fail.

**The outcome depends on the lost ledger** (`KnownIssuesTest.dependentTransferCommitsWhileAnotherLedgerIsLost`). No fix is possible. An FX transfer credits an empty USD
account with 5, and a later one debits 5. Take two runs that differ only in the EUR payer's balance, which no running node knows. Serial execution commits the debit in one and
rejects it in the other, so any final answer is wrong in one of them. Aborting the FX transfer is no way out: EUR may have published its read before it was lost, and
another zone may have acknowledged the commit. Only another copy of EUR helps, which is what the standby is.

**The check passes only because outcomes are correlated** (`KnownIssuesTest.transferFundedByCorrelatedOutcomesCommitsWhileAnotherLedgerIsLost`). An exact rule would
solve subset sum. Let transfers that wait for the lost ledger credit an empty account A with a1 to an. One more transfer takes B's whole balance on the condition that A has
exactly s. A last debit of B then passes under every outcome exactly if no subset of a1 to an sums to s. Any client can create this with thousands of 64-bit amounts, so the
promise cannot be kept in general. Enumerating the outcomes of a few waiting transfers would pass the test and fail with a few dozen, so we did not build it.
