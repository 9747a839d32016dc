# The leader refuses a ledger with a working majority

**Found by** a model's reading of the log retention, and confirmed in the simulator. Both cases are open, and no fix was attempted.
Each test passes without its trigger.

| Trigger | Cause | Why the small fix is unsafe | Test in `PinnedLogTest` |
|---|---|---|---|
| Only the leader's free disk is between 1 and 1.5 times `log_minimum_free_bytes`, and a ledger fills over two segments between its replicas' reports | The leader refuses the ledgers that pin segments, but transfers leadership only below the reserve. | An unconditional transfer would rotate the leadership whenever a stopped ledger fills all three disks. | `healthyLedgerIsAdmittedWhileOnlyTheLeaderIsNearItsDiskReserve` |
| A move's target and a replica of another zone are down until the log fills its index or disk | A moving zone counts with the lower position of its source and target. | If the source alone counted, a move could retire it while the target lacks dropped records, which would leave one durable copy. | `ledgerWithTwoServingReplicasIsAdmittedDuringAStuckMove` |
