# A gateway's first read of events gave up after 250 ms

**Found by** a model testing events with a slow archive. The read returned an empty page, although half of its timeout was far away.

**Cause.** A query for history waits only 250 ms on a ledger that may be stuck. A new feed has no answer yet, so its ledger counted as such, and the deadline was fixed at the query's start.

**Fix.** The deadline follows the feed's current state.

**Test.** `OldHistoryTest.firstReadOfEventsWaitsForASlowArchive`.
