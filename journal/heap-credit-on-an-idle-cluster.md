# Heap credits made an idle cluster refuse part of a request

**Found by** a model's independent test of [the limit on waiting work](waiting-work-admission.md), which had introduced it. No release has the bug.

**How it showed.** With 40 ledgers on two nodes a zone, 256 MiB heaps and three gateways, one request of 10,000 FX transfers took 2.3 s, and 847 to 4,756 of them were
refused as `overloaded`. The previous release took 0.3 to 0.7 s and refused none.

**Cause.** A node divided its credit among all of its ledgers, and each gateway took an equal part, used or not. That left about 100 operations for each round trip. The queue's
2 s ran out although it advanced and no ledger had a backlog.

**Fix.** Both parts are in the gateway, and no message changed.

1. A ledger keeps half of its credit, and the other halves form a pool for the node's ledgers. Their sum, which bounds the heap, is the same.
2. A short queue that only credit holds counts its 2 s from its last advance. Half of the timeout still limits the wait.

| Rejected, by reasoning | Why |
|---|---|
| Reporting the node's whole credit for each ledger | A lost ledger stalls many of them at once. |
| Pooling all of it | A burst on one ledger would hold the others on its node. |
| Using an idle gateway's part | It can start at any time, so the gateways would need leases. |

**Cost.** An operation on a ledger that uses the pool sums the usage of its nodes' ledgers.

**What is left.** The credit still limits the rate on a small heap, so a request of wide transfers is partly refused if its round trips take half of its timeout.

**Tests.** `NeedlessRefusalTest` has a case for each part, both of which failed before the fix, and an expected failure for what is left. `HeapCreditPoolsTest` checks the sum.
In the first run of the process test after the fix,
on a busy machine, each warm request took 0.8 to 0.9 s, and none was refused.
