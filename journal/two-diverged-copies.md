# Two differently diverged copies were never rebuilt

**Found by** a model's reading of `LedgerMonitor`, and then shown in the simulator with three replicas and a standby.

**Cause.** A relay told a replica to rebuild only if all the others agreed with each other.

**Fix.** If more copies share one hash than any other hash, all the others rebuild. A replica that reports no hashes, as during a rebuild, also loses the votes of its earlier state.

The same reading suspected a lasting tie of two against two. Hashes arrive one at a time, so the first three decide. Two confirmed copies with the same error are two faults in one group,
which no vote of four can tolerate.

**Cost.** None.

**Test.** `DivergencePropagationTest.twoEqualCopiesOutvoteTwoThatDifferFromEachOther`.
