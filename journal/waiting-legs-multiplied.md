# Checkpoints multiplied the heap of waiting transfers

**Found by** a model's independent test of execution, on unchanged processes with 256 MiB heaps.

**How it showed.** USD had no running copy, and 8,000 well-funded FX transfers waited for it. EUR and GBP worked until their next checkpoint, and then executed
nothing while `status` showed them ready. With 8,000 payroll transfers of 64 legs, the checkpoint stopped all three EUR replicas with `OutOfMemoryError`.

**Cause.** A passed leg is only a term of its account's sums, and counts 64 bytes. A checkpoint turned each one into an entry and a queue, for good, which
count 680. That passed the limit at which a replica pauses its input, and only the lost ledger could lower it again. By reading, three more paths did the same: the account
hash, the capture for totals, pages and common checkpoints, and any new chain while the waiting transfers were over 16,384 operations old.

**Fix.**

- A checkpoint writes such a leg as a settled entry without creating one, and a restore makes it a term of the sums again. The format is the same.
- The hash and the capture take such an account from the table, and subtract the legs that are rejected later. The hash needs no memory for that, and a capture 25 bytes an account.
- A new chain searches from the newest operation until it has its own account's legs, and orders no others. A stalled replica starts no chain whose entries do not fit.
- Admission bounds the burst before a loss is noticed; see [the admission of waiting work](waiting-work-admission.md).

**Rejected, by reasoning.** Charging every leg 680 bytes would not fit 8,000 transfers on two ledgers of one such node.

**Cost.** A new chain on an account with an old waiting leg scans the whole backlog once. A capture does a binary search for each account. A checkpoint still holds
the encoded backlog in memory while it is written.

**Tests.** `WaitingMemoryTest` has the checkpoint, the captures and the chain, and each case failed before the fix. `LostLedgerBacklogTest` has a simulated loss of ten minutes.
Both process tests now hold. In the payroll test, 3,008 transfers wait and the others are refused.

## A loss of ten minutes on real processes

A model that did not write the fix ran this once at `c2f37d1c`, on a busy machine. USD's three replicas and its standby were paused, 8,000 three-ledger transfers were sequenced, and the four were then killed for 600 s.
EUR and GBP shared nodes with 256 MiB heaps. USD's nodes had 2 GiB, so that [its last credit](waiting-work-admission.md) admitted all 8,000.

| On EUR and GBP | Result |
|---|---|
| Independent transfers, about 60 a second, including debits of the market maker | All 36,764 committed at the first attempt. The slowest request took 0.1 s. |
| Reads of their payees | All 364 had the expected balance. |
| Reads of accounts with a waiting leg | All 364 timed out, as documented. |
| Debits that depend on a waiting credit, two for each credit that covers one | All 728 waited. After USD's return, the first of each pair committed and the second was rejected. |
| Checkpoints on one node | 21 full ones and 42 increments. No node of these ledgers exited. |

Every node was ready 3 s after USD's restart. All 8,000 transfers committed, all 24,030 balances equalled the script's own sums, and `verify --require-all-replicas` passed on 12 of 12 replicas.
