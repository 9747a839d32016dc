# Id files of a briefly provisional archive did not reach its volume

**Found by** a model's reading of `IdArchiveRefill`, and shown in a unit test.

**How it showed.** The volume was unmounted and mounted between two samples. It lacked the partition of that time, which the replica counted as archived.

**Cause.** An upload to the provisional directory confirmed the file, and both samples were on the volume.

**Fix.** An id file is uploaded and confirmed only while the store is permanent.

**Cost.** While the archive is provisional, new id files go into each snapshot.

**Test.** `SealedIdsTest.filesOfABrieflyProvisionalArchiveReachTheMountedVolume`.
