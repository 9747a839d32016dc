# The revoked first admin token read all data after the sequencers lost their disks

**Found by** a model's independent test of the clients, on real processes.

**How it showed.** All sequencers returned on empty disks. The log halted, but the revoked token of `admin_token_hash` read balances, totals and the log.

**Cause.** A new log creates that token. The check for [lost revocations](rolled-back-revocation.md) compared only tables of the same log id, so the sequencers renewed the gateways' leases.

**Fix.** A sequencer renews no lease until a ledger node has reported, nor while a replica or the archive is ahead of its log. Comparing the tables of other log ids was rejected by reasoning: it needs an archive, and would end the reads of a healthy cluster that is given a wrong one.

That alone began a new cluster's first leases up to 200 ms after it was ready, which `TokenLeaseTest` showed. A sequencer therefore answers the last check again once it can confirm it.

**Limits.** The token can still read status and metrics, without state hashes. It is the only token that the new log knows, and the operator needs the status.

**Cost.** Reads with `min_position` end with the lease for every token while the log is known to have lost operations.

**Test.** `EmptySequencersTest.revokedFirstTokenReadsNoBalance`.
