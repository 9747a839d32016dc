# A new store recorded a restore's copy as complete without its objects

**Found by** a model's independent test of the archive, on real processes. It was a regression of [an earlier fix](restore-source-in-a-new-store.md), and was never released.

**How it showed.** `archive_url` changed by a rolling restart while `restore` was still copying older history to the previous store. `restore` ended before the last replica restarted.
`status` then printed `no problems`, and `restore --resume` copied nothing. The new store lacked the inherited segments and id files, and 0 of 400 old retries got a result.

**Cause.** While the new store's `cluster/restore-source` has `isCopied=false`, its reads fall back on the old archive, so the replicas find no inherited object missing.
The last replica then replaced that record with the previous store's, which had `isCopied=true`. That ended the fallback for every ledger.

**Fix.** A replica only creates the record, atomically and before it lists any object. If it creates `true`, the previous store was complete before any replica's listing, and no fallback hides a missing object.
If the record is `false`, `status` warns until `restore --resume` has copied the objects to the new store.

**Rejected, by reading.** A copy without the fallback is not enough: the flag covers all ledgers, and another ledger's replicas may have ended their copies earlier. A revert would bring back the false warning.

**Cost.** Such a change needs a `restore --resume`, and the old archive until then. The first `restore` does not notice the change, so its last message is true only of the previous store; [recovery](../docs/recovery.md) says so.

**Test.** `RestoredBackupTest.copyThatEndsDuringAStoreChangeIsNotCompleteInTheNewStore`. Its first version failed with the fix too, because the simulated new store lacked the fallback that a real one has.
