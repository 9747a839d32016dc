# Deleting a provisional archive lost history

**Found by** a model's independent test of the fix for [an unmounted archive](unmounted-archive.md).

**How it showed.** The runbook says to delete the provisional directory before the mount. If the deletion removed `.provisional` first, all three replicas deleted
their backlog while it ran. Lookups of acknowledged transfers then got 503, and `restore` failed.

**Cause.** The absence of the marker file counted as the operator's confirmation.

**Fix.** The provisional directory also has the sticky bit, which lasts as long as the directory. Either marker makes the store provisional.

**Rejected, not built.** Existing archives would lack a confirmation file. A marker beside the directory can also be deleted first. Not every file system has extended attributes.

**Cost.** The confirmation also needs `chmod -t`, as does an existing archive whose cluster directory has that bit. A file system that ignores the bit gets no provisional store.

**Test.** `ArchiveTest.directoryStaysProvisionalDuringARecursiveDeletion`.
