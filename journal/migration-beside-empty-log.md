# An empty log made replicas delete their old history

**Found.** By a model that read the code while testing the operator's tools, and confirmed in the simulator with empty sequencer
disks.

**Cause.** Earlier generations were deleted once the replica was durable through the end of the log, which an empty log makes true
before the migration has read anything.

**Fix.** They are deleted once the replica also follows a relay, which requires that the migration has ended and that the log
contains its position.

**Cost and limits.** Earlier generations stay a little longer.

**Test.** `MigrationTest.oldHistorySurvivesSequencersWithEmptyDisks`.
