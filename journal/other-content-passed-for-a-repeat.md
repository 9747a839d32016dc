# `submit` took a line with a reused id for a repeat

**Found by** a model's reading of the code, and then shown by a unit test.

**How it showed.** After line 1 was refused as `overloaded`, a later line with its id and another amount was sent. It could take the id, and its result let the following lines
go ahead without the effect of line 1.

**Cause.** `UnfinishedLines` recognized a repeat by its id and ledgers alone.

**Fix.** It compares a digest of the whole transfer. Digests are computed only while some line is unfinished.

**Test.** `UnfinishedLinesTest.lineWithTheSameIdAndOtherContentIsNoRepeat` failed before the fix.
