# The simulator took a stale copy's rebuild for a divergence

Found by seed 908.

## Symptom

"Replicas agree without rebuilding" failed for a standby, 12 ms after the run had given it a disk of an abandoned log. Its operation at position 381 had failed, where the current log's had committed, so it rebuilt.

## Cause

The check allows a rebuild only after an injected cause. The new fault that returns stale copies did not register itself as one. The product did right: the abandoned data was replaced.

## Fix

The fault records its nodes and its period, and only a rebuild within both is excused. Marking the nodes as damaged was rejected, because that would also excuse them before and after, and a wrong total.

## Test

`SupervisorTest.diskOfAnAbandonedLogExcusesOnlyRebuildsOfItsNodeAndPeriod`

## Review

A model that read the change agreed that the check was wrong for this seed. It left three points open:

- The excuse covers any cause and lasts for the whole period. It could require the outvoted cause, and end at the copy's first snapshot.
- A stale copy that the sequencers answer with `STATUS_TRUNCATED` is never contradicted, so it replaces its files without the operator. `ReplicaHost` does not check `isContradicted` before a rebuild either.
- By reading, `sendVotes` has no check of the branch, so two stale standbys might outvote the only running current replica. The trace has no such vote.

The excuse now requires the outvoted cause, and ends at the copy's first snapshot or rebuild (`SupervisorTest.diskOfAnAbandonedLogExcusesNoOtherCause` and `diskOfAnAbandonedLogExcusesNothingAfterASnapshot`).
The other two points were [real](stale-standbys-outvoted-the-last-replica.md), so the product had not done right in that seed.
