# A failed read stopped the node, and a failed stat meant "absent"

**Found by** a model's independent test of disks, and its reading of `DataDirectory`.

**How it showed.** With one unreadable sector, a replica and a sequencer exited at every start, although two peers had each file.

**Cause.** A failed read threw `UncheckedIOException`, and every repair catches only `CorruptDataException`. `Files.exists` and `Files.isDirectory` return false for any error,
so one failed `stat` could hide a generation's marker or a whole directory.

**Fix.** A failed read of an open file is damage; Java does not expose the error number. A sibling that cannot read a file reports it as absent. A catalog entry that cannot be written
is read from its footer. Only `NoSuchFileException` means absent, and any other failed `stat` stops the node.

Mapped id files needed [a fix of their own](unreadable-mapped-page.md).

**Cost.** A transient read error causes a repair or a rebuild.

**Tests.** In `DataDirectoryTest`, `failedReadIsDamageUnlessTheFileIsClosed` and `failedStatIsNotAbsence`; `ReplicaDamageTest.sealedSegmentWithAnUnreadableSectorIsRepaired`.
