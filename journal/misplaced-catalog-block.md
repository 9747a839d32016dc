# Another ledger's catalog block gave wrong statements and cut-offs

**Found by** a model's independent test of disk faults, on real processes. The same model found the case of `base` by reading.

**How it showed.** The first 4 KiB of USD's `catalog` were replaced by EUR's, for segments that were only archived. A statement omitted 12,416 transfers, and a read at a
time was 10,056 positions late. The replica was ready, and snapshots passed the block to both siblings.

**Cause.** A catalog entry named no ledger, and a start checked only the last one. Wrong entries led the binary search to a later, valid entry, which passed every check.
`base` and `backfill` named no ledger either. In a unit test another ledger's `base` was accepted; a start then removes the last segment that it claims to be archived.

**Fix.** An entry's checksum now covers the ledger's name, so another ledger's entry is invalid and is read from its footer again. A snapshot or a restore may still copy the bytes,
but no receiver uses them. The first start converts the entries of format version 2, from the last one back, while each joins the next. A search also checks that its result
joins the preceding entry or holds the position, because a lost entry can be read again from a misplaced segment. Each block of `base` and `backfill` ends with its ledger.
Those of format version 2 do not, so the omitted prefix must also agree with the catalog, or else with a local footer.

**Rejected, untried.** Checking only that a search's result joins its neighbor accepts a result inside the misplaced block, whose entries join each other. Dropping the
catalog of format version 2 would make reads at a recent time depend on the archive after an upgrade.

**Cost.** A search by time reads one more entry. `base` and `backfill` grow by about 12 bytes a block.

**Test.** `MisplacedMetadataTest`.

[A later fix](version-2-history-metadata.md) replaced the conversion, which accepted another ledger's entries at a common boundary.
