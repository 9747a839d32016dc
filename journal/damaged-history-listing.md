# One damaged listing of a ledger's history blocked `restore`

**Found by** a model's independent test of the operator's tools, on real processes.

**How it showed.** After one flipped bit in a replica's listing of the tails, `restore` asked for consent to a loss that had not happened. After one in its own listing of the segments, it did not end.

**Cause.** A name has no checksum. The replica stored the listed position in `end-position`, which never decreases. `restore` counted down from the listed number, with a request for each.

**Fix.** A replica lists again until the last tail of the chain exists. The search for the last segment tries only listed names, and lists once more if one is unreadable.

**Cost and limits.** One more request for each replica and interval. A position that is already stored stays until `end-position` is deleted.

**The same mistake** was in `ClusterBackup.estimatePosition`, which decides which old snapshot stays during a ledger's outage. In the simulator, one damaged name made it return 118 or 0 in place of 18.
It now takes the higher end of two listings, each of whose last tail exists. That costs three more requests for each ledger and uploaded snapshot. A name that both listings hide still lowers the estimate.

**Tests.** `RestoredBackupTest.damagedListingDoesNotRaiseTheEndPosition`, `damagedListingDoesNotChangeTheEstimatedPosition` and `damagedListingOfTheSegmentsCostsFewRequests`.
