# Two restores of one source assigned the same token ids

**Found by** a model reading the code.

**How it showed.** Each restore skipped exactly 10^9 ids. If a restored cluster was abandoned and its source restored again, the new tokens got the ids of the abandoned ones, so repeating a revocation by id would end another principal's token.

**Fix.** The restore also skips a 44-bit offset that it derives from the new cluster's random id.

**Rejected, not built.** An offset from the clock: two machines' clocks can differ. The highest id of the earlier restores: a rehearsal's store is unknown.

**Cost.** The ids of new tokens have up to 14 digits after a restore, not 10.

**Test.** `RestoreCommandTest.twoRestoresOfOneSourceAssignDifferentTokenIds`.
