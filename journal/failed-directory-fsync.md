# A failed fsync of a directory had the wrong exit code

**Found by** a model's independent test of the core. The opposite case came from reading.

**How it showed.** A failed fsync after a mkdir exited with 70, so the service restarted on the failed disk. A failed open of a directory would have exited with 74, and prevented a safe restart.

**Cause.** The callers of one method that opens and syncs a directory each classified both of its failures alike.

**Fix.** That method reports the fsync's failure itself, and throws only that of the open.

**Cost.** None.

**Tests.** In `DataDirectoryTest`, `failedSyncOfANewDirectoryIsFatal` and `failedOpenOfADirectoryIsNotAFailedSync`.
