# Strict probes are deleted

## Problem

A nearly full heap made probes *strict*: they cleared only what decided funds covered, on every account. That refused funded transfers in four known ways, and still missed bursts.
Since [eviction](waiting-work-overflow.md), a wrong clearance costs disk and a pause, not a halt.

## Decision

| Mechanism | Result | Evidence |
|---|---|---|
| Strict predictor, deferrals, `RELEASE_DEBITS`, the count of allowance renewals | Deleted | Five expected failures pass. |
| Early sync | Deleted | `ForgottenOutcomesTest` passes unchanged. |
| Refusal at 8,192 reserved accounts | Deleted; further debits are cleared without a reservation | `WaitProbeTest.probeClearsAFrameOfDistinctStalledPayers` |
| Reservations on accounts with stalled operations | Kept | `saturatedAccountTakesExactlyTheDebitsThatPassUnderEveryOutcome` needs them. Otherwise each credit to a busy, empty account admits all debits in flight, and waiting work grows with the traffic. An evicted operation still takes heap. |
| Plain probes and heap allowances | Kept | The same reason. |

One false refusal remains: an FX transfer that is refused for a stalled account on one ledger keeps its reservation on a stalled account of another for up to 1 s
(`refusedFxTransferDoesNotReserveTheFundsOfASaturatedAccount`).

## What failed

With the deletion alone, 12 cases of `LostLedgerBacklogTest` failed. Their burst now filled the heap, and the input stood still for the 1 s before an eviction, although 4,256 operations are cheap to evict.
The timeout is now 20 µs for each operation, from 200 ms to 1 s. The 20 µs are an estimate.

## Costs

- A burst of dependent transfers in the first 200 ms of a stall can pause a healthy ledger's input for that timeout. More of it waits for the lost ledger, and less is refused.
- During a rolling upgrade, a replica of the previous release cannot evict and gets no strict probes from upgraded nodes. If a ledger is lost then, such a burst can stop that replica until it is upgraded or the ledger returns.
  `WAITS` keeps its two further fields, empty, and replicas ignore `RELEASE_DEBITS`.

## Changed tests

| Test | Change |
|---|---|
| `LostLedgerBacklogTest`: `deferredDebitDoesNotRefuseALargeFrameOf*`, `refusedFxTransferDoesNotReserveTheFundsOfALaterDebit`, `fxTransferThatNoLedgerClearsReservesNoFunds`, `laterDebitDoesNotCountAgainstAConditionBehindAHeldTransfer`, `repeatGetsItsResultAlthoughTheRemainingFundsDoNotCoverIt` | An unfunded transfer that depends on no waiting one must get `insufficient_funds`, not `overloaded`. |
| `DebitReservationTest.reservationOutlastsALongPauseOfTheLog`, `debitIsRefusedBehindAnUpdateThatRemovesItsOverdraftLimit` | They required a refusal. `debitThatOutlastsItsReservationStopsNothing` and `debitBehindAnUpdateThatRemovesItsOverdraftLimitStopsNothing` require that the debit waits, an independent transfer commits, and the debit commits after the return. |
| `WaitProbeTest.strictProbe*`, `reusedIdDoesNotReplaceTheReservationOfAnotherAmount`, `WideBoundsTest.probeClearsOnly*` | They ask the remaining predictor, about accounts with a stalled operation. |
