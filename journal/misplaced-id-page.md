# A page of another id run made retries commit again

**Found by** a model's independent test of the core. With the first pages of one run written over another, 317 of 2,000 acknowledged ids were `not_found`, and their retries committed again.

**Cause.** A page's fingerprint came from the run's entry count and range of positions, which equally large runs of one partition share.

**Fix.** The fingerprint includes a random number for a run, and the ledger for a sealed partition. A merge whose sources yield another entry count now reports corruption,
in place of stopping the node. Files of format version 2 keep their fingerprints until a merge replaces them.

**Cost.** Four bytes for each layout, in format version 3.

**Test.** `IdFileDamageTest.aRunWithTheContentOfAnEquallyLargeOneIsDetected`.

**Still open.** Two equally large runs of format version 2 can still be confused, which only rewriting them would end; that was not tried. `Version2IdsTest.aPageOfAnEquallyLargeRunHidesNoId` is expected to fail.
