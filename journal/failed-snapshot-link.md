# A failed hard link stopped a snapshot's source

**Found by** a model's reading of `SnapshotSegment`, and shown in a unit test.

**How it showed.** A snapshot of a segment without some outcomes threw `UncheckedIOException` if its link could not be created, which stops a node.

**Cause.** The link was treated like a write of data. On a file system without hard links, each request of a sibling would stop the source again.

**Fix.** The failure ends only that snapshot, like an unreadable file. The sibling takes another source, or executes the history.

**Test.** `SnapshotSegmentTest.failedLinkEndsOnlyItsSnapshot`.
