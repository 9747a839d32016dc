# The revoked first admin token read all data after the sequencers lost their disks

**Found by** a model's independent test of the clients, on real processes.

**How it showed.** All sequencers returned on empty disks. The log halted, but the revoked token of `admin_token_hash` read balances, totals and the log.

**Cause.** A new log creates that token. The check for [lost revocations](rolled-back-revocation.md) compared only tables of the same log id, so the sequencers renewed the gateways' leases.

**Fix.** A sequencer renews no lease until a ledger node has reported, nor while a replica or the archive is ahead of its log. Comparing the tables of other log ids was rejected by reasoning: it needs an archive, and would end the reads of a healthy cluster that is given a wrong one.

That alone began a new cluster's first leases up to 200 ms after it was ready, which `TokenLeaseTest` showed. A sequencer therefore answers the last check again once it can confirm it.

A model's test of that fix found a gap: without an archive, one ledger node on an empty disk agreed with the new log, and the token read balances again.
A new log now needs reports from two zones, as the admission of operations already did. The first attempt tested for position 0, but the ledgers' creations take positions. The second covered only leases, so fresh reads of the new log still answered.
The third also took a restored log with no later operation for new, and a model's test showed that its lone replica then answered no read. A restored cluster has an archive, and needs no such rule.
Emptied ledger nodes in two zones still pass for a new cluster, because the running nodes then have the disks of one.

**Limits.** The token can still read status and metrics, without state hashes, and create tokens in the new log, which can do no more. It is the only token that the new log knows, and the operator needs the status.

**Cost.** Reads with `min_position` end with the lease for every token while the log is known to have lost operations.

**Test.** `EmptySequencersTest.revokedFirstTokenReadsNoBalance` and `RestoredBackupTest.loneReplicaServesReadsBeforeTheFirstNewOperation`.
