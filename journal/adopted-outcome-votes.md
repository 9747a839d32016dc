# An outcome that was taken from a sibling counted as a second vote

**Found by** a model's reading of the votes, and then shown in the simulator. EUR rejected an FX transfer, and one USD replica recorded it as committed. A lagging sibling took that outcome, from the replica's history or by asking for it.
The two then outvoted the correct replica, which discarded its state.

**Cause.** An outcome names the failing leg, so a replica detects a wrong result of its own ledger's checks. It cannot detect one of another ledger's. Fetched history was confirmed by checksums of the input, which omit outcomes,
and an outcome that a sibling supplied on request made no replica unconfirmed.

**Fix.** A replica is also unconfirmed after a sibling's reply has decided one of its operations. Unless its siblings' hashes confirm it first, it compares the outcomes of the
multi-ledger operations in that range with another participant's, using the existing `FETCH_OUTCOMES`.

| Option | Result |
|---|---|
| Ask only other ledgers for outcomes | Not built. While a ledger is lost, only the siblings have its outcomes. |
| Add outcomes to the checksums that siblings compare | Not built. A copy of the correct replica could then never outvote the wrong one. |
| Let the outvoted replica find the differing outcome, and ask the other ledger | Not built. It would search the history before each rebuild, while a diverged replica goes on answering. |

**Cost.** Each such period starts with one directory sync on the node thread, at most twice a second, and the other ledgers look up its multi-ledger operations once more. A replica that keeps needing its siblings' outcomes, as under
lasting overload, stays unconfirmed, which can delay archiving and skip common checkpoints. This was not measured on real processes. Outcomes from a relay cost nothing more.

**What remains.** The wrong replica and its copy tie with the correct one, until a standby or an operator decides.

**Tests.** `AdoptedOutcomeTest`.

## Through a relay

In the simulator, EUR was paused and one USD replica recorded a wrong commit. Its root shared that outcome, and a sibling in another zone had it within 130 ms, without
becoming unconfirmed. The two then outvoted the third replica, which had EUR's rejection.

**Cause.** A relay took a replica's outcome as its zone's, although that outcome includes the results of other ledgers' checks.

**Fix.** A root decides a multi-ledger operation from the participants' reads, or from another root's outcome. A replica's outcome resolves only that replica's chain links, and is routed to the gateway. A leaf
waits for its root. With `relay_evaluation=off`, the root takes a replica's outcome if the reads give the same. A relay that has evicted an operation no longer knows its participants, so it keeps no outcome
there for a joining replica. A replica used to omit the reads of an operation that it had decided by the time of the publication, and now publishes them if they decided it.

| Option | Result |
|---|---|
| Mark the outcomes that a root took from a replica or another root, and audit those like adopted ones | Not built. It needs a protocol version. |
| Make a replica unconfirmed after any outcome from a relay | Not built. No replica would vote under load. |
| Let a root ignore the multi-ledger outcomes that replicas publish | Not built. The chains of a root that has missed a ledger's reads would stall. |

**Cost.** No message or format changes, and a commit whose checks all pass at once does the same work. An operation that a replica decides from reads after a wait or a failed check adds one reads record.
If a root has missed reads, its replicas wait 100 ms for a shared outcome or 300 ms for their own fetch. During an upgrade, that also applies to the reads that an earlier build omits.
Simulator seeds 7000 to 7399 had 9,523 repair rounds instead of 9,274. No latency was measured on real processes.

**Tests.** In `AdoptedOutcomeTest`: `outcomeThroughARelayOutvotesNoCorrectReplica`, and its variants with leaves and without evaluation. In `EvaluatorTest`: `publishedOutcomeResolvesOnlyThePublishersLinks` and
`publishedOutcomeMustEqualTheReadsWithEvaluationOff`. `LedgerEngineTest.readsThatDecideATransferArePublishedWithItsOutcome`. Without the rule for evicted operations,
all four cases of `EvaluatorTest.rootKeepsNoPublishedOutcomeOfAnEvictedOperation` and `leafKeepsNoPublishedOutcomeOfAnEvictedOperation` fail.

## What stays open

| Path | Obstacle | Expected failure in `AdoptedOutcomeTest` |
|---|---|---|
| The wrong outcome is `id_conflict` | It names no ledger, and one replica's id check decides it alone, so relays must pass it on and no sibling can exclude it. | `idConflictThroughARelayOutvotesNoCorrectReplica` |
| A third participant fetches the wrong outcome, and supplies it to the siblings | While a ledger is lost, that fetch can be the only source of a correct outcome. With [two sources for each fetch](diverged-replica-answers.md#an-attempt-to-compare-before-storing), the correct replica got the rejection but was still outvoted. | `outcomeThroughAThirdLedgerReachesNoCorrectReplica` |

By reading, a gateway also accepts the wrong outcome from a fetch, because no zone can contradict it while the other ledger is silent.

[Certified checkpoints](certified-checkpoints.md) have replaced the unconfirmed state.
