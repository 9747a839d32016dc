# A bad sector in a `file:` archive counted as an outage

**Found by** a model injecting disk faults.

**How it showed.** With `EIO` in `manifest-hint`, a restarted cluster admitted nothing. In a redundant object it failed `restore` with every option. In a segment it was never repaired, and stopped all deletion of local history.

**Cause.** `DirectoryArchive` reported every `IOException` as unavailable, which skips each fallback for damage.

**Fix.** A read that fails after the file has opened is damage, as on a node's disk. `ProposedRoots` tells such a root from an absent one by its size.

**Cost.** A soft NFS mount also reports a timeout as `EIO`. A replica then uploads an intact object again, and `restore` names it as lost and asks for consent. [Reads are now repeated first](read-timeout-dropped-a-copied-object.md).

**Tests.** `ArchiveTest.objectWhoseReadFailsIsDamagedAndNoOutage` and `LostProposalTest.rootWhoseReadsFailNeedsConsent`.
