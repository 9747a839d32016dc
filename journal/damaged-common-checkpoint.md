# One damaged common checkpoint ended the reads of its range

**Found by** a model's independent test of storage.

**How it showed.** After one flipped bit, accounts and totals at the positions after that checkpoint failed with 503, and nothing reported the object.

**Cause.** A read took the newest listed checkpoint, and never the one before.

**Fix.** Reads and `verify --from` take the newest intact checkpoint. A replica logs a damaged one as `archive_object_damaged`, and `status` warns.
A related lead was real: a foreign name that ended in `.accounts` threw an unchecked exception. Such names are ignored.

**Limit.** No scrub reads checkpoints, so damage is reported only when a query meets it, and the object is not rebuilt.

**Cost.** A query reads its checkpoint twice, unless the previous query used the same one.

**Tests.** In `OldHistoryTest`: `cutoffSkipsAndReportsADamagedCheckpoint`, `cutoffIgnoresForeignNames`.
