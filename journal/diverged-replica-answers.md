# A diverged replica answered wrongly until hashes were compared

**Found by** a model's comparison of the documents with the promises. With one flipped bit in a balance, a simulated replica commits an overdraft and answers reads with the wrong balance.

**Cause.** Nothing checked an account between two scans of the table, and an answer comes from one replica.

**Fix.** Each account record has a 16-bit checksum: the XOR of its other 16-bit words. It covers the number, balance, limit, state, tag and epoch.

- A write changes the checksum by the difference. Recomputing it would make a damaged record valid.
- A lookup checks every record that it probes, and the empty slot that ends a miss. Otherwise a flipped number would give `account_not_found`.
- A segment rebuild checks every record, because it would move one with a flipped number out of its probe sequence.

The checksum takes 16 of the epoch's 36 bits, so a record is still 32 bytes. After 2^20 snapshots the table renumbers its epochs in one pass.

**Cost.** A few arithmetic instructions for each probe and write, on the path of every transfer. No format changes.

**Tests.** `AccountTableTest` flips each of a record's 256 bits. `DivergedReplicaTest.flippedBitDecidesNoOutcome` and `flippedBitAnswersNoRead` run a cluster.

## The total

The record's checksum does not cover a wrong amount that is added properly, such as a flipped bit in an undecided leg or a leg that a defect applies twice. With that, a lone survivor committed an FX overdraft, and
its siblings then [stopped at that transfer](outcome-conflict-rebuild-loop.md).

**Fix.** A transfer's legs on a ledger add up to 0, so the balances with all undecided amounts equal the opening balances after every turn. The table and the queues keep running sums, and the replica compares them before it
publishes or syncs. Its files therefore lack the error, and it loads them again. A lone survivor recovers by itself.

A check only while nothing is undecided would have needed no sums in the queues, but would never run under load. A rebuild at each imbalance would stop every replica for good if the log itself
had an unbalanced transfer, so one that recurs after the load is left to the hashes. Neither alternative was built.

**Cost.** One addition for each leg, and two for each change of a queue, on the path of every transfer.

**Tests.** `DivergedReplicaTest.divergedSurvivorCommitsNoOverdraft` and `ledgerResumesAfterAnotherHasStoredItsWrongOutcome`; `ConservationCheckTest`. The simulator fails a seed in which an undamaged replica finds an imbalance.
The tests of voting now move an amount between two accounts, because they need a divergence that lasts.

## Account pages and totals

These name an exact position, so all correct replicas send the same bytes. The gateway now asks two, and a third if they differ. The first version asked the second replica even if no relay reported it live, which failed
`QueryFaultsTest.slowQueryRunsOnOneReplica`. It also waited without a bound for one that was catching up.

**Cost.** Each such query runs on two replicas and has the latency of the slower. A live replica that stays silent adds 500 ms.

**Tests.** `KnownIssuesTest.divergedReplicaGivesNoWrongAnswer`; `ComparedAnswersTest`.

## Balances

**Fix.** The relay sends each read to up to three replicas, at its own position, and passes on the first value that two have sent (`BalanceVotes`). No message changes. Without a majority it refuses the
read and sends its checksums of the input, so a replica with an altered record rebuilds at once and the repeated read succeeds.

Comparing on the gateway was considered and not built: two zones' relays choose different positions and may ask the same replica. A refusal by a sibling does not count as its absence,
because siblings refuse under load. The lone answer waits 500 ms, and the gateway's repetition in another zone usually ends the read sooner.

**Cost.** Three replicas execute each read, and two of them may have to undo later operations from their history. A read has the latency of the second, which learns of an idle ledger's
position only every 10 ms. A silent replica adds up to 550 ms while the third is down. A stalled account's reads wait on every replica: in
`StalledLedgerTest.readsOfAStalledAccountDoNotAccumulateOnReplicas`, 300 reads gave 1,070 answers. That test counted answers as attempts, and now counts distinct attempts, with the same limits.

**Tests.** In `ComparedAnswersTest`: `divergedReplicaGivesNoWrongBalance`, `twoCorrectReplicasOutvoteABalanceThatArrivesFirst` and `balancesThatNoThirdCopyDecidesAreRefused`.

## Lookups, statements and log pages

Equal bytes are the wrong test here. A statement reflects whatever its replica has decided, and pages end by cost or time.

**Fix.** A longer page confirms a shorter one that is its prefix, and the client gets the shorter. A statement's cursor is checked too, because every replica continues from its balance. If one replica has not found an
id or account and another has found it later, the gateway asks both again at that position.

**Cost.** Each such query runs on two replicas, also when it reads the archive. The gateway decodes statements, which it used to forward as bytes.

**Tests.** `ComparedAnswersTest.differentHistoriesAreRefused`; `AnswerComparisonTest`.

## The cursor of an empty page

A longer page does not contain the balance at the end of a shorter one that has no entries. In the simulator, a replica with an altered opening balance and no summaries ended its page first. Every replica continued from its cursor, so the
statement had a wrong balance although all three were running.

**Fix.** The gateway repeats the query with the shorter page's end as a limit, so both cursors are at one position. If a replica ends even earlier, it repeats with that limit.

Refusing such a pair was not built: correct replicas differ for as long as they have different summaries or local files.

**Cost.** Such a page is read at least twice, and a limit inside a segment scans that part of it. The query has one more field. Earlier releases ignore it, so their pages confirm such a cursor without a comparison.

**Tests.** `AlteredSegmentTest.cursorFromAnAlteredSegmentIsOutvoted`; `AnswerComparisonTest`.

## Cut-offs

**Fix.** A search by time is compared like any other query. The log has passed the time before the search starts, so correct replicas give the same position. With a ledger lost, they could differ on a probe past the end of the log,
which the gateway no longer sends. A sequencer's search of its log still comes from one sequencer.

**Cost.** Each search runs on two replicas of every ledger. Earlier releases ignore the probe, so during an upgrade with a ledger lost, two reachable replicas of different releases can fail it with `ledger_unavailable`.

**Test.** `ComparedSearchesTest.twoCorrectReplicasOutvoteACutoff`. It alters the time in one replica's query, not that replica's history.

## Looked-up retries

**Fix.** Once a replica has found an original, the gateway sends the same lookup to its siblings in turn, and answers when two nodes report the same outcome, position and time. If a sibling finds none, the operation is sequenced.
A lookup that finds nothing still asks one replica, because the sequenced operation is checked on all of them. No message changes.

Asking two replicas from the start was not built: it would double the lookups of fresh random ids.

**Cost.** An old retry takes two lookups, one after the other, and so twice the reads of the archive. Both count toward the 1 s after which the archive is considered slow. Later operations of its connection wait for the second.
This was not measured on real processes.

**Tests.** In `ComparedSearchesTest`: `lookedUpRetryGetsNoDisputedResult`, `pausedSiblingsDoNotFailALookedUpRetry` and `freshIdIsLookedUpOnOneReplica`.

## Outcomes

The gateway took the first zone's outcome. The roots also applied each other's FX outcomes on arrival, so a diverged replica in the fastest zone decided for every zone.

**Fix.** The gateway needs the same outcome from two zones that each hear from their own replicas (`OutcomeVotes`). A root holds a shared outcome for 100 ms, so that a healthy zone reaches its own first. No message changes.
With fewer than two such zones one outcome suffices, and the existing fetch after 250 ms ends the wait for a silent zone.

The first version ignored the leaves' merges during a vote, which failed `LeafRelayTest.passingTransferIsAnsweredWithoutAnyRoot`. Merges are now joined for each zone.

**Cost.** Every transfer has the latency of the second zone, and 24 more bytes on its gateway. While only two zones vote, a pause in one delays results by 250 ms or more, until the relays notice it. In a zone whose replica
stalls, the other ledgers learn its FX outcomes up to 100 ms later. At 200,000 transfers/s on one machine, these fixes together [added](figures-2.0.0.md#comparing-answers-between-replicas) about 0.7 ms to the median and 4% to the CPU time.
The comparison of reads alone had a median CPU time within the earlier build's range: 873, 864 and 909 s against 897, 860 and 796 s.

**Tests.** `ComparedAnswersTest.twoCorrectZonesOutvoteAnOutcomeThatArrivesFirst` and `disputedOutcomeWaitsForTheThirdReplica`.

## Why it stays open

A defect, or an error in other memory, can still give a state that is wrong and consistent with its checksums and its total: an altered opening balance, a leg on another account, a wrong bound or a lost id.
More checksums would lower the probability. They cannot close the gap, because a value can change before its checksum is computed. Executing twice on one node repeats a defect, and reads the same altered history.

### A lone survivor: no fix is possible

The requirement is that when a ledger loses its majority, transfers that avoid it keep committing. Let T be a sequenced FX transfer that debits a USD account and credits an empty EUR account. Let U be a later
transfer on EUR alone that spends this credit. Two USD replicas and the standby then fail before they execute T.

1. U avoids USD, so it must get its outcome. In serial order it commits exactly if T does, so that outcome reveals T's.
2. T's outcome depends on the USD balance. Only the survivor has it: other ledgers hold no USD accounts, and the log's start has been deleted.
3. In run A the account has the funds, and the survivor is correct. In run B it lacks them, and the survivor has diverged to the accounts and history that it has in A. The earlier USD transfers that make the difference are in the deleted part of the log, and precede the relays' last restart.
4. No running node has anything that contradicts the survivor in either run, so each acts alike in both. U must commit in A, so T and U commit in B, with an overdraft.

Waiting for a second copy breaks the requirement in A, where nothing is wrong but two crashes. B has three faulty replicas of three. With the standby running, B has two copies that differ and nothing to decide between them.
An archive is a further copy, but it is optional, may be down, and ends before the survivor's newest history. The argument holds for reads too, since a read needs only one live replica.

The expected failure is `DivergedReplicaTest.survivorWithAConservedTotalCommitsNoOverdraft`.

## A sibling that is down or behind

With the third USD replica down, the vote withheld a disputed single-ledger outcome until that replica returned, but not an FX one. The third zone's relay took USD's reads from the diverged replica, so two EUR replicas
stored the commit. They outvoted the correct EUR replica, which rebuilt, and the client's retry got `committed`. By reading, a zone whose replica is over 100 ms behind also borrows a publisher, and keeps its vote.

A fix must compare before any other ledger stores an outcome, not only before the client sees it. Relays cannot compare reads, because correct replicas publish different ones: a bound, an exact margin or a chain, by what each has decided. A zone
without its replica would need one evaluator for each remaining replica, and the [fetch of missing outcomes](../docs/recovery.md#missing-outcomes) would need two sources as well. It too must give way to a lone survivor.

`ComparedAnswersTest.disputedFxOutcomeWaitsForTheThirdReplica` showed it.

### An attempt to compare before storing

This was built and measured, and is not in the product. It compared the other zones' outcomes instead of running more evaluators:

1. A root held another zone's replica's publications for 150 ms while two such replicas kept up, and its zone had no vote meanwhile.
2. It took a shared outcome at once if both other roots agreed, after 100 ms if one was silent, and never if they differed.
3. A replica took a fetched multi-ledger outcome from two zones, or from one that no other had contradicted for 100 ms.
4. A gateway recorded no vote of a zone that was not voting at that time.

The first version still failed, because the root accepted a disputed outcome once the borrowed reads matched it. The second passed `disputedFxOutcomeWaitsForTheThirdReplica` and 400 simulator seeds.

The same overdraft then ran once in each of 32 cases: four faults, with and without a standby, and with the correct USD copies' messages delayed by 5, 30, 80 or 200 ms. A node that was down returned after 5 s.
Each cell counts the four delays, before and with the attempt.

| Fault in the third zone | Standby | The client got `committed` | An EUR replica had the commit 60 s later |
|---|---|---|---|
| USD replica down | no | 4, 1 | 4, 1 |
| | yes | 1, 1 | 2, 4 |
| USD replica delayed by 400 ms | no | 4, 3 | 4, 1 |
| | yes | 4, 1 | 4, 4 |
| Relay down | no | 1, 1 | 4, 4 |
| | yes | 1, 1 | 4, 4 |
| Every node down | no | 2, 1 | 2, 2 |
| | yes | 1, 1 | 4, 4 |
| Total | | 18, 10 | 28, 24 |

| Cost in the simulator, without any divergence | Before | With the attempt |
|---|---|---|
| Median time until every running replica has decided an FX transfer, with replicas of two of its ledgers down in different zones | 4 ms | 103 ms |
| Median latency of a three-ledger transfer, with one of its replicas down in each zone | 3 ms | 162 ms |
| Repair rounds in seeds 7000 to 7399 | 9,523 | 12,640 |

It was rejected because it slowed ordinary faults, left most cases wrong, and made the case of one replica down with a standby worse. `AdoptedOutcomeTest.outcomeRequestedFromASiblingOutvotesNoCorrectReplica` also failed with it.

The wrong guess was that another ledger's replica gets a second copy of one zone's outcome only through its own root or a fetch. It also does when another zone's relay feeds it, when it is a standby, and when it executes a sibling's history.
Each such copy votes on hashes as if it were independent. With one relay down, the client thus got the rejection while all three EUR replicas kept the commit, and every replica was ready. That is
`ComparedAnswersTest.rejectedFxTransferChangesNoOtherLedgerWhileARelayIsDown`.

### The fix: a quorum before the first copy

The first attempt guarded the paths by which a zone's outcome spreads, and missed some. The fix keeps even that zone's replicas from storing it, so the later paths carry only compared outcomes.

1. A root withholds a multi-ledger outcome until two zones have computed it from their own replicas (`OutcomeQuorum`). A zone with another zone's publisher has no vote, and tells the gateway only after the release.
2. Roots announce the ledgers on which they vote, so none waits for a zone that cannot. This avoids the first attempt's fixed delays. An earlier release ignores the two new sections, and so never votes.
3. Chains continue with the unconfirmed outcome, so a dependency path of any length costs one more hop.
4. Fetched reads need two copies of their ledger (`ReadQuorum`). So do the replica's own, or the diverged one would decide from EUR's reads and then supply the outcome.
5. A relay keeps its own replica as the only publisher until that is 500 ms behind, not 100.

The 32 cases were written again for this, so the first row's earlier figures differ slightly from those above. After the fix, each row ran in three schedules, with the same counts.

| The diverged replica | Wrong at the client, before and after | Wrong on an EUR replica after 60 s | A replica not ready |
|---|---|---|---|
| Passes an overdraft | 19, 0 | 28, 0 | 4, 0 |
| Fails a valid debit | 22, 0 | 28, 0 | 8, 0 |
| Either, with two leaves in each zone; run only after | 0 | 0 | 0 |

Earlier versions failed in four ways:

| Wrong guess | Effect | Correction |
|---|---|---|
| Each vote needs to be sent once. | With the third zone returning, one case stored the commit. | Disputed votes are repeated, and a new root assumes for 0.6 s that the others vote. |
| Waiting is useless unless two zones can vote now. | In two cases the diverged replica began to rebuild after its zone's vote, which released that vote. | A root waits while any other zone's vote is pending. |
| A failing read may pass once no vote is pending. | A wrong failure that came after the other zone's commit reached EUR. | A vote for the commit suppresses it. |
| One more hop is harmless under every rule. | Under `scheduling=locks`, a chain of 800 paid it for each link, and two cases of `DeadlineCheckTest` failed. | Roots vote only when they evaluate chains. The settings for comparison keep the bug. |

**Cost.** It is on the path of every FX transfer. These are the simulator's medians of 41 three-ledger transfers, at a mean latency of 0.2 ms, before and after. Distant zones add their distance to the last column, and to reads that wait for it.

| Fault, without any divergence | The client's result, ms | Stored on every running replica, ms |
|---|---|---|
| None | 2.5, 2.5 | 4.0, 4.0 |
| One replica down | 2.6, 2.9 | 3.8, 4.2 |
| One relay down | 2.8, 2.8 | 4.0, 4.2 |
| Replicas down in two zones | 2.3, 2.6 | 3.8, 4.1 |
| A replica down in each zone | 2.4, 2.3 | 4.0, 3.9 |
| One replica delayed by 300 ms | 2.7, 3.0 | 4.1, 103 |
| Replicas delayed by 300 ms in two zones | 2.5, 302 | 4.0, 302 |
| One so delayed, and another zone's relay down | 2.8, 302 | 4.1, 303 |

The last two rows were fast only because one replica counted twice. By reading, they also apply to a single-ledger transfer without two prompt zones, and a fetch from a lone survivor takes 500 ms longer.
Peak throughput was not measured. On real processes, chained FX transfers matched a serial replay through crashes, pauses, partitions, a lost ledger and a rolling upgrade from `d98f370`.

**Tests.** `StoredOutcomeQuorumTest`, and the three former expected failures of `ComparedAnswersTest`.

### A gateway counted a borrowed publisher

A relay takes another zone's publications once its own replica is 500 ms behind. The gateway still counted that zone, because the slow replica was live, so a diverged replica had two votes.

**Fix.** From protocol version 5, a health report names the ledgers whose only publisher is not the zone's replica. The gateway drops that zone's relay results on them, so none can count after the replica has caught up.
An outcome fetched from the slow replica itself still counts. Without two independent zones the gateway counts as before, because it would otherwise take the first outcome.

**Cost.** Up to three more lookups for each result, on the path of every transfer. While a replica is that far behind, its ledger's transfers have the latency of the slower remaining zone, as when it is down. Neither was measured.

**Test.** `StoredOutcomeQuorumTest.overdraftIsRejectedWhileASiblingIs800MillisBehind`.

### An attempt to abstain on every ledger

This was built and measured, and is not in the product. A root gave up its votes on all ledgers while both other zones voted on a strict superset of its own. Its health report made gateways ignore its zone.

It passed `creditOfADisputedTransferCannotBeSpent`, a variant that spends the credit in a second FX transfer, and 1,500 simulator seeds. It had three faults:

1. With a third ledger's replica down in another zone, no zone could abstain, and the credit was still spent.
2. `AdoptedOutcomeTest.outcomeThroughAThirdLedgerReachesNoCorrectReplica` failed differently: the correct replica recorded the rejection, and was then outvoted and rebuilt. The cause of the change was not traced.
3. One stopped replica took the third zone from every other ledger. The table has the simulator's client latencies for 41 transfers between EUR and GBP, before and with the attempt.

| Fault, without any divergence | Median, ms | Maximum, ms |
|---|---|---|
| None | 2.9, 2.8 | 4.7, 3.6 |
| A USD replica down | 2.7, 2.9 | 3.6, 7.7 |
| Also an EUR replica crashed in another zone | 3.1, 3.0 | 6.6, 4.7 |
| That replica paused instead | 2.9, 2.9 | 7.9, 477 |
| That replica delayed by 300 ms instead | 3.1, 303 | 8.3, 305 |

Delaying only the dependent votes was not built. By reading, two zones that lack different replicas would then wait for each other at each link.

### Repair afterwards cannot end the wrong answer

An outvoted replica could make the other ledgers replace the outcomes that they took from it. This was not built. With a sibling down, no replica is outvoted until that sibling returns, and by then
the client has its final result. EUR may also have acknowledged transfers that spent the credit, so replacing the outcome either overdraws that account or reverses final results.

### What remains

| Case | Obstacle | Expected failure |
|---|---|---|
| A zone without its USD replica evaluates a later EUR transfer from the disputed outcome, and votes on it. | Votes would have to carry their dependencies, or such a zone would have to wait for a quorum at each link. With a replica down in each zone, that is a hop for each link, as under `locks` above. Neither was built; [abstention](#an-attempt-to-abstain-on-every-ledger) was. | `StoredOutcomeQuorumTest.creditOfADisputedTransferCannotBeSpent` |
| `scheduling` is not `deferred`, or `relay_evaluation` is `off`. | Each link of a dependency path would wait for its own vote. | `StoredOutcomeQuorumTest.fxOverdraftIsRejectedWithSchedulingByBounds` and `fxOverdraftIsRejectedWithoutRelayEvaluation` |
| An outcome changes in a replica's memory after the quorum. | A fetched outcome needs only one source, because it can be the last while a ledger is lost. | The two in `AdoptedOutcomeTest` |
