# The migration from 1.0.0 refused a late retry of a rejected transfer

**Found by** a model's independent test of the upgrade, on real processes. No release had the bug.

**Symptom.** On 1.0.0, a rejected FX transfer was retried 400,000 transfers later. After the upgrade, every copy of one ledger reported an outcome conflict at the retry and tried to rebuild. The log had dropped its first segment, so the ledger stayed down.

**Cause.** [An earlier fix](chain-continued-across-a-gap.md) compares a stored rejection with the replica's own check of the leg that it names. Format version 1 stores a repeat as its original's outcome with the duplicate flag. While the repeat's id check was pending, the comparison took the original's failed leg for the repeat's. An immediate retry finds its id in memory and never reaches the comparison.

**Fix.** `Rank.findFailedRank`, which all three comparisons use, names no check for a duplicate. It has no cost.

**Test.** `DependencyGraphTest.storedRepeatOfARejectionWaitsForItsIdCheck` covers rejections by an own leg, another ledger's leg and a condition.
