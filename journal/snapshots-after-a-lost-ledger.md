# Healthy ledgers deleted the snapshots that a restore needed

**Found by** a model's independent test of the operator's tools.

**How it showed.** After EUR was lost, `restore --defer-copy` rewrote all of USD's history before the cluster could start.

**Cause.** Each ledger kept its newest two snapshots, but a stopped ledger holds the restorable position back.

**Fix.** A ledger also keeps its newest snapshot before that position, which it estimates from the state and the names of all ledgers' tails.

**Cost.** At most one more snapshot for each ledger, and one listing of each ledger's tails for each snapshot.

**Tests.** `RestoredBackupTest.snapshotBeforeALostLedgersEndIsKept`.
