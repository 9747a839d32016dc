# Openings were forbidden while an emptied node loaded a snapshot

**Found by** a model's independent test of the memory limits. Openings were `forbidden` at 72% of the accounts' heap, for 0.7 s in each rebuild.

**Cause.** The node reserved the snapshot's accounts, so its other ledger reported fewer free ones. The loading replica reports no count, so relays subtracted them again.

**Fix.** The reservation is removed with [the node's own limit](account-limit-stopped-upgrades.md). A node counts the accounts once their replica can report them.

**Test.** `AbsentCopyHeapTest.openingsCommitWhileAnEmptiedNodeLoadsSnapshots`. Three drafts with a shorter disk delay passed without the fix.
A fourth failed with it, because its five rebuilds opened 8,600 accounts where about 8,200 fit. The finder's script holds: all 544 openings commit during three rebuilds.
