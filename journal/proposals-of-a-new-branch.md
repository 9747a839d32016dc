# `restore` ignored the proposals of a new branch

**Found by** a model testing the operator's tools.

**How it showed.** A cluster restarted, and its sequencers lost the store before the next manifest. The replicas uploaded 500 transfers, and `restore` exited 0 at position 3 without a note.

**Cause.** A restore takes only the proposals of the manifest's branch, because those of another may be an abandoned log's. Branch ids are random, so a later branch looked the same.

**Fix.** Before a replica proposes in a branch that its manifest lacks, it creates `branches/NUMBER-BRANCH`. `restore` also takes the branches that are recorded for its manifest.

**Rejected.** The first fix put the branch in a fence's acknowledgement, which a lost cluster never writes. A manifest after each restart, not built, would leave a window, and would make a rollback across an idle restart lose its backup.

**Cost.** One read of a manifest's header for each proposal. The records are not collected; each has one byte. Release 3.0.0 ignores them.

**Test.** `SequencerStoreOutageTest.branchWithoutAManifestIsRestored`.
