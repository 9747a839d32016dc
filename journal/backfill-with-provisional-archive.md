# A backfill trusted a provisional archive

**Found by** a model's independent test of the fix for [an unmounted archive](unmounted-archive.md).

**How it showed.** A ledger's three replicas were moved while the volume was unmounted. After the mount, neither a node nor the archive had six segments.

**Cause.** A target above `history_local_bytes` discarded each segment that the provisional store had, and completed its backfill, so the source retired.

**Fix.** `Backfill.discardSegment` requires a read-back from a permanent store, also for a segment that it has just downloaded.

**Cost.** Such a move, and the target's `/readyz`, wait for the mount or the confirmation. A discarded segment is read from the archive twice.

**Test.** `BackfillTest.replicaAboveItsLimitDiscardsNoSegmentWhileTheArchiveIsProvisional`.
