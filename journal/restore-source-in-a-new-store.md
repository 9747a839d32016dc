# A restored cluster forgot its old archive in a new store

**Found by** a model's independent test of the operator's tools, and shown in the simulator.

**How it showed.** After `archive_url` changed to an empty store, `status` warned for good that the cluster may still need the old archive. If it did need it, the nodes no longer knew its URL.

**Cause.** The replicas copied their segments and id files from the previous store, but not `cluster/restore-source`, and a restarted sequencer has no copy from which to repair it.

**Fix.** Each replica of a restored cluster copies that record before its own objects, unless the new store has one. The first version also replaced an older record, which [lost history](restore-ends-during-a-store-change.md).

**Limit.** If the previous store is gone, the warning stays until the operator puts the object back.

**Test.** `RestoredBackupTest.newStoreKeepsTheStateOfTheRestoresCopy`.

## Problems while `archive_url` is first set

The same test saw problems between the zones of such a rolling restart. In the simulator, the only one is that of the nodes without the setting, and it ends with the last zone.
It is true, but the runbook said to wait for `no problems`, so the runbook now names the exception.
