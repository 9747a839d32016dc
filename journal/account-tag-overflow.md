# Waiting wide transfers overflowed the accounts' tags

**Found by** a model reviewing the design, and reproduced by one testing the capacity limits.

**How it showed.** With heaps of 20,000 MiB and EUR paused, about 16,000 waiting payrolls of 1,024 legs made every USD replica exit with `tag=16777216 exceeds 24 bits`, again at each replay.

**Cause.** Each account with an undecided leg takes a tag. The limits counted bytes, operations and stalled checks, and 8% of a large heap holds more legs than there are tags.

**Fix.** `max_undecided_accounts` limits the tags as `max_undecided_operations` limits the operations: saturation at half, and no input above it. It also caps the heap allowance, so that a burst
stays below it. Its default and maximum is 7.5 million, because tags span 1.5 times their number, and a slice of 16 MiB adds up to 3.2 million. It is a setting so that a test can reach it.

The graph's other indexes are ints that follow its legs and its encoding in a checkpoint. A node's budget for undecided operations is now at most 2 GiB, which keeps them in range.

Capping only that budget was rejected: to bound the tags it would have to be under 300 MB, which would limit the operations in flight on every heap above 3.5 GiB.

**Test.** `ReplicaLimitsTest.waitingWideTransfersStayBelowTheLimitOfUndecidedAccounts`.
