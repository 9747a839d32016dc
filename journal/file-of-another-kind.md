# A file with the content of another kind stopped the node

**Found by** a model's test of [misplaced files](files-of-another-ledger.md), in the simulator.

**How it showed.** With a segment's content in its journal, a node stopped at every start with an unknown format version, although its siblings were intact.
Unit tests showed the same for a checkpoint, and other uncaught exceptions for `base` and `backfill`.

**Cause.** All files share one framing, so another kind's first block has a valid checksum. Its first byte was taken for the version.

**Fix.** The version of a journal or a checkpoint counts only if the rest of the block has that kind's structure. Anything else is damage, as is a `base`, `backfill` or marks file that does not parse.
So is a footer with another version, because the journal has established the history's.

**Rejected, by reasoning.** Checking only that the segment size is a power of two passes a segment whose first position is one.

**Cost.** A future journal with another structure would count as damaged. The data directory's marker refuses a newer format before any journal is read.

**Tests.** `ReplicaDamageTest.journalWithASegmentsContentStopsNoNode`; in `MisplacedMetadataTest`, `contentOfAnotherKindOfFileIsDamage` and `checkpointWithTheContentOfAHistoryFileIsDamage`.
