# A fence blocked the last uploads of a restarted cluster

**Found by** a model reading the code, and then reproduced in the simulator.

**How it showed.** The sequencers of an idle cluster restarted, and it was fenced. The transfers that it acknowledged before it read the fence never reached the archive.

**Cause.** The restart starts a branch, and an idle cluster commits no manifest in it. The fence copies the last manifest, so the replicas took it for another log's. `restore` would also have ignored their proposals.

**Fix.** A replica accepts a fence that directly follows its manifest. `restore` takes the proposals of the [later branch](proposals-of-a-new-branch.md).

**Rejected, not built.** A manifest after each restart leaves a window, which a slow store widens.

**Test.** `FencedLogTest.restartedIdleSourceArchivesWhatItHasAcknowledged`.
