# A rolled-back segment gave a wrong balance

**Found by** a model's reading of the history, and then shown by a unit test: a read returned 999,912 instead of 1,000,000. It was not run on real processes.

**Cause.** A replica that is ahead of a read's position undoes the later operations from its history, and took an undecided record to have had no effect. While one operation is stalled,
the outcomes of later ones are rewritten into their unsealed segments and leave the memory. If such a file returns to its earlier content, those commits look undecided. The scanner's own check
covers only the records through the decided position, which the stall holds back.

**Fix.** The correction is refused if an undecided record could change one of the requested accounts. The gateway repeats the read.

**Cost.** A transfer that is certain to be rejected, but has no final code yet, also makes such a read repeat. A read through the replica's own relay needs no correction.

**Test.** `CorrectedReadTest.rolledBackSegmentGivesNoBalance`.
