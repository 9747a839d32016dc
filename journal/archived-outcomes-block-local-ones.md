# Fetches of archived outcomes blocked those of local ones

**Found by** a model's reading of `OutcomeAudit`. It was reproduced in the simulator, with a stub node that sends an audit's requests, not on real processes.

**How it showed.** While a replica's archive hung, 70 requests for an archived position, at the audit's interval of 0.5 s, ended its answers about local positions.

**Cause.** The two kinds of lookup had separate queues, but shared `OutcomeServer`'s limit of 64. A request with both kinds also waited in the archive's queue as a whole.

**Fix.** The server splits each request at the history's local position, and limits the two kinds separately.

**Cost.** Up to 128 lookups instead of 64, and a second reply to a request with both kinds.

**Test.** `HungArchiveTest.fetchesOfArchivedOutcomesDelayNoLocalOutcome`.
