# A spare never becomes ready once the sequencers that it knows are gone

**Found by** a model testing repair on real processes.

**Symptom.** A spare was stopped while all three sequencers were replaced. After its start it refused their connections, and waited for the old ones.

**Cause.** `IdleNode` connects only to the voters of its own layout, and `LinkHandler.authenticatePeer` refuses a node that this layout lacks.

**Open.** No fix was tried. The spare could fetch the layout from the other nodes that it knows.

**Test.** `StalledRecoveryTest.spareBecomesReadyAfterAllSequencersWereReplaced` is an expected failure. Its control replaces two. The simulator has no TLS and hid the bug, so the test blocks the new sequencers until the spare knows them. A fix in the authentication would need another test.
