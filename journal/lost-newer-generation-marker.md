# A lost marker deleted a rebuilt replica's files

**Found by** a model's reading of `ReplicaDirectory`, and then shown by a unit test.

**Cause.** A start took the files after the last marked generation for a partial snapshot, and deleted them. If the newer of two markers was lost, those were the rebuilt replica, and the start opened the files
that had failed a check.

**Fix.** Once a generation's marker is durable, each earlier one gets the marker `replaced-N`. A start whose last marked generation is replaced keeps all files and rebuilds, as it does
[without any marker](rebuild-without-a-source.md). Marking partial snapshots instead would have made one that an earlier release had left start a rebuild.

**Cost.** One more directory sync for each rebuild or snapshot.

**Tests.** `ReplicaDirectoryTest.lostMarkerOfTheNewerGenerationDeletesNoFiles` and `startOpensTheGenerationThatARebuildHasReturnedTo`.
