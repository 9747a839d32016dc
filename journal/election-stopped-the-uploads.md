# An election stopped the replicas' uploads

**Found by** a model testing the operator's tools.

**How it showed.** Only the sequencers had lost the store. After an election no root was uploaded, and `restore` gave position 5 of 505.

**Cause.** A new leader announces its committed manifest even if it is unpublished, because replicas need its roots to read the archive. A replica wrote only to a store that had that manifest.

**Fix.** Such an announcement carries the parent's hash. A replica then also writes to a store whose head is that parent, if it has the id of the store in which the root was verified. It deletes no local file until the manifest is published.

**Rejected, not built.** Keeping the previous announcement on each replica fails for one that restarts. Accepting the parent always would let a replica on a stale copy of the store declare the tree lost.

**Format.** One optional field of `CommittedRoots`, which release 3.0.0 ignores.

**Tests.** `SequencerStoreOutageTest.uploadsContinueAfterAnElection` and `LedgerRootsTest.storeThatAwaitsTheManifestTakesUploadsButAllowsNoDeletion`.
