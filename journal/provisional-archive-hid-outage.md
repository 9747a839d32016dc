# A provisional archive hid an outage

**Found by** a model's independent test of the fix for [an unmounted archive](unmounted-archive.md).

**How it showed.** Retries of archived random ids were sequenced 15 s after an unmount. A dependent transfer and reads then timed out until the mount.

**Cause.** The id index's probe succeeded in the provisional store, which lacks every older object.

**Fix.** `IdArchive.isReachable` also requires a permanent store.

**Cost.** A replaced store counts as an outage until it is confirmed, even if its objects were copied back.

**Test.** `OldRetryTest.retryOfASealedIdWithAProvisionalArchiveStallsNoFreshTransfer`.
