# Accounts that were opened while the standby was down exhausted its heap

**Found by** a model's independent test of the core. With 128 MiB heaps and the standby down, 3.6 million openings on four ledgers committed. The standby then exited at every start.

**Cause.** Relays took the free account count only from live copies. A node checked its heap before loading or executing accounts only as the target of a move.

**Fix.** A report ends with the replica's account count. A relay keeps each node's last counts (`AccountLimits`), and subtracts the growth of its ledgers until it serves again.
A node also reserves a checkpoint's accounts before it loads them, and stops a replica whose openings exceed the limit. That limit is 10% of the heap above the one for admission,
so that the openings which stale reports let through stop no replica.

**Rejected.** A leaf serves only some of a node's ledgers. Giving it that fraction of the free accounts would protect the node, but would forbid openings during any large rebuild.
The estimate is an upper bound instead.

**Measured.** The script holds at 128 and 160 MiB, where 1,027,604 and 1,474,996 openings commit. With all relays restarted first, all 3.6 million commit; the standby then keeps running,
and names the three ledgers that it cannot load.

**Cost.** A node that is down limits openings as it did when it ran, until it returns or its ledgers move. A node whose heap was lowered, or whose `id_memory_percent` was raised, beyond
the second limit no longer loads, even if its id filters are still small. Each slice costs a comparison, and each report a varint.

**Partly undone.** The node's own limit [stopped upgraded clusters](account-limit-stopped-upgrades.md), and is removed with its cost. The relays' limit remains.

**Still open.** Relays keep the counts in memory, and a leaf sees only its ledgers' growth. A copy that reports but has stopped executing does not limit the total either, which `StoppedCopyTest` requires.
In these cases the node can exit at each start, until it has a larger heap.

**Test.** `AbsentCopyHeapTest`.
