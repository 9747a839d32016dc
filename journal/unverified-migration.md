# The migration executed any valid records of format version 1

**Found by** a model's reading of `Version1History`.

**How it showed.** In the simulator, a replica migrated histories with descending positions, with another ledger's records, with a segment at another's location, and with other
records than its checkpoint covered, and reported the positions that it had reached.

**Cause.** A record's checksum covers neither its ledger nor its location, and the migration ignored the old checkpoint.

**Fix.** `MigrationVerifier` reads the old history before the first record is executed. Positions must ascend and reach the old checkpoint, each record must name the ledger, no file may hold
another segment, and the hash of positions and outcomes must equal the checkpoint's. Otherwise the replica rebuilds from its siblings, and keeps the old files until it has caught up.
The comparison is skipped if the checkpoint or a stored outcome fails its own check.

**Rejected, by reasoning.** Comparing the state when the migration passes the checkpoint needs no second read. But by then it may have uploaded checkpoints and deleted old segments.

**Cost.** The old history is read twice. One that is cut before its checkpoint is now copied whole from a sibling, instead of from the cut on.

**Tests.** The four tests of `MigrationTest` whose names end in `IsRefused`.
