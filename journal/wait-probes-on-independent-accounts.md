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
after any operation stalls, a probe at first therefore checked every account with an undecided operation. That refused healthy transfers on a ledger with much free
heap. [Strict probes](waiting-work-past-the-probe.md) replaced it, and apply only near the heap's limit.

**Cost.** One branch for each plan while nothing is reserved. A probed replica scans its operations in flight for each probe, and its stalled backlog about once a second.

**Tests.** `NeedlessRefusalTest.saturatedLedgerTakesFundedTransfersWhoseSumExceedsTheBalance` failed before the fix. `WaitProbeTest` covers each rule; its
`operationInFlightCausesNoWaitJustAfterAnotherStalls` failed before the strict probes. The first runs of the process test after the fix refused none of 20,100 transfers, and none of 20,520 with a ledger saturated by its heap.

## Funds in flight

A strict probe refused a transfer that only one in flight funds, although that one was healthy. The gateway now holds such a transfer and probes it again every 20 ms, so it is admitted
once its funds are decided. The hold ends 200 ms after the frame's arrival, when its funds count as stalled. Counting from the arrival keeps the holds of one connection from adding up.

**Cost.** While probes are strict, a refusal and the connection's later operations can be 200 ms late, and a frame can be probed ten times.

`LostLedgerBacklogTest.fullNodeTakesATransferFundedByOneInFlightJustAfterAStall` failed before. A [later debit](later-debit-refused-a-held-one.md) could still defeat the hold.

## Why it stays open

A strict probe still refuses a transfer that would be rejected, or has a condition with a maximum. No probe can clear it safely. Between the probe and the sequencing, another gateway may
sequence a credit to its account from a ledger that is then lost. Its check then waits, and a sequenced operation cannot be withdrawn. Answering `rejected` without sequencing it would break
"acknowledged means saved" and serial equivalence. A node without heap for that case must therefore refuse, or risk a pause of all its ledgers. Probes are strict from 78% of the budget for a
second after a new stall, and from 88% always.

`LostLedgerBacklogTest.fullNodeRejectsAnUnfundedTransferJustAfterAStall` is expected to fail.
