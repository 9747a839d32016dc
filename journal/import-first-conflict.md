# A large import did not report its first conflict

**Found by** a model's independent reading of the clients, and confirmed by the test below.

**Symptom.** With conflicts on lines 5,002 and 9,002 of 66,001, the error did not name the first.

**Cause.** Above 65,536 rows, blocks are sent out of file order, and the first result to arrive was reported.

**Fix.** The conflict with the lowest line number is reported.

**Cost.** None.

**Test.** `ClientCommandsTest.importOfALargeFileReportsItsFirstConflict`.
