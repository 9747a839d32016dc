# No ledger could be restored just after `ledger add`

**Found by** a model's test of the documented limits.

**How it showed.** `restore` failed with "the archive has no history of ledger CHF yet", although it had all other ledgers.

**Cause.** The position was the minimum over all ledgers, and nothing else says where a ledger was created.

**Fix.** The restore ends just before the creation, which is the first position at which no earlier ledger has a record, and names the omitted ledgers. The search starts at the
position of the last state without the ledger, which each state carries forward. If that is unknown, or the ledger has a snapshot or a damaged tail, its history may be lost instead, and
`--accept-data-loss` is needed.

**Rejected, not built.** Omitting the ledger at a later position would keep single legs of its transfers.

**Cost.** One number for each ledger at the end of the state, which format version 2 ignores. With that version's state, the search reads the history from position 0.

**Tests.** `ArchivedConfigurationTest.restoreEndsBeforeALedgerThatHasUploadedNothing`.
