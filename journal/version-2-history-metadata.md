# Another ledger's base or catalog of format version 2 passed at a common boundary

**Found by** a model's reading of [the earlier fix](misplaced-catalog-block.md), and of its conversion after a crash.

**How it showed.** Ledgers that share their transfers can end a segment at the same position. In unit tests, another ledger's `base` then made a start delete a segment
that was not archived, and its catalog entries made searches fail or return a wrong range. After an interrupted conversion, the older entries stayed invalid for good.

**Cause.** Neither file names its ledger, and both were accepted if one boundary matched. The conversion stopped at the first entry that it had converted already.

**Fix.** A snapshot never has a segment that its `base` omits, unless a backfill has added it. A `base` that omits an existing segment is therefore damage.
The catalog is no longer converted. An old entry only guides a binary search. The footer of the result then confirms it and its predecessor's end, or the search is repeated
over the footers. If an old entry and its footer differ, the adjacent footers decide which one is misplaced.

**Rejected, by reasoning.** Converting only the entries that a local footer confirms would make each search in the archive depend on about log n objects, so one lost object would hide many.
Ignoring such a `base` would save a rebuild, but its own replica's `base` may have been overwritten by it.

**Cost.** The first use of each segment of format version 2 reads its footer, from the archive if it is not local.

**Tests.** In `MisplacedMetadataTest`: `version2BaseOfALedgerWithAnEqualBoundaryDeletesNoSegment`, `version2CatalogBlockWithEqualOuterBoundariesGivesNoWrongResult`,
`partlyConvertedCatalogNeedsNoOtherFooters` and `segmentOfAnotherLedgerIsDamagedUnderAVersion2Catalog`.
