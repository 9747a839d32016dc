# The runbook for a change of `archive_url` stopped after the first zone

**Found by** a model testing the operator's tools.

**Symptom.** After zone 0 restarted with an empty store, its replicas reported that they need the previous archive. The runbook said to wait for the end of that problem, which never came.

**Cause.** A replica releases the previous store only once two zones have read a root in the new one. That is right, and the runbook did not list the problem.

**Fix.** The runbook lists it, and the warning about unconfirmed segments. The finder also saw, once each, `restore` fail while the nodes used different stores; that was not examined.

**Test.** `ArchiveUrlChangeTest.rollingRestartReportsOnlyTheProblemsThatItsRunbookQuotes` restarts zone by zone, and fails with the old text.
