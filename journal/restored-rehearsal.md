# A restore of a rehearsal was no longer marked as one

**Found by** a model testing the restore.

**How it showed.** The rehearsal of a running cluster was stopped and restored. The result reported no problems, and paid out the same balance as the first cluster.

**Cause.** `is_rehearsal` described only the last restore, which had fenced the rehearsal.

**Fix.** `RestoreOrigin.unfenced_cluster_ids` inherits the source's list, and both `restore` and `status` name each. Release 3.0.0 ignores the field, and still reads the flag.

**Test.** `RestoreCommandTest.restoreOfARehearsalStaysARehearsal`.
