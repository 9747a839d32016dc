# Wait probes refused funded, independent transfers

**Found by** a model's independent test of [the limit on waiting work](waiting-work-admission.md), which had introduced it. No release has the bug.

**How it showed.** EUR was paused, and 2,500 waiting transfers saturated USD. A maker with 100,000, which no waiting transfer named, alternately paid and received 600 in
USD-GBP transfers. Of 31,680, 4,096 were refused as `overloaded`.

**Cause.** A probe took every undecided leg for a waiting one, also that of a healthy transfer in flight. It kept each cleared debit reserved for 0.5 to 1 s, also after
the balance included it. An account whose debits in a second exceeded its balance thus looked empty.

**Fix.** No message changed.

1. Executing a debit ends its reservation, and a repeated probe replaces it.
2. `StalledAccounts` finds the accounts of the operations that have been undecided for 200 ms, and of newer ones that wait for those. A probe checks only these accounts.

Age alone was rejected, by reasoning: a transfer that is cleared behind a young operation which then stalls is young itself, so the backlog could sustain its own growth. For 1 s
after any operation stalls, a probe therefore checks every account with an undecided operation, as before.

**Cost.** One branch for each plan while nothing is reserved. A probed replica scans its operations in flight for each probe, and its stalled backlog about once a second.
After a second without a new stall, a probe overlooks an operation that stalls on another ledger for 200 ms, in which only the heap credit limits the operations behind it.

**What is left.** In the second after a stall, a check that depends on a healthy transfer in flight is still refused on a saturated ledger.

**Tests.** `NeedlessRefusalTest.saturatedLedgerTakesFundedTransfersWhoseSumExceedsTheBalance` failed before the fix. `WaitProbeTest` covers each rule, and has an expected failure for
what is left. The first runs of the process test after the fix refused none of 20,100 transfers, and none of 20,520 with a ledger saturated by its heap.
