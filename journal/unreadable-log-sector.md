# An unreadable sector stopped a sequencer at every start

**Found by** a model's independent test of disk faults, with a library that fails the reads of one sector.

**Cause.** The log handled invalid bytes, but a failed read was fatal, and each start reads every segment.

**Fix.** A failed read marks the segment as damaged. Recovery and repair read such a file again by pages, and overwrite each unreadable page with zeros,
because a later write of a part of that page would have to read it. The existing repairs then apply. The `term` file is read in the same way.

**Cost.** None without a failed read.

**Tests.** `LogRepairTest.unreadableSectorIsRepairedWhileRunning` and `startsWithUnreadableSectors`.
