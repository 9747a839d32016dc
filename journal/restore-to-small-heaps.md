# `restore` accepted heaps that were too small

**Found by** a model's reading of the restore.

**How it showed.** With fewer ledger nodes or a smaller `heap_mebibytes`, `restore` exited 0 although the accounts exceeded their share of the heap.

**Cause.** Only openings and moves were checked against that share.

**Fix.** If the hosts or the heap settings change and `heap_mebibytes` is set, `restore` counts the accounts in each image, and fails with the heap that a node needs.
Without that setting a heap follows its machine's memory, which the command cannot know, because it contacts no machine.

**Cost.** Such a restore reads its images once more before the cluster can start.

**Test.** `RestoreCommandTest.heapThatIsTooSmallForTheAccountsIsRefused`.
