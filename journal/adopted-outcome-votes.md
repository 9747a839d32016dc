# An outcome that was taken from a sibling counted as a second vote

**Found by** a model's reading of the votes, and then shown in the simulator. EUR rejected an FX transfer, and one USD replica recorded it as committed. A lagging sibling took that outcome, from the replica's history or by asking for it.
The two then outvoted the correct replica, which discarded its state.

**Cause.** An outcome names the failing leg, so a replica detects a wrong result of its own ledger's checks. It cannot detect one of another ledger's. Fetched history was confirmed by checksums of the input, which omit outcomes,
and an outcome that a sibling supplied on request made no replica unconfirmed.

**Fix.** A replica is also [unconfirmed](../docs/recovery.md#unconfirmed-state) after a sibling's reply has decided one of its operations. Unless its siblings' hashes confirm it first, it compares the outcomes of the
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

## Why it stays open

An outcome that arrives through a relay still counts as a vote. In the simulator, EUR was paused and one USD replica recorded a wrong commit. Its root shared that outcome, and a sibling in another zone had it within 130 ms, without
becoming unconfirmed. The two then outvoted the third replica, which had EUR's rejection. The expected failure is `AdoptedOutcomeTest.outcomeThroughARelayOutvotesNoCorrectReplica`.

No fix has been tried yet. An outcome in a relay's stream does not name its source, so the sibling cannot tell it from one that its own root computed from each ledger's reads.

| Option | Obstacle |
|---|---|
| Mark the outcomes that a root took from a replica or another root, and audit those like adopted ones | It changes the result stream between replicas, leaves and roots, and needs a protocol version. |
| Make a replica unconfirmed after any outcome from a relay | That is nearly every FX outcome, so no replica would vote under load. |
| Let a root ignore the multi-ledger outcomes that replicas publish | A root that has missed a ledger's reads depends on them. |
