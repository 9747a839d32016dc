# Snapshot uploads failed on files that were deleted meanwhile

**Found by** a model's independent test, which saw it once, and shown on real processes.

**How it showed.** With `history_local_bytes` at 1 and 0.4 s for each snapshot object, 70 s of load uploaded 2 snapshots, and 21 attempts failed on a missing id file. With a fast store, all 27 succeeded.
No data was lost, but a restore had to start from an ever older snapshot.

**Cause.** A sealed id file is opened for each read, and the replica deletes it once it is archived. Only segments were then read from the archive. A segment's marks had the same gap, by reading and in a unit test.

**Fix.** A snapshot reads a deleted id file from the archive, where its name is its hash. Marks differ between replicas, so deleted ones read as zeros, which their readers treat as lost marks.
The same run then uploaded 12 snapshots with no failure, and the restored cluster had the right balance.

**Rejected, not built.** Hard links would keep the space of deleted files for the length of an upload.

**Cost.** Up to 2 MiB of cache for a snapshot that reads id files from the archive.

**Tests.** `SealedIdsTest.snapshotKeepsTheFilesThatAreArchivedAndDeletedMeanwhile` and `OnDemandFileTest.optionalFileKeepsItsMeasuredSizeAfterItsDeletion`.
