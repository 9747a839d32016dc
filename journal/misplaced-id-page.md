# A page of another id run made retries commit again

**Found by** a model's independent test of the core. With the first pages of one run written over another, 317 of 2,000 acknowledged ids were `not_found`, and their retries committed again.

**Cause.** A page's fingerprint came from the run's entry count and range of positions, which equally large runs of one partition share.

**Fix.** The fingerprint includes a random number for a run, and the ledger for a sealed partition. A merge whose sources yield another entry count now reports corruption,
in place of stopping the node.

**Cost.** Four bytes for each layout, in format version 3.

**Test.** `IdFileDamageTest.aRunWithTheContentOfAnEquallyLargeOneIsDetected`.

## Files of format version 2

Their pages still passed in an equally large file. In unit tests a repeat was then fresh, with a run of the same ledger, a run of a ledger that shared all transfers but one, and another
ledger's sealed partition.

**Fix.** A match is always confirmed by its record, so only a miss needs the file's identity.

- `Version2RunVerifier` compares every entry of the runs with the history, in the background. Until it has finished, a miss within their intervals waits, or takes a sibling's result,
  and the replica is not ready. The runs are then rewritten with a file id. A replica that receives such runs in a snapshot verifies them too.
- A miss in a sealed partition reads the file once, compares it with the hash in its name, and caches each page's checksum for later misses.

**Rejected, by reasoning.** Rewriting alone would give a misplaced page a valid identity. Sampling one record of each page is far cheaper, but passes the page of a ledger that shares that transfer,
and every page of the same ledger.

**Cost.** The upgrade reads the records of all unordered ids and open partitions once, also from the archive, and rewrites their runs. A run without the disk space for that is verified
at each start. The first miss in a partition reads all of it, and so does one after the cache, of up to 8 MiB, has dropped it.

**Tests.** In `Version2IdsTest`, `aPageOfAnEquallyLargeRunHidesNoId`, `verifiedRunIsRewrittenAndNotVerifiedAgain` and the three whose names end in `MakesNoRepeatFresh`.

## Between verification and rewrite

A page could still be misplaced after a run's verification and before its rewrite, which waits for disk space.

**Fix.** `RepeatablePageReader` keeps a checksum from the first read of each page, and compares every later read with it. The filter, searches and merges therefore get what the verifier got.
Above 3% of the filter's budget, or 64 KiB, adjacent pages share a checksum and are read together.

**Wrong guess.** Checksums in the heap were first rejected because they would grow with the ledger's age. Sharing them bounds that, and needs no side file on a full disk.

**Cost.** Until the rewrite: 4 bytes for each KiB of a run up to that limit, and a copy and a CRC for each read.

**Tests.** `pageMisplacedBetweenVerificationAndRewriteHidesNoId` and `changedPageIsDetectedWithAnyGroupSize`.
