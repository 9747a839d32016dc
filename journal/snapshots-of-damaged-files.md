# Snapshots passed on cut, missing and stale files

**Found by** models' independent tests of storage and of disks.

**How it showed.** The earlier version of a sealed segment, or a cut id partition, reached both siblings through two moves, and one request then took the ledger
down. A cut checkpoint reached the archive, and the restored cluster never started. A replica that lost `base` or `backfill` was ready without its archived segments.

**Cause.** A file counted as verified if it was any sequence of valid blocks. A snapshot listed whatever files existed, and an absent file meant a finished backfill.

**Fix.**
- A sealed segment whose footer is undecided or contradicts the catalog is damaged, wherever it is opened. A replica that knows of one is not ready.
- The source compares the sizes of its journal and checkpoint with what it wrote. It replaces a damaged checkpoint with a full one.
- The receiver checks that the segments form one chain.
- `SnapshotVerifier` reads the uploaded checkpoint, ids and history as a start would, before the manifest is written. `restore` does the same, and otherwise takes the older snapshot.
- `base` and `backfill` each hold a copy of the other.

**Wrong guesses.** We first meant to rebuild if `base` has no `backfill`, but restored replicas are in that state. The first test of `restore` passed without the fix,
because its newest snapshot ended at the restored position and was skipped anyway. It now first shows that the intact snapshot is chosen.

**Cost.** One read of the catalog for each opened segment, and of each footer for a snapshot. Earlier releases ignore the second blocks of `base` and `backfill`.

**Tests.** `ReplicaDamageTest`, `ArchivedSnapshotTest`, `CheckpointStoreTest.snapshotRefusesALostOrCutFileUntilAFullCheckpointReplacesIt`.
