# A second restore accepted lost marks

**Found by** a model testing the restore on real processes. The limit of 256 branches was known from reading.

**How it showed.** A restore lost a payment, and the restored cluster was itself restored. The lost payment's mark and cursor were then accepted.

**Cause.** A mark before the first known branch passed unchecked. A restored log started without branches, and any log dropped all but the last 256.

**Fix.** Manifests carry the lineage, a restored log continues it, and no branch with an operation is dropped. A mark passes only if it equals the log's own.
Positions whose branch an earlier release did not record get the id of the first branch, so they too have marks that a later restore can refuse.

**Cost.** Each restart of the sequencers adds about 15 bytes to each manifest, log segment and heartbeat. After the restore of a backup of release 3.0.0, and in a cluster that
release 3.0.0 has restored, marks and cursors from before the restore get `history_lost`, because nothing can check them.

**Tests.** `HistoryLostTest.secondRestoreRefusesOnlyTheMarksThatTheFirstHasLost` and `LogLineageTest`, whose check of the limit of 256 is gone with the limit. Random seeds already drew
several restores, but presented no earlier mark. `MarkCheck` now does after each.
