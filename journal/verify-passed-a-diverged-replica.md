# Under load, verify passed a diverged replica

**Found by** a model's independent test of the operator's tools, from an earlier lead. `verify` exited 0 under load, and listed two wrong balances without it.

**Cause.** It compared the replicas at the position from before its replay. A replica answered an old position from the archive's checkpoint, even if the query named its node.

**Fix.** A named node always starts at its own accounts, and undoes the later operations, from the archive if necessary. Old positions use the queues for the archive, so they do not delay local
queries. Any reader can name a node, so it refuses a position that is over 2^28 positions old. To keep that distance short, `verify` follows the log while each round halves its lag,
and compares the replicas before it checks the ids. A [first attempt](account-page-heap.md) only raised the threshold to 16 checkpoint intervals, after which the comparison was again skipped silently.

**Cost.** A query that names a node takes time in proportion to its position's age, and the oldest are now refused.

**Measured.** The reproducer, with the checkpoint's chain checksum recomputed: `verify` exits 1 under load, and lists both accounts.

**Tests.** `DivergedReplicaTest.namedNodeAnswersFromItsOwnAccountsAtAnOldPosition`; `QueryAnswersTest.aNamedNodeAnswersFromItsOwnAccountsAfterManyCheckpoints`.
