# A move retired its source after the target had stopped

**Found by** a model's reading of `LedgerProgress`. It was reproduced in the simulator, not on real processes.

**How it showed.** The target's reports reached only the followers, and then it stopped. A leader that was elected 20 s later retired the source, which left the zone without a running replica.

**Cause.** A report never expired. On an idle ledger, the last one met the new leader's goal at once.

**Fix.** Each goal needs a report that arrived after it was set. A goal counts only for 3 s, so that also bounds the report's age.

**Cost.** A move can end one report, about a second, later. A target can still stop between its last report and the commit of the layout.

**Test.** `MoveSafetyTest.newLeaderKeepsTheSourceOfAStoppedTarget`.
