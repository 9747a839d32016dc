# A lost ledger halted a third one

**Found by** a model's independent test of execution, on unchanged processes, also with default settings.

**How it showed.** EUR had no running copy, and its waiting transfers credited 6,000 empty USD accounts. Each of those then paid out to GBP. GBP shared no transfer
with EUR and had no waiting check, but after some thousands of payouts it executed nothing, reads of idle accounts included.

**Cause.** A replica pauses its input when its undecided operations fill their budget. The only limit at admission counted the ledger's own stalled checks, at
less than half of their size. An operation that had passed on GBP and waited for USD counted nothing. Nothing related the burst in the 0.6 s before a loss is
noticed to the replicas' heaps either. And at its limit, a ledger or account refused every debit, including those that would not have waited.

**Fix.** [The architecture](../docs/internals/architecture.md#waiting-work) has the rules.

1. Saturation uses the same estimate as the pause, at 75% of it.
2. Replicas report a heap credit, which bounds what gateways admit between reports.
3. On a saturated ledger or account, a gateway asks the replicas which operations could wait, and refuses only those. This replaces the blanket refusal in
   [the earlier design](stalled-ledgers.md).

| Failed attempt | What showed it |
|---|---|
| Charging every operation against the credit | `SubmissionTest`: 8,000 transfers within one paused ledger held up their connection for 0.5 s. They have nothing to wait for, so such operations are charged only while their ledger may have undecided ones. |
| Charging a transfer's first debit as passed, and relying on the accounts' free heap | A simulated burst of 7,800 dependent debits paused a node that had almost none. Every check is now charged as waiting. |
| Counting only new operations | In the simulator, 60 small debits started chains that gave 48,000 waiting legs an entry each. |

| Rejected, by reasoning | Why |
|---|---|
| Leaving stalled operations out of the pause's limit | It turns the halt into an exhausted heap. |
| Refusing all multi-ledger transfers of a saturated ledger | Independent ones would stop for the whole outage. |
| Reporting every account with a waiting leg | There can be hundreds of thousands, and well-funded makers are among them. |

**Cost.** Link protocol version 3 has the credit and the probe. Beside older nodes, a gateway has no credit and refuses as before, and a gateway of the previous release refuses
all debits of a saturated ledger. A probed operation waits one more round trip. The credit is also a limit on the operations in flight when nothing fails: by calculation, about 9,000 two-leg
transfers on a node with 256 MiB and 95,000 with 2.2 GiB, divided among the gateways. When it runs out before a loss is noticed, a connection's later operations wait
for up to 0.6 s, and the rest of the burst is refused. A lost ledger's own credit is not renewed: with the minimum budget of 8 MiB it took 7,840 of 8,000 transfers.

**What was left.** [Three kinds of waiting work](waiting-work-past-the-probe.md) still had no limit.

**Tests.** `LostLedgerBacklogTest`, whose six cases each failed before their fix. The process test now holds, with 2,916 payouts waiting and the others refused.

`bin/scenario stalled-ledger --rate 20000 --accounts 1000000 --ledger-nodes 3 --set heap_mebibytes=384` ran once for 600 s on a busy machine, before the last two rows of
failed attempts were fixed. The waiting transfers went from 8,926 to 10,890. The others kept 99.8% of their rate in the first 10 s, their longest gap was 107 ms, and the cluster
verified. It missed the three memory checks, with 3.4% of resident growth against 2%; id filters were 81 of those 227 MiB.
