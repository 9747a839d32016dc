# Failed reads made the sequencers replace an intact `store-id`

**Found by** a model testing the restore, with injected `EIO`.

**How it showed.** Every read of a `file:` archive failed for 3 s. The store then had another id.

**Cause.** A failed read counts as damage, and `StoreId.readOrCreate` replaces a damaged id.

**Fix.** It first writes, reads and deletes `store-id.probe`, and reports an outage if that read fails. Then it reads the id again. Repeated reads alone do not outlast 3 s, and never replacing an unreadable id would leave a bad sector unrepaired.

**Cost.** Four more calls before a damaged id is replaced. Reads that fail at random can still cause a replacement, if all nine of the id fail and the probe's succeeds.

**Test.** `StoreIdTest`.
