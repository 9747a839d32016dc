# One wrong outcome made the correct replicas rebuild forever

**Found by** a model's independent test of damaged disks. A replica with another ledger's checkpoint committed an FX overdraft. Each correct replica then
rebuilt about 1,400 times, 40 times a second, while the diverged one alone answered reads.

**Cause.** A replica whose checks excluded a received outcome took itself for corrupt. It never passed that position, so no relay had three hashes to compare.
By reading, with a longer history it would have copied the diverged replica's snapshot instead.

**Fix.** Such a replica keeps its files. It closes, asks its siblings for their outcomes, and loads the files again. If the conflict recurs, it notifies each sibling that has the
excluded outcome. Whichever copy conflicts with two others rebuilds. All reopenings and rebuilds back off to 5 s.

The model that found it suggested stopping before the position, and reporting the hash there. The diverged replica has passed that position and has no hash for it, so the vote is on the outcome.
A replica that stayed open would have to undo half of a plan and the records that its workers had appended; loading the last sync does that with existing code.

**Cost.** With the third replica down and no standby, neither of two conflicting replicas rebuilds, and the ledger refuses transfers. One new message, sent only on links of protocol version 3.

**Measured.** The reproducer, with the checkpoint's checksums recomputed so that the standby still diverges: the standby rebuilt once, and no replica did.

**Tests.** In `DivergedReplicaTest`: `replicasThatReceiveAWrongOutcomeOutvoteItsSender`, `oneReplicaThatReceivesAWrongOutcomeKeepsItsStateUntilTheThirdReturns`,
`divergedReplicaThatReceivesTheRightOutcomeRebuilds` and `wrongOutcomeOnAnotherLedgerDestroysNoCorrectState`.

## Why it stays open

Another ledger can store the wrong outcome. The [check of the total](diverged-replica-answers.md#the-total) prevents that for an error that changes the total. While both siblings keep up,
only the diverged replica's [own zone](diverged-replica-answers.md#outcomes) stores it, and is outvoted.

A ledger takes another's reads from one replica. It cannot require two, because a lone survivor or standby must finish the sequenced transfers
([the argument](diverged-replica-answers.md#a-lone-survivor-no-fix-is-possible)). In the measured run every USD copy therefore stopped at that transfer, with its files intact, and the ledger stayed unavailable.

Once the client has `committed` and the correct replicas have computed `insufficient_funds`, the promises contradict each other. The acknowledged outcome is final, the other ledger shows its legs, and the state must equal
serial execution, which rejects the transfer. USD can only stop before the transfer, or pass it with or without its legs. Stopping is the one choice that the requirements allow, as a delay. Each way to pass it gives a further wrong answer:

| Continuation | Breaks |
|---|---|
| All ledgers reject the transfer | An acknowledged outcome changes, and so does everything on other ledgers that followed from it. |
| USD rejects it, and EUR keeps its commit | The transfer shows only some of its legs. |
| USD commits it | The correct replicas no longer equal serial execution. The transfer may also name an account that does not exist. |

`ledgerWithAConservedTotalResumesAfterItsWrongOutcome` is the expected failure.
