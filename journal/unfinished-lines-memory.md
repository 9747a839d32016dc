# `submit` kept every line after an unfinished one

**Found by** a model's independent reading of the clients.

**Symptom.** By reading, one timeout early in a large file made the memory grow with the rest of the file.

**Cause.** Each later line on that ledger is refused, and was remembered so that a repeat could take its turn.

**Fix.** It remembers 100,000 lines. Above that it keeps only the first dropped line of each ledger, which no later line may pass.

**Cost.** An open pipe with more unfinished lines needs a new command.

**Test.** `UnfinishedLinesTest.linesAboveTheLimitAreDroppedAndStillNotOvertaken`.
