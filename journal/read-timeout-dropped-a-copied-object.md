# One failed read made `restore` omit an intact object

**Found by** a model testing the restore, with injected `EIO`.

**How it showed.** One read of a common checkpoint failed during the history copy. `restore` omitted it, named nothing, and released the old archive.

**Cause.** `DirectoryArchive` reported the first failed read as damage, and `HistoryCopy` drops lost checkpoints, marks and summaries silently.

**Fix.** `DirectoryArchive` makes three attempts. `HistoryCopy` names every object that the source has with the expected size, but fails to read, so `--resume` can copy it later.

**Cost.** A bad sector is read three times, and one in such an object now needs `--accept-data-loss`.

**Tests.** `ArchiveTest.readThatFailsOnceIsRepeated` and `PendingRestoreCopyTest.unreadableCheckpointIsNamedAndCopiedLater`.
