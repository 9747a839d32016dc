# A shadow replays a short history

**Open.** `ShadowTest.shadowOfAShortHistoryNeedsNoOtherLedgerForCheckpointedTransfers` is the expected failure. A model testing the core found it, also in 22598a6b.

A new shadow chooses between a snapshot and a replay like any replica, so it replays a history below `snapshot_min_lag_bytes`. It has one source for stored outcomes, so each old FX transfer waits for its other ledger.
If that is lost too, the accounts of those transfers cannot be read.

Making an empty shadow always ask for a snapshot passes that test. But a sibling without a checkpoint sends no manifest, and `SnapshotClient` waits 1 s for one.
`StoredOutcomeQuorumTest.pausedSecondVoterDelaysAnOutcomeUntilTheShadowStarts`, which allows 700 ms, then failed, so the change was dropped. `SiblingStatus` should say whether a checkpoint exists.
