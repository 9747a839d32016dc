# A ledger that returns during an archive outage waits for archived outcomes

**Open.**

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

**Fix.** None was tried. A replica could keep a segment until the other ledgers of its transfers have synced their outcomes. That needs a bound, or a lost ledger would fill the healthy ledgers' disks.

**Test.** `ReturnedLedgerTest.freshTransferCommitsDuringAnArchiveOutage` is an expected failure. The class's other tests are the three controls.
