# A change of `archive_url` left history in the previous store

**Found by** a model's reading of the archive's instructions.

**How it showed.** On real processes, the store was copied, 8,000 more transfers committed, and the cluster restarted with the new URL. After the old store was deleted,
224 of 1,300 retries returned their result, and `restore` failed.

**Cause.** Replicas delete a file once the store of that moment has it. Nothing carried the objects of the time between the copy and the restart to the new store.

**Fix.** A replica records its URL in `archive-url/LEDGER_INDEX`. After a change it copies the segments, id files and common checkpoints that the new store lacks, and reports a problem until
then. It copies nothing from another log's store, and nothing after its own position, because an operator also changes the URL to abandon a store after a rollback.
If the previous store is unreachable, it only checks that the new one has its segments and id files, as after a rename.

**Rejected, not built.** Reading through to the previous store would also return an abandoned log's objects, which have the same keys.

**Cost.** One small file for each replica. After a change, each replica lists both stores. A change in the same restart as the upgrade to this release is not noticed.

**Test.** `ArchiveUrlChangeTest`.
