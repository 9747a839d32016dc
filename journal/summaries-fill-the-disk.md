# Statements filled the disks with summaries

**Found by** a model's independent test of storage. A few statements took three nearly full disks to zero bytes, and every replica exited.

**Cause.** A statement stored a summary for each segment whatever the free space, a failed write was fatal, and nothing deleted summaries.

**Fix.** A summary is stored only while three times the reserve and a segment are free. Otherwise, or if the write fails, the statement scans the segment for its
one account. Below twice the reserve a replica deletes its summaries, also after a start.

**Cost.** Near the reserve, each statement reads whole segments, four for a page.

**Test.** `QueryAnswersTest.summariesAreDeletedAndNotWrittenNearTheDiskReserve`.
