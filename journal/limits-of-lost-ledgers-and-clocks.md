# Limits of lost ledgers and wrong clocks

**Problem.** Three expected failures asked for behaviour that seemed impossible. Each claim is stated here with the attempts to refute it.

## A transfer that depends on a lost ledger

Claim: while no copy of EUR runs, no system can decide a USD debit whose funds come only from a sequenced FX transfer that also debits EUR.
Take two executions that differ only in the opening balance of the EUR payer, 5 or 4, whose record the log has dropped. Every running node has the same
state in both. Serial execution commits the debit in the first, and rejects it in the second.

| Attempted refutation | Why it fails |
|---|---|
| Reject the debit after a timeout | In the first execution the outcome differs from serial execution. |
| Cancel the FX transfer through the log | EUR may have decided it before it stopped, and shown it in a read. To forbid that until the other ledgers confirm is two-phase commit. |
| Sequence the debit before the FX transfer | Positions are published, and a read may have seen the later one. |
| Refuse the debit before it is sequenced | That is done once too many wait. A debit that is sequenced just before the loss is still undecided. |
| Execute EUR again from the archive and the log | That makes a running copy, and so ends the case. It fails if neither has the record. |

The claim stands. The debit waits, delays no independent transfer, and gets its serial outcome once a copy runs:
`KnownIssuesTest.dependentTransferWaitsForALostLedgerAndThenGetsItsSerialOutcome` runs both executions.

## A check that passes only because outcomes are correlated

The same proof does **not** apply: this transfer has one outcome in every execution, and trying each outcome of the lost ledger would find it.
What remains is a bound on the cost. Let n waiting transfers credit an empty account A with a1 to an. One transfer then debits 1 from B, which holds 1,
on the condition that A's balance is T, and a second debits 1 from B. The second commits under every outcome exactly if no subset of the amounts sums to T.
Deciding every such check is therefore coNP-hard, and any bounded method leaves some waiting.

A search over a few waiting transfers would decide the small cases. It was not built, so this stays a known issue with its expected failure.
`transferFundedByCorrelatedOutcomesWaitsForALostLedgerAndThenCommits` requires the safe behaviour under both outcomes.

## A wrong majority of clocks

Claim: batch time cannot be right both when five of the nine clocks are a day ahead, and when the other four are a day behind. Start the second execution one day later in
true time. Every clock then shows the same values in both, so every node chooses the same batch time, which is a day wrong in one of them.

| Attempted refutation | Why it fails |
|---|---|
| Follow the clocks that did not jump | The offsets can arise while every node is stopped. |
| Trust two sequencers over the witnesses | It is wrong in the second execution. [That was the earlier rule](clock-witnesses.md). |
| Halt while the clocks disagree | Two wrong sequencers would then stop the log, and nine equally wrong clocks still move the time. |
| Ask an outside time source | It is a tenth clock. |

The claim stands for a cluster that starts; a running one [follows no large step](large-clock-steps.md). The majority decides, and each sequencer whose clock disagrees raises an alert. In `SequencerClockTest`, these are
`followsLargeStepOfAllClocksOnceAllSequencersHaveStopped` and `reportsAMajorityOfClocksThatIsBehind`.
