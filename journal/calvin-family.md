# Which member of the Calvin family

**Problem.** The result must equal a serial order across 40 ledgers with no two-phase commit. Three market makers are in
30% of transfers, and one exchange between real machines takes about 5 ms under load.

The survey behind this entry and its round counts predate the code. Our own measurements are in
[scheduling-rules.md](scheduling-rules.md).

| Option | Why not, or what we took |
|---|---|
| Calvin: ordered locks, held until remote reads arrive | Taken as the frame: one log, declared access sets, per-key queues, every participant decides alike. Its locks need over 400 exchanges for a 10,000-transfer batch of our mix. It is the `baseline` tag and `scheduling=locks`. |
| Calvin's and FaunaDB's cap on transactions in flight | Not taken. A cap of one or two thousand freezes every ledger once 8,000 transfers wait on one. |
| Aria, Styx: run on a snapshot, retry conflicts | One writer for each key in a batch means one maker transfer a batch, and they put cluster-wide barriers between batches. |
| Block-STM, QueCC: speculate | Speculation across machines needs undo across machines, and no leg may be visible early. |
| Doppel: split a hot record | A debit that checks its balance does not commute. |
| TigerBeetle: one core, no partitions | The ledgers must own their accounts on separate machines. |
| Escrow bounds (O'Neil; Sui's withdrawals) | Taken. A funded maker's whole batch settles without waiting. |
| Shipping queues (Q-Store) | Taken in a reduced form, as deferred reads: only accounts whose bounds fail are shipped. |
| Cancelling a sequenced transfer whose ledger is down | Not taken. It is safe only if every verdict passes through the log, which is two-phase commit again. A standby replica finishes such transfers instead. |

**What a leg read is.** The first idea was a pass-or-fail bit. We publish the margin (funds less amount, or the bound
that settles it) with the account's state, because participants are meant to decide from values read, and the margin
makes a read self-contained: `decide` needs neither the amounts nor the record. It costs 3 to 7 bytes for each debit.

**128-bit bounds were not needed.** The true balance always fits in 64 bits, so low and high are kept modulo 2^64 with a
coarse width beside them; an interval that is too wide or spans the wrap-around simply settles nothing.

**A balanced tree was not needed either.** Re-evaluating every waiting check when an earlier entry resolves suggests
O(log n) range updates. In-order resolution only ever needs the first unsettled entry, which is O(1). The other case, a
stalled first entry, is handled by a 10 ms rescan whose cost is shared by everything that changed in that time.
