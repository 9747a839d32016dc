# Heap credits made an idle cluster refuse part of a request

**Found by** a model's independent test of [the limit on waiting work](waiting-work-admission.md), which had introduced it. No release has the bug.

**How it showed.** With 40 ledgers on two nodes a zone, 256 MiB heaps and three gateways, one request of 10,000 FX transfers took 2.3 s, and 847 to 4,756 of them were
refused as `overloaded`. The previous release took 0.3 to 0.7 s and refused none.

**Cause.** A node divided its credit among all of its ledgers, and each gateway took an equal part, used or not. That left about 100 operations for each round trip. The queue's
2 s ran out although it advanced and no ledger had a backlog.

**Fix.** All parts are in the gateway, and no message changed.

1. A ledger keeps half of its credit, and the other halves form a pool for the node's ledgers. Their sum, which bounds the heap, is the same.
2. A short queue that only credit holds counts its 2 s from its last advance. Half of the timeout still limits the wait.
3. A chunk's charges end with its last outcome, unless one of its operations timed out. Before, wide transfers kept theirs until the next report: 4,000 of 48 legs took
   551 ms in the simulator, and now take 112 to 123 ms.

| Rejected, by reasoning | Why |
|---|---|
| Reporting the node's whole credit for each ledger | A lost ledger stalls many of them at once. |
| Pooling all of it | A burst on one ledger would hold the others on its node. |
| Scaling the window's cost by the largest ratio of bytes to cost | The window frees a mean cost for each outcome, so narrow transfers would free the charges of wide ones that wait. |
| Using an idle gateway's part | It can start at any time, so the gateways would need leases. |

**Cost.** An operation on a ledger that uses the pool sums the usage of its nodes' ledgers.

The credit still bounds the operations in flight, like the window, so a request that needs more round trips than fit in half of its timeout is an overload.

**Tests.** `NeedlessRefusalTest` has a case for each part, which failed before it. `HeapCreditPoolsTest` checks the sum.
In the first run of the process test after the fix,
on a busy machine, each warm request took 0.8 to 0.9 s, and none was refused.
