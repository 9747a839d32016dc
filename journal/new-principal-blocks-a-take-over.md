# A new principal's transfer ends a take-over early (open)

**Found by** a model testing the restore.

**How it showed.** With a slow store, a new principal paid just before the fence, and 100 transfers followed. `restore --take-over` got every upload, stopped before all 101, and advised another attempt, which failed in the same way.

**Cause.** A fenced log publishes no further manifest, and its acknowledgement has neither tokens nor layout. `PrefixCheck` ends the position at a principal that the manifest lacks. By the code, a ledger added just before the fence does the same.

**Done.** `restore` prints the cause, and says that another attempt cannot help once all uploads have arrived (`RestoreCommandTest.unknownPrincipalIsNamedWithoutAdviceToRetry`).

**Open.** Those transfers cannot be restored. The fix, not yet attempted, is an acknowledgement with the token table and the layout. `FencedLogTest.lastTransferOfANewPrincipalIsRestored` is expected to fail.
