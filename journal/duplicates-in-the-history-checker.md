# The history checker accepted false duplicates

**Found by.** A model's independent review of the tests' history.

**How it showed.** No `duplicate` result needed a log entry, and with the Java client none needed a second attempt either.

**Cause.** Since `8377b53` a gateway answers some old retries by a lookup, with no log entry. That commit dropped the requirement for all
duplicates. Its replacement was skipped with the Java client, whose resends the history did not record.

**Fix.** Both checks now run in every simulation:

- The duplicates without a log entry may not outnumber those that the gateways' lookups found, crashed and removed gateways included. In a
  run without lookups that is the original rule.
- A duplicate needs another attempt that was not refused. `ResendObserver` finds the Java client's in its frames.

**Rejected.** The original rule unchanged contradicts the documented lookups. An age limit does too: a connection that resends many
operations has even its newest ids looked up.

**Wrong guess.** The observer first forgot an operation at its first outcome, and a few seeds in thousands then failed. The client ignores an
outcome from its previous gateway that arrives between two attempts, and resends the operation.

**Limit.** The first check compares totals, so each lookup whose answer was lost can hide one missing entry.

**Tests.** `HistoryCheckerTest.detectsDuplicateWithoutALogEntryOrALookup` and `detectsDuplicateOfAnOperationThatTheLibrarySentOnce`.
The product needed no change, so there is no cost.
