# Colliding account numbers stalled a node

**Found by** a model's independent test of limits. An admin of one ledger opened 130,000 accounts whose hashes shared their leading bits, and
another ledger on the same nodes stopped for up to 30 s.

**Cause.** Both placement hashes were public. At the directory's greatest depth one segment grew without limit, and its rebuilds were quadratic.

**Fix.** The mixed hash of a clustered segment is SipHash with the cluster's secret. That alone would leave one huge segment, which a scan or rebuild
handles in one step. So when a segment cannot be split any further, its accounts move under the keyed hash. The first version [rebuilt the whole table](account-table-rebuild-pause.md).
A key drawn by each process would have made simulations irreproducible. Always using the keyed hash would lose the nearly collision-free placement of consecutive numbers.

Splitting down to the greatest depth first let 5,600 accounts grow a ledger's directory to 2^18 entries, which is 5 MiB outside the heap budget. The depth is now limited to 12,
or to 4 more than evenly spread accounts need (`AccountTableTest.collidingNumbersKeepTheDirectorySmall`).

**Cost.** A lookup in a clustered segment costs one SipHash call. Chosen numbers can still cause probes through one segment of about 8,500 slots.

**Test.** `AccountTableTest.numbersWithOneFibonacciPrefixAreSpreadOverSmallSegments`. The model test with overlapping snapshots covers the rebuild.
