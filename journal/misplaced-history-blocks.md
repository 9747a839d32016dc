# Another segment's summary or block made a statement omit transfers

**Found by** a model's independent test of disk faults. With one summary, or one record block, replaced by another segment's, a statement
had 1,671 of its 2,000 entries, and the scrub noticed nothing.

**Cause.** A block's checksum binds it to its offset, but not to its file.

**Fix.** Every block of a summary starts with the ledger and the segment's range, and a summary with another is built again. Every read of a
record block, which includes the scrub and the check before an upload, compares its first and last position with the segment's index. The first alone would
pass a block of another ledger from the same time. Mixing the file's identity into the checksum was rejected, because archived segments cannot be rewritten.

**Cost.** A read decodes a block's positions twice. Summaries of format version 2 name no segment, so the first statement that needs one builds it again, also from the archive.

**Tests.** `SegmentTest`, `QueryAnswersTest.summariesOfOtherSegmentsAreRebuilt`.
