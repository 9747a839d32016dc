# The audit accepted a false duplicate on a first submission

**Found by.** A model's independent review of the tests' history.

**How it showed.** A `duplicate` result passed for an operation that was sent once through the Java client, or as an HTTP account update.
So did two submissions that were both called duplicates.

**Cause.** `38f9985` assumed that the Java client may have resent anything. HTTP updates share its connection number.

**Fix.** A duplicate needs a possible original: a submission of the same content that was neither refused nor called a duplicate, or a
resend that `ResendObserver` saw in the client's frames after an attempt that was not refused.

**Limit.** The audit does not require a log entry for a true repeat, as it did before lookups existed. A killed gateway loses its
count of lookups, so [only the simulator](duplicates-in-the-history-checker.md) checks that.

**Tests.** `CheckersTest.findsADuplicateResultOfALibrarySubmissionThatWasNotResent`, `findsTwoSubmissionsThatAreBothMarkedAsDuplicates` and
`ResendObserverTest`. The product needed no change. The audit's clients decode each result twice; that cost was not measured.
