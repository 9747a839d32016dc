# Id files that awaited their copy counted as damaged

**Found by** a model's test of a change of `archive_url` to an empty store, twice. The fix was checked in the simulator only.

**How it showed.** After the replicas had copied every object, `status` kept the warning about missing or damaged objects.

**Cause.** The scrub and the cold checks counted each id file that the new store lacked, and the count never falls. Only the history's jobs knew of [pending copies](truncated-copy-in-a-new-store.md).

**Fix.** `IdArchive` applies the same test of the key. Such a failure is still logged, and a loss after the copy still counts.

**Limit.** A read that fails before its object is copied, and returns only after the whole copy is verified, would still count.

**Test.** `ArchiveUrlChangeTest.objectsThatAwaitTheirCopyDoNotCountAsDamaged`.
