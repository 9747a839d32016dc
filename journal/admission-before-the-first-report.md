# A starting gateway admitted without a heap credit

**Found by** a model's independent test of the [heap credits](expired-window-voids-heap-credit.md).

**Symptom.** With EUR lost and the relays paused, a restarted gateway admitted up to 26,000 dependent transfers instead of 4,800. USD halted until EUR returned.

**Cause.** An unknown credit is unlimited, for replicas of the previous release. It was also the state before any report.

**Fix.** Transfers wait for the gateway's first report, as account openings already did.

**Test.** `LostLedgerBacklogTest.dependentDebitsBeforeAGatewaysFirstReportFitTheHeap` fails without the fix.
