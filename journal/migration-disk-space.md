# The migration filled the disk

**Found.** A model's independent test of the operator's tools: with 100-byte references and 75% of the old history free, all three
replicas exited during the upgrade from 1.0.0.

**Cause.** The new format saves a fixed number of bytes a record, so the new history can be as large as the old one, which stayed
whole until the end.

**Fix.** Once half of the spare space is used, `MigrationCleanup` syncs continuously and deletes the old segments whose records
and outcomes are durable in the new generation. Refusing to start without more space was rejected, because it weakens the
documented requirement.

**Cost and limits.** More syncs on a tight disk. If the new generation is then damaged, the deleted part comes from a sibling.

**Test.** `MigrationTest.migrationFitsTwoThirdsOfTheOldHistoryAndResumesAfterDeletions`.
