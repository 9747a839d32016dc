# A ledger that returns during an archive outage waits for archived outcomes

**Fixed**, unless the other ledger's replicas restart too.

**Found by** a model's independent test of the memory limits, on real processes.

**How it showed.** All three EUR replicas were killed under FX load. USD continued, and deleted its local segments of those transfers. Then the relays restarted, the archive went offline, and EUR returned. Every node was ready, but 9 to 14 of 20 fresh EUR transfers timed out, in 2 of 3 runs. They finished when the archive returned. No older build was run.

**Cause.** The crash loses the FX outcomes that EUR has not synced, so EUR asks USD for them. USD deletes a local segment whether or not the other ledgers have synced its outcomes, so its `OutcomeServer` must read the archive. The FX transfers stay undecided on EUR, and so does a fresh transfer that depends on them.

The simulator confirms this with one FX transfer, and one EUR transfer that spends its proceeds:

| Case | The fresh transfer |
|---|---|
| All the faults | Waits for the 30 s observed, and commits when the archive returns |
| The archive stays online | Commits |
| USD keeps its local segments | Commits |
| EUR syncs the outcome before the crash | Commits |

**Fix.** When a replica deletes a segment that some ledger has not archived yet, it keeps the outcomes that it shares with each other ledger in memory: the last 10 s for each (`RetainedOutcomes`). A lost ledger's stay, because no later ones follow.
Keeping the segment instead would pin every later one, since deletion removes a prefix. Digests for these transfers would cost ordered ids 20 B each for good.

**Test.** `ReturnedLedgerTest.freshTransferCommitsDuringAnArchiveOutage` failed before.  Three more are the controls, and the case in which the other ledger restarts is expected to fail.
